"""Stops a script's own save before it touches its file."""

import builtins
import io
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

import safetensors.numpy
import safetensors.torch
import torch

from cotune.torch.tools import swapped


def _of_torch(target: object) -> object:
    """PyTorch also saves into memory, to pickle a tensor."""
    return target if isinstance(target, str | os.PathLike) else getattr(target, "name", None)


def _of_safetensors(_: object, filename: object, *__: object, **___: object) -> object:
    return filename


def _of_open(file: Any, mode: str = "r", *_: object, **__: object) -> object:
    """As for pickle and NumPy. Logs are text, and libraries' caches are new files."""
    replaces = {"w", "b"} <= set(mode) and not isinstance(file, int) and os.path.isfile(file)
    return file if replaces and os.path.getsize(file) else None


# Each is looked up at the call, so it does not matter how the script has imported its function.
_WRITERS: tuple[tuple[object, str, Callable[..., object]], ...] = (
    (torch.serialization, "_check_save_filelike", _of_torch),
    (safetensors.torch, "serialize_file", _of_safetensors),
    (safetensors.numpy, "serialize_file", _of_safetensors),
    (builtins, "open", _of_open),
    (io, "open", _of_open),
)


@contextmanager
def refusing_saves(refusal: Callable[[object], Exception]) -> Iterator[None]:
    """On this thread of this process. `refusal` is given the file."""
    owner = os.getpid(), threading.get_ident()

    def checked(stock: Any, file_of: Callable[..., object], /, *args: Any, **kwargs: Any) -> Any:
        if owner == (os.getpid(), threading.get_ident()) and (file := file_of(*args, **kwargs)):
            raise refusal(file)
        return stock(*args, **kwargs)

    with ExitStack() as stack:
        for module, name, file_of in _WRITERS:
            guarded = partial(checked, getattr(module, name), file_of)
            stack.enter_context(swapped(module, **{name: guarded}))
        try:
            yield
        finally:
            owner = 0, 0  # A module that was imported meanwhile may have kept `open`.

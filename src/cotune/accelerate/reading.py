"""Makes the training loader, and those that skip its first batches, give a job's micro-batches."""

import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import cache, partial, wraps
from typing import Any

import torch
from accelerate.data_loader import DataLoaderDispatcher, DataLoaderShard, skip_first_batches

from cotune.accelerate.loop import Loop


def read_by(loop: Loop, loader: Any, skipped: int = 0) -> Any:
    stock = type(loader)

    def read(_: object) -> Iterator[Any]:
        as_stock = partial(stock.__iter__, loader)
        return loop.epoch(as_stock, skipped) if torch.is_grad_enabled() else as_stock()

    def adopt(_: object, rest: Any, batches: int) -> None:
        with suppress(TypeError):  # It has no length.
            if batches >= len(loader):  # A job has no empty epoch.
                return
        read_by(loop, rest, skipped + batches)

    _follow_skipping()
    # It gives its own `__class__` as that of the loader which it wraps.
    kind = type(stock.__name__, (stock,), {"__iter__": read, "_adopt_rest": adopt})
    vars(object)["__class__"].__set__(loader, kind)
    return loader


@cache
def _follow_skipping() -> None:
    """A script may have imported that function before us, so only what it builds can tell."""
    for kind in DataLoaderShard, DataLoaderDispatcher:
        kind.__init__ = _adopting(kind.__init__)


def _adopting(stock: Any) -> Any:
    @wraps(stock)
    def make(rest: object, *args: Any, **kwargs: Any) -> None:
        stock(rest, *args, **kwargs)
        if (caller := sys._getframe(1)).f_code is skip_first_batches.__code__:
            whole, batches = caller.f_locals["dataloader"], caller.f_locals["num_batches"]
            if hasattr(type(whole), "_adopt_rest"):
                whole._adopt_rest(rest, batches)

    return make

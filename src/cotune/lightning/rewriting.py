"""A relaunch that repeats a hook writes its checkpoint over the first, and not beside it."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import PosixPath
from typing import Any

import torch
from lightning.pytorch.callbacks import ModelCheckpoint

from cotune.torch.tools import swapped


@contextmanager
def rewriting_checkpoints(trainer: Any) -> Iterator[None]:
    """Only those of the step that the trainer is at, and which hold its very weights."""
    step = trainer.global_step

    def is_taken(stock: Any, path: str, trainer: Any) -> bool:
        exists: bool = stock(path, trainer)
        if not exists or trainer.global_step != step:
            return exists
        return not trainer.strategy.broadcast(trainer.is_global_zero and _is_same(path, trainer))

    with ExitStack() as stack:
        for each in trainer.checkpoint_callbacks:
            if isinstance(each, ModelCheckpoint):
                stack.enter_context(swapped(each, file_exists=partial(is_taken, each.file_exists)))
        yield


def _is_same(path: str, trainer: Any) -> bool:
    # A file that cannot be compared is kept.
    with suppress(Exception), torch.serialization.safe_globals([PosixPath]):
        saved = torch.load(path, mmap=True, weights_only=True)
        weights = saved.get("current_model_state", saved["state_dict"])
        own = trainer.lightning_module.named_parameters()
        is_alike = all(type(it.data) is torch.Tensor and weights[key].equal(it) for key, it in own)
        return is_alike and saved["global_step"] == trainer.global_step
    return False

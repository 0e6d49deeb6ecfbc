"""Lightning loads this into every Trainer, through an entry point, so it imports little."""

import os
from importlib import import_module
from typing import Any

from cotune.core.environment import ticket_ignored, ticket_path


def for_lightning() -> list[Any]:
    return _guards("lightning.pytorch")


def for_pytorch_lightning() -> list[Any]:
    return _guards("pytorch_lightning")


def _guards(library: str) -> list[Any]:
    if ticket_path(os.environ) is None:
        return []
    guard = import_module(library).Callback()
    guard.on_fit_start = _refuse_stock_trainer
    return [guard]


def _refuse_stock_trainer(trainer: Any, module: object) -> None:
    if not hasattr(trainer.fit_loop, "job"):
        raise ticket_ignored("cotune.lightning")

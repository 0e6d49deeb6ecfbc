"""Lightning's callbacks copy the model in `setup`, before a new stage has its weights."""

from copy import deepcopy
from itertools import chain
from typing import Any

from lightning.pytorch.callbacks import ModelPruning


def copy_weights_again(trainer: Any) -> None:
    module = trainer.lightning_module
    for callback in trainer.callbacks:
        if (average := getattr(callback, "_average_model", None)) is not None:
            both = (chain(it.parameters(), it.buffers()) for it in (average.module, module))
            for its, own in zip(*both, strict=True):
                its.detach().copy_(own.detach())
        if isinstance(callback, ModelPruning):  # A lottery ticket goes back to these.
            for layer in (callback._original_layers or {}).values():
                layer["data"] = deepcopy(callback._parameters_to_prune[layer["names"][0][0]][0])

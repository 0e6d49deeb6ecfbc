"""The stock trainer, with another loop inside `fit` if the job has a ticket."""

from collections.abc import Mapping
from typing import Any

import lightning.pytorch as pl
from lightning.pytorch.callbacks import (
    BaseFinetuning,
    BatchSizeFinder,
    GradientAccumulationScheduler,
    LearningRateFinder,
    StochasticWeightAveraging,
)
from lightning.pytorch.strategies import (
    DDPStrategy,
    DeepSpeedStrategy,
    SingleDeviceStrategy,
)
from lightning.pytorch.trainer.connectors.checkpoint_connector import _CheckpointConnector
from lightning.pytorch.trainer.states import TrainerFn
from lightning.pytorch.utilities.model_helpers import is_overridden
from lightning.pytorch.utilities.signature_utils import is_param_in_hook_signature

from cotune.lightning.fit import FitLoop
from cotune.torch.hosts import DEFAULTS, WHOLE_MODEL, is_asked_for, refuse
from cotune.torch.stepper import Stepper

_REFUSED_CALLBACKS = {
    BaseFinetuning: "the trained parameters must stay the same",
    BatchSizeFinder: "run it first, with no ticket",
    LearningRateFinder: "run it first, with no ticket",
    GradientAccumulationScheduler: "the tuner chooses the accumulation; see max_accumulation",
    StochasticWeightAveraging: "it replaces the scheduler during the job",
}


class Trainer(pl.Trainer):
    """`cotune` holds options of `Job`, such as `{"min_bits": 4}`."""

    def __init__(self, *, cotune: Mapping[str, Any] | None = None, **kwargs: Any) -> None:
        asked = is_asked_for()
        if asked and isinstance(name := kwargs.get("strategy"), str):
            refuse(name, name.startswith(("deepspeed", "fsdp")), WHOLE_MODEL)
        super().__init__(**kwargs)
        if not asked:
            return
        strategy = self.strategy
        is_whole = isinstance(strategy, DDPStrategy | SingleDeviceStrategy)
        is_sharded = not is_whole or isinstance(strategy, DeepSpeedStrategy)
        refuse(type(strategy).__name__, is_sharded, WHOLE_MODEL)
        vars(strategy)["configure_ddp"] = _leave_bare
        self.fit_loop = FitLoop(self, DEFAULTS | dict(cotune or {}))
        self._checkpoint_connector = _Checkpoints(self)

    @property
    def job(self) -> Stepper[Any] | None:
        """Of the latest `fit`, if that had a ticket."""
        return getattr(self.fit_loop, "job", None)


class _Checkpoints(_CheckpointConnector):
    def restore_training_state(self) -> None:
        """The job is made first, so that it knows the recipe as it was written."""
        loop = self.trainer.fit_loop
        if self.trainer.state.fn == TrainerFn.FITTING and isinstance(loop, FitLoop):
            _refuse_unsupported(self.trainer)
            loop.make_job()
        super().restore_training_state()


def _leave_bare() -> None:
    """The job exchanges the gradients. The process group serves the logs and the callbacks."""


def _refuse_unsupported(trainer: Any) -> None:
    module, updates = trainer.lightning_module, "the job makes the backward pass and the update"
    refuse("manual optimization", not module.automatic_optimization, updates)
    for hook in ("backward", "optimizer_step", "optimizer_zero_grad"):
        refuse(f"overriding {hook}", is_overridden(hook, module), updates)
    reads = is_param_in_hook_signature(module.training_step, "dataloader_iter", explicit=True)
    refuse("dataloader_iter", reads, "the job reads the batches")
    reloads = trainer.reload_dataloaders_every_n_epochs
    refuse("reload_dataloaders_every_n_epochs", reloads, "a job has one loader; use set_epoch")
    for callback in trainer.callbacks:
        for kind, why in _REFUSED_CALLBACKS.items():
            refuse(type(callback).__name__, isinstance(callback, kind), why)

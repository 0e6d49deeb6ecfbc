"""The stock trainer, with another loop inside `fit` if the job has a ticket."""

import math
import os
from collections.abc import Mapping
from contextlib import ExitStack
from functools import partial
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
    ModelParallelStrategy,
    SingleDeviceStrategy,
)
from lightning.pytorch.trainer.connectors.checkpoint_connector import _CheckpointConnector
from lightning.pytorch.trainer.states import TrainerFn
from lightning.pytorch.utilities.model_helpers import is_overridden
from lightning.pytorch.utilities.signature_utils import is_param_in_hook_signature

from cotune.lightning.fit import FitLoop
from cotune.lightning.signals import Signals
from cotune.torch.adapter import (
    DEFAULTS,
    WHOLE_MODEL,
    TrainerAdapter,
    has_own_hook,
    is_asked_for,
    place_as_torchrun,
    refuse,
    seal_own_groups,
)
from cotune.torch.tools import swapped

_REFUSED_CALLBACKS = {
    BaseFinetuning: "the trained parameters must stay the same",
    BatchSizeFinder: "run it first, with no ticket",
    LearningRateFinder: "run it first, with no ticket",
    GradientAccumulationScheduler: "the tuner chooses the accumulation; see max_accumulation",
    StochasticWeightAveraging: "it replaces the scheduler during the job",
}

# Those that would change what is trained, with their defaults.
_DDP_OPTIONS: dict[str, object] = dict.fromkeys(["process_group", "device_mesh", "mixed_precision"])
_DDP_OPTIONS |= {"init_sync": True}


class Trainer(pl.Trainer):
    """`cotune` holds options of `Job`, such as `{"min_bits": 4}`."""

    def __init__(self, *, cotune: Mapping[str, Any] | None = None, **kwargs: Any) -> None:
        asked = is_asked_for()
        if asked and isinstance(name := kwargs.get("strategy"), str):
            refuse(name, name.startswith(("deepspeed", "fsdp")), WHOLE_MODEL)
        if "RANK" in os.environ:  # Otherwise Lightning reads Slurm's, or starts the others itself.
            place_as_torchrun()
        super().__init__(**kwargs | (_by_machine(kwargs) if asked else {}))
        if not asked:
            return
        seal_own_groups()
        strategy = self.strategy
        is_whole = isinstance(strategy, DDPStrategy | SingleDeviceStrategy | ModelParallelStrategy)
        is_sharded = not is_whole or isinstance(strategy, DeepSpeedStrategy)
        refuse(type(strategy).__name__, is_sharded, WHOLE_MODEL)
        vars(strategy).update(configure_ddp=_leave_bare, setup=partial(_set_up, strategy))
        self.fit_loop = FitLoop(self, DEFAULTS | dict(cotune or {}))
        self._checkpoint_connector = _Checkpoints(self)
        self._signal_connector = Signals(self)

    def _run(self, *args: Any, **kwargs: Any) -> Any:
        with ExitStack() as held:
            if isinstance(self.fit_loop, FitLoop):
                self.fit_loop.held = held
                # Before 2.6, Lightning has no such option, and loads any object.
                vars(self._checkpoint_connector)["weights_only"] = kwargs.get("weights_only", False)
                loads_late = self.training and self.strategy.restore_checkpoint_after_setup
                why = "it would overwrite the cluster's checkpoint; load the weights yourself"
                refuse("ckpt_path with this strategy", loads_late and kwargs.get("ckpt_path"), why)
            return super()._run(*args, **kwargs)

    @property
    def estimated_stepping_batches(self) -> int | float:
        """As `global_step` counts, which after a resume may be in other batches than these."""
        if (job := self.job) is None or not job.is_running:
            return super().estimated_stepping_batches
        steps: Any = self.fit_loop.epoch_loop
        with swapped(steps, max_steps=-1):
            own = super().estimated_stepping_batches
        return job.horizon(math.inf if own == -1 else own, steps.is_scheduling) or own

    @property
    def job(self) -> TrainerAdapter | None:
        """Of the latest `fit`, if that had a ticket."""
        return getattr(self.fit_loop, "job", None)


def _by_machine(given: Mapping[str, Any]) -> dict[str, Any]:
    """With a node for each worker, Lightning finds no device for a machine's second one."""
    here, workers = (int(os.environ.get(it, 1)) for it in ("LOCAL_WORLD_SIZE", "WORLD_SIZE"))
    if here == 1 or (given.get("devices"), given.get("num_nodes")) != (1, workers):
        return {}
    why = "Lightning needs as many workers on each machine, or one launcher for each worker"
    refuse(f"a machine with {here} of {workers} workers", workers % here, why)
    return {"devices": here, "num_nodes": workers // here}


class _Checkpoints(_CheckpointConnector):
    def restore_training_state(self) -> None:
        """The cluster's checkpoint outranks the script's, unless they are of the same step."""
        loop: Any = self.trainer.fit_loop
        if self.trainer.state.fn == TrainerFn.FITTING:
            loop.restore_options()
            if loop.trainer_state.was_restored:
                loop.trainer_state.restore_counters()
                return
        super().restore_training_state()


def _set_up(strategy: Any, trainer: Any) -> None:
    """A job needs the optimizer, and `on_fit_start` must see what its checkpoint holds."""
    type(strategy).setup(strategy, trainer)
    if trainer.state.fn == TrainerFn.FITTING:
        _refuse_unsupported(trainer)
        trainer.fit_loop.join()


def _leave_bare() -> None:
    """The job exchanges the gradients. The process group serves the logs and the callbacks."""


def _refuse_unsupported(trainer: Any) -> None:
    module, updates = trainer.lightning_module, "the job makes the backward pass and the update"
    refuse("manual optimization", not module.automatic_optimization, updates)
    for hook in ("backward", "optimizer_step", "optimizer_zero_grad"):
        refuse(f"overriding {hook}", is_overridden(hook, module), updates)
    strategy = trainer.strategy
    for part in strategy, trainer.precision_plugin:
        for hook in "pre_backward", "backward", "post_backward", "optimizer_step":
            name = f"overriding {hook} in {type(part).__name__}"
            refuse(name, has_own_hook([part], hook, "lightning"), updates)
    if isinstance(strategy, ModelParallelStrategy):
        is_split = strategy.device_mesh["tensor_parallel"].size() > 1
        refuse("tensor parallelism", is_split, "pass tensor_parallel_size=1")
    if isinstance(strategy, DDPStrategy):
        bare = "the job exchanges the gradients, so the model is not wrapped in DDP"
        for hook in "configure_ddp", "_setup_model":
            refuse(f"overriding {hook}", has_own_hook([type(strategy)], hook, "lightning"), bare)
        for name, usual in _DDP_OPTIONS.items():
            refuse(f"DDP's {name}", strategy._ddp_kwargs.get(name, usual) is not usual, bare)
    reads = is_param_in_hook_signature(module.training_step, "dataloader_iter", explicit=True)
    refuse("dataloader_iter", reads, "the job reads the batches")
    reloads = trainer.reload_dataloaders_every_n_epochs
    refuse("reload_dataloaders_every_n_epochs", reloads, "a job has one loader; use set_epoch")
    for callback in trainer.callbacks:
        for kind, why in _REFUSED_CALLBACKS.items():
            refuse(type(callback).__name__, isinstance(callback, kind), why)

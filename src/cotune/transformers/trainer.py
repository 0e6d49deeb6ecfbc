"""The stock trainers, with another loop inside `train` if the job has a ticket."""

import os
from collections.abc import Mapping
from contextlib import ExitStack
from functools import partial
from typing import Any

import transformers
from transformers.integrations import INTEGRATION_TO_CALLBACK
from transformers.trainer import DEFAULT_CALLBACKS

from cotune.core.environment import ticket_ignored, ticket_path
from cotune.torch.adapter import (
    DEFAULTS,
    WHOLE_MODEL,
    TrainerAdapter,
    is_asked_for,
    refuse,
    require_same_workers,
    seal_own_groups,
)
from cotune.torch.tensors.memory import is_sharded
from cotune.torch.tools import swapped
from cotune.transformers.loop import Loop

# The job's loop does the work of these, so an override would never be called.
_REPLACED = "_run_epoch", "_clip_grad_norm", "_get_grad_norm", "get_resumed_dataloader"
# An override of these may read state from a checkpoint's folder, which the cluster's has not.
_LOADERS = ["_load_from_checkpoint", "_load_optimizer_and_scheduler", "_load_scaler"]
_LOADERS += ["_load_rng_state", "_load_callback_state"]


class _RefuseStockTrainer(transformers.TrainerCallback):
    def on_train_begin(self, *_: Any, **__: Any) -> None:
        if ticket_path(os.environ):
            raise ticket_ignored("cotune.transformers")


# For a script that imports this, but then trains with a stock trainer or a subclass of one.
DEFAULT_CALLBACKS.append(_RefuseStockTrainer)


class Trainer(transformers.Trainer):
    """`cotune` holds options of `Job`, such as `{"min_bits": 4}`."""

    # Of the latest `train`, if that had a ticket.
    job: TrainerAdapter | None = None
    _loop: Loop | None = None

    def __init__(self, *args: Any, cotune: Mapping[str, Any] | None = None, **kwargs: Any) -> None:
        if is_asked_for():  # Before the stock trainer sets them up, and fails in its own words.
            given = kwargs.get("args", args[1] if len(args) > 1 else None)
            refuse("DeepSpeed", getattr(given, "deepspeed", None), WHOLE_MODEL)
            refuse("FSDP", getattr(given, "fsdp", None), WHOLE_MODEL)
        seal_own_groups()
        super().__init__(*args, **kwargs)
        self._job_options = DEFAULTS | dict(cotune or {})
        self.remove_callback(_RefuseStockTrainer)

    def log(self, logs: dict[str, float], *args: Any, **kwargs: Any) -> None:
        """Only the library's loggers hear the job's metrics, so other hooks see what they would."""
        super().log(logs, *args, **kwargs)
        if self._loop and "loss" in logs:
            handler, kinds = self.callback_handler, tuple(INTEGRATION_TO_CALLBACK.values())
            loggers = [each for each in handler.callbacks if isinstance(each, kinds)]
            with swapped(handler, callbacks=loggers):
                handler.on_log(self.args, self.state, self.control, self._loop.job.metrics())

    def save_model(self, output_dir: str | None = None, *args: Any, **kwargs: Any) -> None:
        """On the CPU, the stock trainer does not know that a sharded model must be gathered."""
        whole: dict[str, Any] = {}
        for name, value in self.model.state_dict().items() if self._is_sharded else ():
            value = value.full_tensor() if is_sharded(value) else value
            whole |= {name: value} if self.args.should_save else {}
        with swapped(self, **{"_save": partial(self._save, state_dict=whole)} if whole else {}):
            super().save_model(output_dir, *args, **kwargs)

    def compute_loss(self, *args: Any, **kwargs: Any) -> Any:
        """Label smoothing knows a causal model by its class's name, which `fully_shard` changes."""
        with ExitStack() as renamed:
            for module in self.model.modules() if self.label_smoother and self._is_sharded else ():
                if hasattr(module, "reshard"):
                    name = type(module).__name__.removeprefix("FSDP")
                    renamed.enter_context(swapped(module, _get_name=partial(str, name)))
            return super().compute_loss(*args, **kwargs)

    @property
    def _is_sharded(self) -> bool:
        return is_asked_for() and hasattr(self.model, "reshard")

    def _inner_training_loop(self, batch_size: int | None = None, **kwargs: Any) -> Any:
        self.job, self._ignore_keys = None, kwargs.get("ignore_keys_for_eval")
        try:
            with ExitStack() as self._held:
                return super()._inner_training_loop(batch_size, **kwargs)
        finally:
            self._loop = None

    def _init_training_state(self, *args: Any, **kwargs: Any) -> tuple[int, int]:
        epochs_done, batches_done = super()._init_training_state(*args, **kwargs)
        # A job may go back to an earlier epoch, so the stock loop is left none to run.
        return self.state.num_train_epochs if is_asked_for() else epochs_done, batches_done

    def _prepare_for_training(
        self, max_steps: int, train_dataloader: Any, resume_from_checkpoint: str | None
    ) -> Any:
        if not is_asked_for():
            return super()._prepare_for_training(
                max_steps, train_dataloader, resume_from_checkpoint
            )
        self._refuse_unsupported()
        if self._is_sharded:  # An evaluation leaves whole parameters, which no optimizer may get.
            self.model.reshard()
        # Autocast and compilation. A model that is prepared once is never wrapped in DDP.
        model = self.accelerator.prepare_model(self.model, evaluation_mode=True)
        super()._prepare_for_training(max_steps, train_dataloader, None)
        if (tokenizer := self.processing_class) is None:  # As `save_model` chooses it.
            tokenizer = getattr(self.data_collator, "tokenizer", None)
        options = {"tokenizer": tokenizer} | self._job_options
        self._loop = Loop(self, model, train_dataloader, options, resume_from_checkpoint)
        self.job = self._loop.job
        self._loop.join(self._held)
        return model, train_dataloader

    def _finalize_training(self, trial: Any, num_train_samples: int, start_time: float) -> Any:
        if self._loop:
            self._loop.run(self._ignore_keys, start_time)
        return super()._finalize_training(trial, num_train_samples, start_time)

    def _refuse_unsupported(self) -> None:
        args, one_run = self.args, "a ticket names one run, of one recipe"
        refuse("DeepSpeed", self.is_deepspeed_enabled, WHOLE_MODEL)
        refuse("FSDP", self.is_fsdp_enabled or self.is_fsdp_xla_enabled, WHOLE_MODEL)
        refuse("parallelism_config", args.parallelism_config, WHOLE_MODEL)
        saves = self._is_sharded and args.save_strategy != "no"
        refuse(
            "a sharded model's save_strategy",
            saves,
            'pass "no", as the cluster has its checkpoints',
        )
        refuse("hyperparameter_search", self.state.is_hyper_param_search, one_run)
        refuse("auto_find_batch_size", args.auto_find_batch_size, one_run)
        refuse("split_batches", self.accelerator.split_batches, "give the batch of one worker")
        for name in filter(self._overrides, _REPLACED):
            refuse(f"overriding {name}", True, "the job runs the loop, and clips")
        for name in filter(self._overrides, _LOADERS):
            remedy = "name what it loads in cotune={'shared': {...}}, which may be empty"
            refuse(f"overriding {name}", "shared" not in self._job_options, remedy)
        require_same_workers(args.world_size, "pass use_cpu=True, and start it with torchrun")

    def _overrides(self, name: str) -> bool:
        return getattr(type(self), name, None) is not getattr(transformers.Trainer, name, None)


class Seq2SeqTrainer(Trainer, transformers.Seq2SeqTrainer):
    pass

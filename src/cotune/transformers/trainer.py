"""The stock trainers, with another loop inside `train` if the job has a ticket."""

import os
from collections.abc import Mapping
from typing import Any

import transformers
from transformers.trainer import DEFAULT_CALLBACKS

from cotune.core.environment import ticket_ignored, ticket_path
from cotune.torch.hosts import DEFAULTS, WHOLE_MODEL, is_asked_for, refuse, require_same_workers
from cotune.torch.stepper import Stepper
from cotune.transformers.loop import Loop


class _RefuseStockTrainer(transformers.TrainerCallback):
    def on_train_begin(self, *_: Any, **__: Any) -> None:
        if ticket_path(os.environ):
            raise ticket_ignored("cotune.transformers")


# For a script that imports this, but then trains with a stock trainer or a subclass of one.
DEFAULT_CALLBACKS.append(_RefuseStockTrainer)


class Trainer(transformers.Trainer):
    """`cotune` holds options of `Job`, such as `{"min_bits": 4}`."""

    # Of the latest `train`, if that had a ticket.
    job: Stepper[Any] | None = None
    _loop: Loop | None = None

    def __init__(self, *args: Any, cotune: Mapping[str, Any] | None = None, **kwargs: Any) -> None:
        if is_asked_for():  # Before the stock trainer sets them up, and fails in its own words.
            given = kwargs.get("args", args[1] if len(args) > 1 else None)
            refuse("DeepSpeed", getattr(given, "deepspeed", None), WHOLE_MODEL)
            refuse("FSDP", getattr(given, "fsdp", None), WHOLE_MODEL)
        super().__init__(*args, **kwargs)
        self._job_options = DEFAULTS | dict(cotune or {})
        self.remove_callback(_RefuseStockTrainer)

    def _prepare_for_training(
        self, max_steps: int, train_dataloader: Any, resume_from_checkpoint: str | None
    ) -> Any:
        if not is_asked_for():
            self.job = self._loop = None
            return super()._prepare_for_training(
                max_steps, train_dataloader, resume_from_checkpoint
            )
        self._refuse_unsupported()
        # Autocast and compilation. A model that is prepared once is never wrapped in DDP.
        model = self.accelerator.prepare_model(self.model, evaluation_mode=True)
        super()._prepare_for_training(max_steps, train_dataloader, None)
        self._loop = Loop(self, model, train_dataloader, self._job_options)
        self.job = self._loop.job
        if resume_from_checkpoint:  # Only now, so that the job knows the recipe as it was written.
            self._loop.resume(resume_from_checkpoint)
        return model, train_dataloader

    def _run_epoch(self, **kwargs: Any) -> None:
        if self._loop is None:
            super()._run_epoch(**kwargs)
        else:  # A job may go back to an earlier epoch, so the first call runs them all.
            self._loop.run(kwargs["ignore_keys_for_eval"], kwargs["start_time"])

    def _refuse_unsupported(self) -> None:
        args, one_run = self.args, "a ticket names one run, of one recipe"
        refuse("DeepSpeed", self.is_deepspeed_enabled, WHOLE_MODEL)
        refuse("FSDP", self.is_fsdp_enabled or self.is_fsdp_xla_enabled, WHOLE_MODEL)
        refuse("parallelism_config", args.parallelism_config, WHOLE_MODEL)
        refuse("hyperparameter_search", self.state.is_hyper_param_search, one_run)
        refuse("auto_find_batch_size", args.auto_find_batch_size, one_run)
        refuse("split_batches", self.accelerator.split_batches, "give the batch of one worker")
        require_same_workers(args.world_size, "pass use_cpu=True, and start it with torchrun")


class Seq2SeqTrainer(Trainer, transformers.Seq2SeqTrainer):
    pass

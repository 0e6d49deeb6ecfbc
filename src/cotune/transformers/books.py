"""What a trainer notes down as it trains, for the job's checkpoints."""

import json
from typing import Any

import torch
from transformers.trainer_callback import ExportableState

# The rest of a TrainerState follows from the arguments, or from the rank.
_FIELDS = (
    "epoch",
    "global_step",
    "num_input_tokens_seen",
    "total_flos",
    "log_history",
    "best_metric",
    "best_global_step",
    "best_model_checkpoint",
)


class Books:
    def __init__(self, trainer: Any) -> None:
        self._trainer = trainer
        self.stopped_early = False
        # Callbacks have heard it begin, but not end.
        self.open_epoch: int | None = None

    def state_dict(self) -> dict[str, Any]:
        state = {name: getattr(self._trainer.state, name) for name in _FIELDS}
        callbacks = {name: each.state()["attributes"] for name, each in self._callbacks().items()}
        return {
            "json": json.dumps(
                [state, callbacks, self.stopped_early, self.open_epoch], default=float
            )
        }

    def load_state_dict(self, saved: Any) -> None:
        trainer = self._trainer
        state, callbacks, self.stopped_early, self.open_epoch = json.loads(saved["json"])
        vars(trainer.state).update(state)
        for name, callback in self._callbacks().items():
            vars(callback).update(callbacks.get(name, {}))
        # As after the trainer's own resume, the means of the loss and the speed begin here.
        trainer._initial_global_step = trainer._globalstep_last_logged = state["global_step"]
        trainer._initial_num_input_tokens_seen = state["num_input_tokens_seen"]
        trainer._tr_loss, trainer._total_loss_scalar = torch.zeros(()), 0.0

    def _callbacks(self) -> dict[str, ExportableState]:
        kept = (
            c for c in self._trainer.callback_handler.callbacks if isinstance(c, ExportableState)
        )
        return {f"{number} {type(each).__name__}": each for number, each in enumerate(kept)}

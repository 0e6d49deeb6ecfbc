"""TRL's online trainers may train on one set of completions for several steps."""

from typing import Any

from accelerate.utils import gather_object


class Completions:
    """Every rank has all ranks', as they may outgrow its own part of a checkpoint."""

    def __init__(self, trainer: Any) -> None:
        self._trainer, self._every, args = trainer, _passes_each(trainer), trainer.args
        self._cut = [args.world_size, args.per_device_train_batch_size, self._every]
        # As of the last commit: the passes so far, and by rank what the next ones will still use.
        self._passes: int | None = None
        self._unspent: list[Any] = []
        self._noted: object = None

    @staticmethod
    def outlast_steps(trainer: Any) -> bool:
        return bool(trainer.args.gradient_accumulation_steps % _passes_each(trainer))

    def note(self) -> None:
        """On all ranks, after a step's passes. An abort takes it back, as for any shared object."""
        self._passes, own = self._trainer._step, self._trainer._buffered_inputs
        if not self._trainer._step % self._every:
            self._unspent = []
        elif own is not self._noted:  # To make them, the ranks have just met anyway.
            self._unspent, self._noted = gather_object([own]), own

    def state_dict(self) -> dict[str, Any]:
        return {"cut": self._cut, "passes": self._passes, "unspent": self._unspent}

    def load_state_dict(self, saved: Any) -> None:
        fits = saved["cut"] == self._cut
        self._passes, self._unspent = (saved["passes"], saved["unspent"]) if fits else (None, [])

    def hand_over(self) -> None:
        """Before a step's passes. With None, the trainer finds its place and generates anew."""
        trainer = self._trainer
        own = self._unspent[trainer.args.process_index] if self._unspent else []
        trainer._buffered_inputs = self._noted = None if self._passes is None else own
        trainer._step = self._passes or 0


def _passes_each(trainer: Any) -> int:
    if not hasattr(trainer, "_buffered_inputs"):
        return 1
    return getattr(trainer.args, "steps_per_generation", 1) * getattr(trainer, "num_iterations", 1)

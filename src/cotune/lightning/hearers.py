"""What the hooks of a module and its callbacks mean for a step that is aborted, or cut short."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from lightning.pytorch import callbacks
from lightning.pytorch.utilities.model_helpers import is_overridden

from cotune.core.errors import InputError
from cotune.lightning.books import Books
from cotune.torch.holding import copied, is_same
from cotune.torch.hosts import Hosted, has_own_hook

# Lightning 2.5 has none.
AVERAGING: Any = getattr(callbacks, "WeightAveraging", ())
_BEFORE_COMMIT = "on_train_batch_start", "on_before_zero_grad", "on_before_backward"
_BETWEEN_BATCHES = "on_after_backward", "on_train_batch_end"
# A job that leaves by itself is saved only after so many steps.
_FIRST_STEPS = 4


class Hearers:
    def __init__(self, trainer: Any, job: Hosted, books: Books) -> None:
        self._trainer, self._job, self._books = trainer, job, books
        self._ended_steps, self._ending_has_written = 0, False

    def hear(self, *hooks: str) -> bool:
        """Whether the script has one of these of its own."""
        return any(_has(each, *hooks) for each in self._all)

    @property
    def average(self) -> bool:
        return any(isinstance(each, AVERAGING) for each in self._all)

    def begin_step(self, batches: int) -> None:
        """If the step is given up, its hooks are called again, maybe by the next launch."""
        hooks, data = _BEFORE_COMMIT + _BETWEEN_BATCHES * (batches > 1), self._trainer.datamodule
        self._job.holding.begin_step(self.hear(*hooks))
        owners = [
            it for it in self._trainer.callbacks if _has(it, *hooks) and _has(it, "state_dict")
        ]
        owners += [data] if data is not None and is_overridden("state_dict", data) else []
        self._books.noted = [(each, copied(each.state_dict())) for each in owners]

    def take_back_step(self) -> None:
        """The job keeps the batches that it has read, so the data module stays as it is."""
        self._job.holding.take_back_step()
        for owner, state in self._books.noted:
            if owner is not self._trainer.datamodule:
                with suppress(InputError):  # Only a pickle can hold it.
                    if is_same(state, owner.state_dict()):
                        continue
                owner.load_state_dict(copied(state))

    @contextmanager
    def ending_step(self) -> Iterator[None]:
        """No relaunch can call `on_train_batch_end` again, as it needs the batch and its outputs.

        So if that raises, the step is saved only if nothing shows that a checkpoint would miss it.
        """
        self._ended_steps += 1
        is_due = self._ended_steps <= _FIRST_STEPS or self._ended_steps.bit_count() == 1
        looks = is_due and self.hear("on_train_batch_end") and not self._may_keep_something
        before = looks and self._job.holding.digest("tallies")
        try:
            yield
        except Exception:
            self._job.may_save_unheard = not self._may_keep_something
            raise
        self._ending_has_written |= looks and before != self._job.holding.digest("tallies")

    @property
    def _may_keep_something(self) -> bool:
        hearers = (each for each in self._all if _has(each, "on_train_batch_end"))
        keeps = any(_has(each, "on_save_checkpoint") or _has_state(each) for each in hearers)
        return keeps or self.average or self._ending_has_written or self._job.is_changed_by_script

    @property
    def _all(self) -> list[Any]:
        return [self._trainer.lightning_module, *self._trainer.callbacks]


def _has(hearer: object, *hooks: str) -> bool:
    return any(has_own_hook([hearer], hook, "lightning") for hook in hooks)


def _has_state(hearer: object) -> bool:
    return isinstance(hearer, callbacks.Callback) and is_overridden("state_dict", hearer)

"""A relaunch runs the script's loop up to its checkpoint, as that lacks the loop's own variables.

All state is loaded at the place in the script where it was saved, and nothing earlier counts.
"""

import math
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any, Literal

from cotune.accelerate.own_saves import refusing_saves
from cotune.accelerate.variables import Variables
from cotune.core.errors import InputError
from cotune.torch.adapter import TrainerAdapter

_SKIP = (
    "Skip what is past: add `if accelerator.is_catching_up: continue` just before each "
    "evaluation, save or early stop, and after any scheduler's step"
)

Word = Literal["", "left", "ended", "closed"]


class Place:
    """Where in the script a checkpoint is, beyond what its progress says.

    One at an epoch's end is from before the code that closes the epoch, unless it is "closed".
    One in mid-epoch is from inside the loop over batches, unless the script has "left" that,
    or has left it and then "ended".
    """

    job: TrainerAdapter

    def __init__(self, variables: Variables) -> None:
        self.variables = variables
        self._word: Word = ""
        self._said_at = 0.0
        # The script has gone on from one that it left early, so it may be counting their batches.
        self.cuts_epochs = False

    @property
    def word(self) -> Word:
        """It lapses with the next batch."""
        return self._word if self._word and self._said_at == self.job.progress.batches_seen else ""

    def say(self, word: Word) -> None:
        self._word, self._said_at = word, self.job.progress.batches_seen

    @property
    def epoch(self) -> int:
        """The first whose closing code the job's state has not seen."""
        progress = self.job.progress
        is_owed = progress.epoch and not progress.position and self.word != "closed"
        return progress.epoch - bool(is_owed)

    def state_dict(self) -> dict[str, Any]:
        return {"word": self.word, "cuts epochs": self.cuts_epochs}

    def load_state_dict(self, saved: Any, /) -> None:
        """Up to 0.5.0, only a job that had spent its budget was saved before that code."""
        goal, progress = self.job.goal, self.job.progress
        has_budget = goal.epochs or goal.max_steps or goal.max_samples
        is_spent = goal.met(progress) or (progress.finished and has_budget)
        self.cuts_epochs |= bool(saved and saved.get("cuts epochs"))
        self.say(saved["word"] if saved else "" if is_spent else "closed")


class CatchUp:
    """From the job's restore until the script comes to the checkpoint's place."""

    def __init__(
        self, place: Place, first_states: Iterable[tuple[Any, Any]], was_left: bool
    ) -> None:
        """The script's objects go back to their `first_states`, to count as its variables do."""
        self._job = job = place.job
        self.epoch, self.was_left = place.epoch, was_left
        # Of that epoch: the batches before the checkpoint, or None for all; and those given again.
        self.batches = job.batches_done if self.epoch == job.progress.epoch else None
        self.given = self.skipped = 0
        # Since the loader was last read.
        self.has_muted_a_save = self.was_asked = False
        # It has come to that place, but may not go on.
        self.refusal: InputError | None = None
        job.holding.hold_everything()
        for each, state in first_states:
            each.load_state_dict(state)
        job.holding.put_back(only=["model"])  # It may be one of them.
        self._guard = ExitStack()
        self._guard.enter_context(refusing_saves(self._refuse_save))

    @property
    def is_at_place(self) -> bool:
        """If the script leaves the checkpoint's epoch now."""
        return self.was_left or self.has_given_all(self.epoch + 1)

    def has_given_all(self, passes: int) -> bool:
        """The model then holds the weights that it had here."""
        whole = (self._job.data.per_epoch or math.inf) - self.skipped
        return passes == self.epoch + 1 and self.given == (self.batches or whole)

    def is_over(self, passes: int) -> bool:
        """If the script ends now, having begun to read its loader so often."""
        if self.batches == 0:
            return passes == self.epoch
        return passes == self.epoch + 1 and self.is_at_place and not self.has_muted_a_save

    @contextmanager
    def allowing_saves(self) -> Iterator[None]:
        self.close()
        yield
        self._guard.enter_context(refusing_saves(self._refuse_save))

    def close(self) -> None:
        self._guard.close()

    def refuse_end(self, of_what: str) -> InputError:
        return self.refusal or InputError(
            f"the script ended {of_what} before it had caught up with the checkpoint of step "
            f"{self._job.global_step}, as an early stop may on unchanging weights. {_SKIP}"
        )

    def _refuse_save(self, file: object) -> InputError:
        return self.refusal or InputError(
            f"the script would write {file} while it catches up, where the model holds the later "
            f"weights of step {self._job.global_step}. {_SKIP}"
        )

"""Where in a script's loop a checkpoint is."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

from cotune.core.errors import InputError
from cotune.torch.adapter import TrainerAdapter

Word = Literal["", "left", "past", "closed"]


@dataclass
class Place:
    """What `accelerator.resume()` returns. A new job's counts are all 0."""

    epoch: int = 0
    # The batches of that epoch that each worker has trained on. It may be all of them.
    batch: int = 0
    # By name, what a checkpoint of 0.5.1 held outside the registered objects.
    variables: dict[str, Any] = field(default_factory=dict)
    # None if the job has been resized, and the script has not said how it counts.
    _step: int | None = 0

    def __post_init__(self) -> None:
        # The script has asked for its first batch; and has begun to read the training loader.
        self.was_asked = self.is_past = False

    @property
    def step(self) -> int:
        """The updates so far."""
        if self._step is None:
            raise InputError(
                "the batch has changed, so the job must know which steps place.step counts. Pass "
                "cotune={'fitted_schedule': True} if your lengths in steps follow the batch, as "
                "`len(loader)` does, or False if they are the same numbers"
            )
        return self._step

    def first_batch(self, epoch: int | None = None) -> int:
        """The number of the batch with which the training loader's next reading begins."""
        if epoch not in (None, self.epoch):
            if self._step != 0 and not self.is_past:
                raise InputError(
                    f"the loop begins at epoch {epoch}, but the checkpoint is in epoch "
                    f"{self.epoch}: loop over `range(place.epoch, epochs)`, and open the loader in "
                    "each, even if no batch is left"
                )
            return 0
        self.was_asked = True
        return 0 if epoch is None and self.is_past else self.batch


class Marker:
    """What a checkpoint says of its place, beyond its progress.

    One at an epoch's end is from before the code that closes the epoch, unless it is "past"
    that, or is "closed": past the code that opens the next one too.
    One in mid-epoch is from inside the loop over batches, unless the script has "left" that just
    after a step.
    """

    job: TrainerAdapter

    def __init__(self) -> None:
        self._word: Word = ""
        self._said_at = 0.0
        # The batches of its epoch up to the last step; and where a `break` last ended an epoch.
        self.batches = self.cut_at = 0

    @property
    def word(self) -> Word:
        """It lapses with the next step."""
        return self._word if self._word and self._said_at == self.job.progress.batches_seen else ""

    def say(self, word: Word) -> None:
        self._word, self._said_at = word, self.job.progress.batches_seen

    @property
    def epoch(self) -> int:
        """The first whose closing code the job's state has not seen."""
        progress = self.job.progress
        is_owed = progress.epoch and not progress.position and self.word not in ("past", "closed")
        return progress.epoch - bool(is_owed)

    def state_dict(self) -> dict[str, Any]:
        return {"word": self.word, "batches": self.batches, "cut at": self.cut_at}

    def load_state_dict(self, saved: Any, /) -> None:
        """Up to 0.5.0, only a job that had spent its budget was saved before that code."""
        goal, progress = self.job.goal, self.job.progress
        has_budget = goal.epochs or goal.max_steps or goal.max_samples
        is_spent = goal.met(progress) or (progress.finished and has_budget)
        saved = saved or {"word": "" if is_spent else "closed"}
        self.batches, self.cut_at = saved.get("batches", 0), saved.get("cut at", 0)
        self.say("left" if saved["word"] == "ended" else saved["word"])


class OldPart:
    """One that only 0.5.1 wrote: a loop's variables, or what was prepared inside the loop."""

    def __init__(self) -> None:
        self._saved: Any = {}

    def variables(self) -> dict[str, Any]:
        found = {}
        for path, first, value, _ in self._saved.get("noted", ()):
            is_text = isinstance(value, str) and value.startswith(("<too large>", "<unset>"))
            if not (is_text or (first is None and value is None)):  # Or it had never changed.
                is_path = isinstance(value, dict) and "<path>" in value
                found[".".join(map(str, path[1:]))] = Path(value["<path>"]) if is_path else value
        late = [*self._saved.get("parts", ()), *self._saved.get("weights", ())]
        late += (it["state"] for it in self._saved.get("untrained", ()))
        return found | ({"prepared in the loop": late} if late else {})

    def state_dict(self) -> Any:
        return self._saved

    def load_state_dict(self, saved: Any, /) -> None:
        self._saved = saved or {}

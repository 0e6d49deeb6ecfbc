"""What the controller asks of a tuning policy."""

from collections.abc import Mapping, Sequence
from math import inf
from typing import Protocol

from msgspec import Struct

from cotune.core.accounts import Work
from cotune.core.configuration import Configuration, Grant, Reason, Setting, Warrant
from cotune.core.jobs import JobSpec, StartCause
from cotune.core.measurements import LinkSample, Measurement

# The controller ends a trial after this long, so that checkpoints go on.
LONGEST_TRIAL_S = 300.0


class JobView(Struct):
    """A running job, as the controller knows it."""

    spec: JobSpec
    # The newest version under which a round has committed; at first, the opening one.
    current: Configuration
    # A newer version that is saved, or being saved. Its ceiling counts as granted.
    pending: Configuration | None = None
    # False while a version is pending, the lead is out of reach, or tuning is frozen.
    changeable: bool = True
    pinned: Setting | None = None
    step: int = 0
    # The step of the newest acknowledged checkpoint, or 0.
    checkpoint_step: int = 0
    # Above this, bad micro-batches would spoil too many steps, and the controller refuses.
    largest_accumulation: float = inf
    # If its links have a cap: its part, by weight, of what no silent launch holds.
    share: float | None = None


class Decision(Struct, frozen=True):
    job: str
    setting: Setting
    grant: Grant
    reason: Reason
    # A trial: the workers first copy their state, and publish no checkpoint while it lasts.
    risky: bool = False
    # Without one, the controller refuses a setting that needs evidence.
    warrant: Warrant | None = None
    # During a trial: go back to before its first step. `start` follows, with the cause "undone".
    undo: bool = False
    # The settings at which the job has stalled or diverged. The controller falls back on none.
    failed: tuple[Setting, ...] = ()
    # Those at which it diverged. A pending version at one of them trains nothing.
    diverged: tuple[Setting, ...] = ()


class Assessment(Struct, frozen=True):
    """What a policy thinks of one setting for one job."""

    setting: Setting
    # Predicted time to the target over that of the preferred setting; None if it is not known.
    relative_time: float | None
    ruled_out: Reason | None = None
    # Predicted for the links as they are now: a round's time, and that of the rest of the run.
    round_s: float | None = None
    left_s: float | None = None
    # The batches that it needs, over those of the owner's own setting: expected, and at worst.
    batches: tuple[float, float] | None = None
    # What that rests on.
    evidence: str = ""
    # Over each of the job's links, in a round.
    sent_bytes: float | None = None
    # A round's time, were the job the only one of the fleet on its links.
    alone_s: float | None = None
    # Much of `round_s` rests on a link's pace that only smaller crossings have shown.
    is_extrapolated: bool = False
    # Neither a budget nor a curve tells when the job will end, so `left_s` only ranks settings.
    is_end_unknown: bool = False
    # No choice, but what savings are counted from: whole gradients at 32 bits, at the own batch.
    is_baseline: bool = False
    # Of the baseline, once the job's steps have been timed.
    work: Work | None = None
    # Of the baseline: the bytes a second that its slowest link is thought to leave the fleet.
    free_rate: float | None = None


class Policy(Protocol):
    """Pure: time comes in as an argument, and randomness from the fleet's seed.

    A decision may never be saved, so a policy learns what happened from views and measurements.
    """

    def admit(self, now: float, spec: JobSpec, memory: bytes | None) -> None:
        """A job is new, or is known from the ledger with what `job_memory` last gave."""

    def retire(self, now: float, job: str) -> None: ...

    def start(
        self, now: float, job: str, cause: StartCause, step: int, jobs: Mapping[str, JobView]
    ) -> Decision:
        """Choose for a generation that resumes after `step`. A new job is not yet in `jobs`."""

    def observe_step(self, now: float, measurement: Measurement) -> None:
        """Called once for each committed step, in order; late after an outage."""

    def observe_link(self, now: float, sample: LinkSample) -> None: ...

    def plan(self, now: float, jobs: Mapping[str, JobView]) -> Sequence[Decision]:
        """Called every control interval. Returns changes, for changeable jobs only."""

    def job_memory(self, job: str) -> bytes:
        """All that has been learned about a job, in a bounded size. Saved with each entry."""

    def shared_memory(self) -> bytes:
        """What outlives single jobs: families' lessons, forecasts and prices."""

    def restore_shared(self, now: float, memory: bytes) -> None: ...

    def assess(self, job: str, only: Sequence[Setting] = ()) -> Sequence[Assessment]:
        """The job's settings, the preferred one first, for `explain` and the job's account.

        Given `only`, it is called often: it may leave out the evidence and all other rivals, and
        ends with the baseline.
        """

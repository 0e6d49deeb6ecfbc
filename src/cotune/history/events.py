"""Every event of a history. Live and simulated runs write the same ones.

`at` is Unix time on the writer's clock; in the simulator, virtual time.
"""

from typing import Literal

from msgspec import Struct

from cotune.core.accounts import Account
from cotune.core.configuration import Setting, Stamp, Warrant
from cotune.core.entries import Ending, Entry
from cotune.core.jobs import FleetSpec, JobSpec, StartCause
from cotune.core.measurements import Measurement

FORMAT = 1


class Event(Struct, frozen=True, tag=True, tag_field="event", omit_defaults=True):
    at: float


# Written by whatever runs the scenario.


class RunStarted(Event, frozen=True):
    format: int
    kind: Literal["simulated", "live"]
    scenario: str
    # As the controller saw it, so after scaling.
    fleet: FleetSpec
    jobs: tuple[str, ...]
    scale: float = 1.0


class RunEnded(Event, frozen=True):
    pass


class Note(Event, frozen=True):
    """Something that a reader of the results must know."""

    text: str


class JobSubmitted(Event, frozen=True):
    """The job's time to loss counts from here."""

    job: str
    workers: int
    pods: tuple[int, ...]
    target_loss: float | None = None
    weight: float = 1.0


class Fault(Event, frozen=True):
    do: str
    target: str
    healed: bool = False
    # If healed: the `at` of the fault, among several with the same target.
    began: float | None = None


class LinkCounted(Event, frozen=True):
    """Running totals for one direction of a spine link, from the kernel."""

    pod: int
    direction: Literal["up", "down"]
    fleet_bytes: float
    # What other tenants wanted to send, and what the link delivered for them.
    tenants_offered: float
    tenants_delivered: float
    # The load that the scenario asks for now, as a share of the link.
    load: float


class SpineCounted(Event, frozen=True):
    """Running total of what a job sent up one pod's link, from the kernel."""

    job: str
    pod: int
    sent_bytes: float


class EntrySaved(Event, frozen=True):
    """Read from the ledger directly, never reported by the controller."""

    entry: Entry


# Written by each worker. The simulator writes them for rank 0 only.


class GenerationEntered(Event, frozen=True):
    job: str
    rank: int
    generation: int
    # The step of the state that it took up, or 0.
    after_step: int
    digest: int
    # The generation of that state, if it came from workers' memory and not from a checkpoint.
    carried_from: int = 0


class InPod(Struct, frozen=True, array_like=True):
    """What a worker's pod did by itself in a round."""

    pod: int
    updates: int
    # Of its own weights after them. It may be 0 where the worker is alone in its pod.
    digest: int


class RoundApplied(Event, frozen=True):
    job: str
    rank: int
    stamp: Stamp
    setting: Setting
    digest: int
    # The stamps, other than its own, on any data that this worker merged.
    foreign_stamps: tuple[Stamp, ...] = ()
    skipped: bool = False
    warrant: Warrant | None = None
    # While pods stream, `digest` is of the weights that they agree on.
    local: InPod | None = None
    # No gradient was computed, and the weights stayed as they were.
    empty: bool = False
    # In a twinned step, ranks and their gradients' hashes: its own, and each prediction added.
    gradients: tuple[tuple[int, int], ...] = ()


class PodWeightsHeld(Event, frozen=True):
    """Weights after a step that the job may start from: a pod's own, or as its script wrote."""

    job: str
    rank: int
    generation: int
    step: int
    digest: int


class RoundAborted(Event, frozen=True):
    job: str
    rank: int
    stamp: Stamp
    why: str


class GrantHeard(Event, frozen=True):
    """From now on, this gateway obeys `share` of the ceiling of `version` in its pod."""

    job: str
    rank: int
    pod: int
    version: int
    share: float
    # Tells a replaced process from its successor. Simulations up to 0.3.0 left it 0.
    generation: int = 0


# Written by the job lead.


class RecipeDeclared(Event, frozen=True):
    """The owner's own setting, and the others that need no evidence."""

    job: str
    generation: int
    default: Setting
    harmless: tuple[Setting, ...]
    # It has a budget, so that only somebody's word allows any other.
    finite: bool = False
    launch: int = 0


class GenerationAsked(Event, frozen=True):
    """Why a launch asks for one, and with what options. It may never begin it."""

    job: str
    launch: int
    cause: StartCause
    # The newest generation that the lead knows of.
    after: int
    spec: JobSpec


class Regrouped(Event, frozen=True):
    """Why a generation other than the job's first began, and which ranks it does without."""

    job: str
    generation: int
    cause: StartCause
    why: str
    absent: tuple[int, ...] = ()


class StepMeasured(Event, frozen=True):
    measurement: Measurement


class CheckpointAcknowledged(Event, frozen=True):
    job: str
    generation: int
    step: int


class TargetReached(Event, frozen=True):
    """Written by the trainer on rank 0, from the loss without noise or the held-out loss."""

    job: str
    step: int


class SettingFailed(Event, frozen=True):
    """The recording says that the job stalled or diverged, whatever the tuner noticed."""

    job: str
    setting: Setting
    how: Literal["stalled", "diverged"]


# Written by controller replicas.


class LeaderElected(Event, frozen=True):
    replica: int


class JobAccounted(Event, frozen=True):
    """The leader's account of a job so far. `check` takes no evidence from it."""

    job: str
    account: Account
    # A simulation stops with its last job, before the ledger has this.
    ending: Ending | None = None


AnyEvent = (
    RunStarted
    | RunEnded
    | Note
    | JobSubmitted
    | Fault
    | LinkCounted
    | SpineCounted
    | EntrySaved
    | GenerationEntered
    | RoundApplied
    | PodWeightsHeld
    | RoundAborted
    | GrantHeard
    | RecipeDeclared
    | GenerationAsked
    | Regrouped
    | StepMeasured
    | CheckpointAcknowledged
    | TargetReached
    | SettingFailed
    | LeaderElected
    | JobAccounted
)

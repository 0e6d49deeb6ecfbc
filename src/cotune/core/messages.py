"""What a job's lead and the controller say to each other.

Each message states where its sender stands, not what just happened. So losing, repeating or
reordering messages costs only time, and a new leader needs nothing but the ledger and one report.

Replicas are upgraded under running jobs, so either end may be of the next release. It may add
fields that have defaults, and kinds of message, and the other end ignores those. For any other
change it must go by the other end's release, which `cotune.core.releases` describes.
"""

from math import inf
from typing import Literal, TypeVar, get_args

import msgspec
from msgspec import Struct

from cotune.core.configuration import Position, Reason
from cotune.core.entries import Ending, Entry, LossCause, Manifest
from cotune.core.jobs import JobSpec, StartCause
from cotune.core.measurements import LinkSample, Measurement
from cotune.core.overrides import NO_OVERRIDES, Overrides
from cotune.core.tickets import Address

ORIGIN: Position = (0, 0)

# A lead reports each step at once, but no more often than this share of the control interval.
REPORT_GAP = 0.25
# And at least this often while all its ranks are there, which renews the job's lease.
KEEPALIVE_S = 5.0
MEASUREMENTS_PER_REPORT = 500
LEDGER_BEHIND = "ledger-behind"
# The characters in any text that a job sends.
MAX_TEXT = 256
# In a door's host, between a loopback address and the machine that it is on.
ON_MACHINE = " on "
# Of a group: the doors whose vacancy frees its grant, and those that are searched for its steps.
MAX_DOORS, MAX_HOLDERS = 4, 32
# A token's bits above these name the launch that its lead belongs to.
TOKEN_BITS = 32
# A group may do its last step again: one pod can always have applied it alone.
REDONE_STEPS = 1
# Ranks that are told to leave a generation wait this long for a commit that is on its way, which is
# cheaper than fetching the state.
WINDING_DOWN_S, LONGEST_WINDING_DOWN_S = 1.0, 5.0

# A caller's identity is one of these; the first two are followed by a job's name or a pod's number.
JOB, MONITOR, OPERATOR = "job:", "monitor:", "operator"
# With a job's name: the cluster itself, when it reads or collects that job's checkpoints.
KEEPER = "keeper:"
# Each replica sends its `Presence` this often, and it is answered. Silence closes the channel.
HEARTBEAT_S = 2.0
SILENCE_S = 3 * HEARTBEAT_S
# A lead that has heard no leader for this long, though there may be one, halves its rate. That
# leaves the other half of its grant to a launch that takes its place. See journal/leases.md.
CUT_OFF_S = 2.25 * HEARTBEAT_S


class GenerationRequest(Struct, frozen=True):
    """Asks for the generation that follows `after`. A late copy names an old one, so is void."""

    after: int
    # Random, and new for each gathering of workers. It tells a lead which generation is its own.
    token: int
    spec: JobSpec
    cause: StartCause
    # What the workers hold: their last committed step, and an earlier copy.
    live: Position | None = None
    copy: Position | None = None
    # Where a few of them listen.
    doors: tuple[Address, ...] = ()
    # What an earlier launch left on their disks.
    stashed: Position | None = None
    # The latest step that any of them has, even if they cannot go on from it.
    holds: Position | None = None
    # The `Entry.life` of the job that left `stashed`.
    stashed_life: int = 0
    # The generation is only to save their state, and will run no round.
    only_saves: bool = False
    # In how many pods it leaves behind a worker that fell silent, and so may still be sending.
    unheard_pods: int = 0
    # A snapshot that they are still uploading, or that no steps have vouched for yet.
    upload: Position | None = None
    # Why they cannot go on from their last step. The job then leaves that path for good.
    lost: LossCause | None = None
    # Where more of them listen, beside `doors`.
    holders: tuple[Address, ...] = ()


def machine_of(door: Address) -> str:
    return door.host.rpartition(ON_MACHINE)[2]


StandstillCause = Literal["absent", "cut", "hung", "script", "loading", "saving", "exchange"]


class Standstill(Struct, frozen=True):
    """Why a job has taken no step for so long, as its lead or the leader sees it."""

    # A lead's is a `StandstillCause`, or one of a later release.
    cause: str
    why: str
    seconds: float

    @property
    def is_fault(self) -> bool:
        return self.cause in ("absent", "cut", "hung")


class Report(Struct, frozen=True, tag=True, omit_defaults=True):
    """From a lead to the controller."""

    # The number of the newest entry that the lead has seen.
    witnessed: int = 0
    # That entry's.
    life: int | None = None
    # The generation that it runs or last ran, and the newest step that it has announced there.
    generation: int = 0
    announced: int = 0
    phase: Literal["running", "between", "finished"] = "running"
    # The newest generation that it knows to be over, as a rank has left it or none ever began it.
    left: int = 0
    # With the phase "finished".
    ending: Ending | None = None
    # The newest version that it has taken, and the newest under which it has committed a round.
    taken: int = 0
    committed: int = 0
    # Entry `witnessed` holds a version that arrived too late for its step.
    missed: bool = False
    measurements: tuple[Measurement, ...] = ()
    # The measurement before the first of these; None if the lead holds no earlier one.
    follows: Position | None = None
    # Later measurements are on their way, and nothing may be decided without them.
    more: bool = False
    request: GenerationRequest | None = None
    # The store holds all of this checkpoint.
    checkpoint: Manifest | None = None
    # For a controller that has lost entries: entry `witnessed`, and the job as last submitted.
    entry: Entry | None = None
    spec: JobSpec | None = None
    # An earlier launch's generation, one of whose doors has been silent since the last report.
    unanswered: int = 0
    # The latest step that its workers could save. No generation begins behind it.
    holds: Position | None = None
    # Its generation waits for ranks, so this renews no lease, and only repeats `holds`.
    is_stuck: bool = False
    # A generation whose doors it has tried: none has a later step than its group; or one has.
    deserted: int = 0
    sighted: int = 0
    # With `deserted`: how many doors those were, and whether a firewall may have refused for one.
    tried: int = 0
    may_be_firewall: bool = False
    # With `entry`: the doors of its generation.
    doors: tuple[Address, ...] = ()
    # It is no lead, but a new process that asks for the job's last entry and its doors.
    inquires: bool = False
    # The lead's steady clock, against which its measurements have an age.
    clock: float = 0.0
    # Its machine's time of day when that clock read zero.
    epoch: float = 0.0
    # The store is too full for its snapshot.
    needs_room: bool = False
    # The snapshot that was refused.
    room_for: Position | None = None
    # The store has answered, and taken none of its snapshots since it refused one.
    is_refused: bool = False
    standstill: Standstill | None = None
    # For how long its gateways may send on, once it has left a generation.
    winding_down_s: float = WINDING_DOWN_S
    # Pods that are new to the job, and whose workers wait to join it.
    joining: frozenset[int] = frozenset()
    # For how long its launch has been waiting for its first generation.
    waited_s: float = 0.0
    # The token of an earlier launch's request, for which this one does not give way.
    supersedes: int | None = None
    # Of a new lead's request: from its workers' last step until a leader could hear it.
    cut_off_s: float = 0.0


class Launches(Struct, frozen=True):
    """How a job's launches stand. None of this is saved."""

    # The newest generation that has taken a step.
    stepped_in: int
    # The newest generation has ended the job, or its lead has hung up.
    has_ended: bool
    # Some lead waits for a generation.
    is_asking: bool
    # Since this leader wrote the job's last end, if it did.
    ended_s: float = inf


class Update(Struct, frozen=True, tag=True, omit_defaults=True):
    """From the controller to a lead. All that it says of the ledger is saved."""

    # The job's last entry, and the token of the request that began its generation.
    entry: Entry | None = None
    token: int | None = None
    # The lead may forget its measurements up to here.
    saved: Position = ORIGIN
    # The controller lacks earlier measurements.
    resend: bool = False
    # The highest `witnessed` that this controller has heard. Above `entry`, it has lost entries.
    heard_of: int = 0
    # Another lead waits to start the job, so the lead of this generation must stop, and say so.
    evicted: int = 0
    # The job may not run. With the code LEDGER_BEHIND, another leader may yet let it.
    refusal: Reason | None = None
    # Of the generation `evicted`. The lead that waits may find one of them vacant, and say so.
    doors: tuple[Address, ...] = ()
    # Of the grant, that this launch may use. The rest is left to earlier ones that fell silent.
    share: float = 1.0
    # The capacity of the job's links, unless one has a cap. A ceiling as high is never halved.
    capacity: float = inf
    # Of the job that has the name, if any has.
    life: int | None = None
    # The token of the request that waits, or that is refused.
    asker: int | None = None
    # It waits for the lead that `holds` this to go on from there, or to save it.
    awaited: Position | None = None
    # With the entry that begins a generation: the states that the last few have carried.
    handovers: tuple[tuple[int, Position], ...] = ()
    # Only in answer to an inquiry.
    launches: Launches | None = None
    # In place of `REPORT_GAP`, if the leader has too many jobs to hear each that often.
    report_gap: float = REPORT_GAP
    # How often a fault has sent the job back to a checkpoint, or to its start.
    restores: int = 0
    # A report's `joining`, once the caps have room for those. None: there is no need to ask.
    room_for: frozenset[int] | None = None
    # Other jobs wait for its ceiling to fall. With no round left, it must begin a generation.
    makes_way: bool = False
    # By token, a door of each silent launch, of any job, that had a machine of this generation.
    silent_doors: tuple[tuple[int, Address], ...] = ()
    # The operator's terms for the newest generation; and its number, if they have changed since.
    overrides: Overrides = NO_OVERRIDES
    outdated: int = 0
    # The `waited_s` of `asker`'s last report. Unlike times of day, ages can be compared.
    asker_waited_s: float = 0.0
    # Beside `doors`, where other processes listen that may hold the steps of `evicted`.
    holders: tuple[Address, ...] = ()
    # With those: the job has left the steps of all generations before this one on purpose.
    went_back: int = 0


class Vacant(Struct, frozen=True, tag=True):
    """From a lead: the worker at one of the `silent_doors` is gone, so its launch has stopped."""

    token: int


class Presence(Struct, frozen=True, tag=True):
    """Sent each way as a heartbeat. A replica that leads gives its term; later terms are larger."""

    term: int | None = None
    # From a caller: it has long heard no leader.
    is_unled: bool = False
    # It says that unasked too, which does not show that it hears the replica.
    is_answer: bool = True
    # From a replica: another runs the previous release, and must be able to read the ledger.
    has_older_peer: bool = False


class Locate(Struct, frozen=True, tag=True):
    """From a worker to any replica, with its host's names: its ticket may be older than its pod."""

    names: tuple[str, ...]


class Location(Struct, frozen=True, tag=True):
    pod: int | None


class Reading(Struct, frozen=True, tag=True):
    """From a link monitor. `taken_at` is on its own steady clock, and shows delay in transit."""

    taken_at: float
    sample: LinkSample


class _Tagged(Struct):
    type: str


Known = TypeVar("Known")
encode = msgspec.msgpack.Encoder().encode


def decode_known(
    decoder: "msgspec.msgpack.Decoder[Known]", data: bytes, kinds: object = None
) -> Known | None:
    """None for a later release's message: one in neither the decoder's union nor `kinds`."""
    try:
        return decoder.decode(data)
    except msgspec.ValidationError:
        kind = msgspec.msgpack.decode(data, type=_Tagged).type
        if kind in (each.__name__ for each in get_args(decoder.type) + get_args(kinds)):
            raise
        return None

"""What a job's workers say to each other, besides gradient data."""

from msgspec import Struct

from cotune.core.configuration import Configuration, Grant, Stamp
from cotune.core.entries import Manifest, Shard
from cotune.core.measurements import Measurement, Transfer
from cotune.core.tickets import Address


class Message(Struct, frozen=True, array_like=True, tag=True, omit_defaults=True):
    pass


# Along the vote tree, within one generation.


class Ready(Message, frozen=True):
    """Up: every worker of the sender's subtree holds the result of this attempt."""

    stamp: Stamp
    # Of the weights before this step; None if they differ within the subtree.
    digest: int | None
    # The subtree's sum, as the bytes of an array.
    tally: bytes = b""
    non_finite_ranks: tuple[int, ...] = ()
    # False if the result is not finite, which finite gradients can cause by overflow.
    result_finite: bool = True
    compute_s: float = 0.0
    codec_s: float = 0.0
    # One for each gateway.
    transfers: tuple[Transfer, ...] = ()
    # The lowest rank of the subtree that has something for all workers, and what it has.
    offer: tuple[int, bytes] | None = None
    # The sum of what `compute_s` is the largest of.
    all_compute_s: float = 0.0
    # The most that one worker spent on its micro-batches and then on waiting for other pods.
    compute_and_spine_s: float = 0.0


class Objection(Message, frozen=True):
    """Up: this attempt cannot be finished."""

    stamp: Stamp
    why: str


class Committed(Message, frozen=True):
    """Down: apply this attempt, then run the next step under `switch_to`, or as before."""

    stamp: Stamp
    tally: bytes
    non_finite_ranks: tuple[int, ...] = ()
    result_finite: bool = True
    switch_to: Configuration | None = None
    snapshot: bool = False
    offer: bytes = b""


class Aborted(Message, frozen=True):
    """Down: this attempt and all before it are void; redo the round."""

    stamp: Stamp
    why: str


class Cut(Message, frozen=True):
    """Down: a saved version lowers the ceiling, which is obeyed ahead of its step."""

    version: int
    grant: Grant


TreeMessage = Ready | Objection | Committed | Aborted | Cut


# From any rank straight to the lead, across generations.


class Hello(Message, frozen=True):
    """The first message on each connection."""

    rank: int
    # Drawn at random when the process starts. Launchers' restart counts differ between machines.
    process: int
    workers: int
    # A hash of what all ranks must agree on: the job, and the shapes of its gradient.
    fingerprint: int
    # The last generation that this process was in.
    last_generation: int = 0


class Ports(Struct, frozen=True, array_like=True):
    """Where a rank listens in one generation."""

    exchange: Address
    # For ranks that fetch the checkpoint from it; None if the job keeps none.
    relay: Address | None
    # For local steps; None if the job is offered none.
    in_pod: Address | None = None


class Present(Message, frozen=True):
    """Answers a roll call: this rank is in no generation, and is ready for the next."""

    call: int
    pod: int
    ports: Ports
    last_generation: int
    # What went wrong there, for a lead that has started since. The last is the newest.
    setbacks: tuple[Measurement, ...] = ()


class Uploaded(Message, frozen=True):
    """The store holds a shard of the snapshot after `step`, or refused it for `error`."""

    generation: int
    step: int
    index: int
    shard: Shard | None
    error: str = ""


class OwnPart(Message, frozen=True):
    """What this rank alone holds of the snapshot after `step`. The lead uploads them as one."""

    generation: int
    step: int
    rank: int
    content: bytes


class Finished(Message, frozen=True):
    """The job has ended well. The lead tells all, and each says it back before it goes."""


class Stop(Message, frozen=True):
    """The job cannot go on. A rank tells the lead, and the lead tells all."""

    why: str


class Ping(Message, frozen=True):
    """Another process claims this rank. The lead asks the holder, which says it back if it runs."""


ToLead = Hello | Present | Uploaded | OwnPart | Finished | Stop | Ping


# From the lead straight to a rank.


class RollCall(Message, frozen=True):
    """Leave whatever generation you are in, and answer."""

    call: int
    why: str


class Setback(Message, frozen=True):
    """The newest steps in a row without a finite loss. All keep them, as the lead may die."""

    steps: tuple[Measurement, ...]


class Start(Message, frozen=True):
    """Every rank has answered `call`: restore `checkpoint`, and train."""

    call: int
    configuration: Configuration
    checkpoint: Manifest | None
    pods: tuple[int, ...]
    # Only of the peers that the receiver dials.
    addresses: dict[int, Address]
    # The relay that has the checkpoint for the receiver; None for the store.
    checkpoint_source: Address | None
    # As `addresses`, for local steps.
    in_pod: dict[int, Address] = {}


FromLead = RollCall | Setback | Start | Finished | Stop | Ping

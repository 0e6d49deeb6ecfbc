"""What the step loop asks of whatever sums a gradient over a job's workers."""

from collections.abc import Callable, Mapping
from typing import Protocol, TypeAlias

from msgspec import Struct

from cotune.codecs.interface import Payload, Usage
from cotune.codecs.spec import CodecSpec
from cotune.collective.core.plan import Plan
from cotune.core.configuration import Grant, Stamp
from cotune.core.gradients import Shapes, Values
from cotune.core.labels import Label
from cotune.core.measurements import Transfer
from cotune.core.tickets import Address, Ticket
from cotune.transport.pacer import Pacer


class Buffers(Protocol):
    """The exchange only reads `gradient`, and writes the sum over all workers into `result`.

    It looks both up at each `begin`. The workers of a machine read a gradient from `shared_zeros`
    in place, and a copy of any other. These attributes are optional:

    - `gathers`: if false, on all workers of a machine, each gets only its shard of the result.
    - `coarse`: values may be rounded to a byte each between the machines of a job's only pod.
    - `alternates`: the two change places after each summed step. Only the next result then
      overwrites a gradient, which so lasts until all have committed and can be sent again uncopied.
    - `pod_shards`: each pod has so many workers, and has reduce-scattered by itself. The arrays are
      then one shard's, which is summed only with the same shard of the other pods.
    """

    @property
    def shapes(self) -> Shapes: ...

    @property
    def gradient(self) -> Values: ...

    @property
    def result(self) -> Values: ...


class Arrays(Struct):
    """The plainest `Buffers`."""

    shapes: Shapes
    gradient: Values
    result: Values
    coarse: bool = False
    gathers: bool = True


class Report(Struct, frozen=True):
    # Coding that the step waited for; not what ran while the gradient was still being computed.
    codec_s: float
    # What this worker sent over the spine, if it is a gateway.
    transfer: Transfer | None
    # The stamps, other than the attempt's, on any data that was merged.
    foreign_stamps: tuple[Stamp, ...]
    # Covers the chunks that this worker owns, so all workers' reports cover the result.
    finite: bool
    # As `codec_s`, the time in which this worker coded nothing and waited for other pods.
    spine_s: float = 0.0
    # Of the chunks that this worker owns, unless the codec is a floating one.
    usage: Usage = Usage()
    # Of the same chunks, in an attempt with a `Keeper`.
    sum_hash: int = 0


class Events(Protocol):
    """Called on the event loop."""

    def on_message(self, peer: int, message: bytes) -> None: ...

    def on_parcel(self, stamp: Stamp, label: Label, payload: memoryview) -> None:
        """What a peer has posted."""

    def on_quiet(self, peer: int) -> None:
        """Its heartbeats are overdue, though the connection stands."""

    def on_outage(self, peer: int, round_trip_s: float | None) -> None:
        """Not even its machine answers, as it last did in that time. None: it does again."""

    def on_break(self, peer: int) -> None:
        """A connection has ended."""

    def on_link(self, peer: int) -> None:
        """A connection is up, for the first time or again; earlier messages may have been lost."""

    def on_trouble(self, stamp: Stamp, peer: int, why: str) -> None:
        """The attempt may never finish, here or elsewhere, and should be aborted."""


class Courier(Protocol):
    """Carries one step's payloads between pods, and keeps them for as long as any may be lost."""

    def send(self, label: Label, payload: Payload) -> Payload:
        """It must never change. Returns the first that was sent under this label, which stands."""

    async def receive(self, label: Label) -> Payload:
        """As often as it is asked for. A worker also has those that it relays."""


class Keeper(Protocol):
    """Makes an attempt mirrored: its result is one pod's sum, added in the order of the ranks."""

    # If given, it stands for this worker's gradient, and the result is not hashed.
    lane: Values | None

    async def stand(self, chunk: int, owners: tuple[int, ...], total: Payload) -> Payload:
        """On a chunk's owner. Returns its pod's sum, or another's that is to stand for it."""


class Attempt(Protocol):
    def ready(self, tensors: int) -> None:
        """Say, from any thread, that the gradient's first `tensors` tensors are final."""

    async def finished(self) -> Report:
        """Returns once this worker holds the whole result. The end of the attempt cancels it."""

    async def departed(self) -> Transfer | None:
        """With a courier: returns once all that this worker sends over the spine has left.

        That may be in a later attempt.
        """


class Exchange(Protocol):
    """One worker's end, for one generation. It listens from the start.

    Call `join` and `obey`; then, for each attempt, `begin`, and `commit` or `abort`; and at last
    `close`.
    """

    address: Address
    # Set by `join` on gateways; no other worker may send over the spine.
    pacer: Pacer | None

    def join(self, generation: int, plan: Plan, addresses: Mapping[int, Address]) -> None:
        """Start connecting. `addresses` needs only this worker's peers of lower rank."""

    def obey(self, grant: Grant) -> None:
        """Takes effect at once, in the middle of a transfer too."""

    def send(self, peer: int, message: bytes, can_wait: bool = False) -> None:
        """Send a message, ahead of all data unless it `can_wait`. A link that is down drops it."""

    def post(self, peer: int, stamp: Stamp, label: Label, payload: bytes | memoryview) -> None:
        """Send a parcel, which no abort drops. It is dropped if the link is down."""

    def take_transfer(self) -> Transfer | None:
        """On a gateway, what was posted since the last call."""

    async def drained(self) -> None:
        """Returns once all that was posted has left, but for peers with no connection."""

    def can_keep(self, spec: CodecSpec) -> bool:
        """Whether a step with this codec can have a courier. All workers say the same."""

    def begin(
        self,
        stamp: Stamp,
        spec: CodecSpec,
        courier: Courier | None = None,
        keeper: Keeper | None = None,
    ) -> Attempt:
        """Call it before the gradient is ready, as this worker may have to relay.

        With a `courier` or a `keeper`, the attempt is this pod's alone.
        """

    def commit(self) -> None:
        """The result is being applied, so the codecs' residuals move on."""

    def scale_residuals(self, share: float) -> None:
        """Between attempts, keep only this share of what the codecs have still to send."""

    def abort(self) -> None:
        """End the attempt, if there is one, and leave all state as it was before."""

    def close(self) -> None: ...


# From a ticket, a rank and its host.
OpenExchange: TypeAlias = Callable[[Ticket, int, str, Buffers, Events], Exchange]

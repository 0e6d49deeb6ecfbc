"""What supervisors ask of each other, and what the operator asks of them."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from importlib.metadata import PackageNotFoundError, version
from typing import Literal

import msgspec
from msgspec import Struct

from cotune.cluster.model import Cluster, Node
from cotune.core.errors import CotuneError
from cotune.core.messages import JOB, KEEPER
from cotune.core.releases import BEFORE_0_5_1, RELEASE, UNNAMED, Release
from cotune.core.tickets import Address
from cotune.storage import rejoin
from cotune.storage.checkpoints.nodes.directory import Member
from cotune.transport import Channel, Server, ask, serve
from cotune.transport.revocations import Revocations
from cotune.transport.tls import Session

# Supervisors work together only if this is equal. Adding a field with a default needs no change.
CALLS_FORMAT = 1
REPORT_TIMEOUT_S = 1.0

_IDENTITY = "supervisor"

NodeState = Literal["serving", "starting", "waiting", "failing"]


class GetReport(Struct, tag=True):
    pass


class Excuse(Struct, tag=True):
    """The operator's word that these nodes, of the callee's kind, are not to be waited for."""

    numbers: tuple[int, ...]


class TellMembers(Struct, tag=True):
    """The operator's word that these store nodes are leaving, or have left."""

    members: tuple[Member, ...]
    # This one begins to drain, unless too few would stay.
    may_drain: int | None = None


class Revoke(Struct, tag=True):
    """Save that these jobs' tickets are revoked, and answer with all that are."""

    jobs: frozenset[str] = frozenset()
    # The store's, as the caller knows them. Replicas learn of them in this way.
    members: tuple[Member, ...] = ()


class NodeReport(Struct, frozen=True, kw_only=True):
    state: NodeState
    # For people: what it is doing, or what is wrong.
    detail: str = ""
    # Nodes of its kind that do not answer, and without which it cannot safely go on.
    needs: tuple[int, ...] = ()
    ledger: rejoin.Standing | None = None
    etcd_cluster: int = 0
    # A replica's, as in `this_machine`. Those of 0.5.1 do not say.
    machine: str = ""
    # A store node that has caught up with every other since it started, and whose objects are safe.
    healed: bool = False
    # Of its objects: those with no whole copy, those with too few, and all.
    missing_blocks: int = 0
    lacking: int = 0
    objects: int = 0
    # Transfers that wait for its disk.
    queued: int = 0
    # The store's members as it knows them, and those whose copies none of its objects needs.
    stores: tuple[Member, ...] = ()
    whole_without: frozenset[int] = frozenset()
    free_bytes: int = 0
    # What uploads may still take on a store node.
    spare_bytes: int | None = None
    revoked: frozenset[str] = frozenset()
    # A replica whose set has once been completed from outside the replicas' disks.
    knows_revoked: bool = False
    # It honours no ticket until more nodes have told it which are revoked.
    awaits_revoked: bool = False
    # Where its cluster file puts the supervisors of its kind.
    addresses: tuple[Address, ...] = ()
    # The other store nodes that it does not reach.
    out_of_touch: tuple[int, ...] = ()
    # Those that it has missed, however briefly, and so may have made copies to stand in for.
    lately_missed: frozenset[int] = frozenset()
    # A node whose disk takes no write, and which the others therefore count as absent.
    is_broken: bool = False
    # It has Garage's files, and has yet to change any.
    is_unmoved: bool = False
    # What a replica knows each to have run last. Those up to 0.6.0 do not say.
    releases: dict[int, Release] | None = None
    # The caller fills this in, from the envelope.
    release: Release = UNNAMED

    @property
    def can_be_excused(self) -> bool:
        """A replica with no room cannot restart the ledger, however fresh its copy is."""
        return self.is_broken or bool(self.ledger and self.ledger.is_cramped)


class Unreachable(Struct, frozen=True):
    why: str
    # Its host says that nothing listens. A silent node may only be stalled.
    is_stopped: bool = False
    is_too_old: bool = False

    @property
    def can_be_excused(self) -> bool:
        return not self.is_too_old


class NotListening(CotuneError):
    pass


class TooOld(CotuneError):
    pass


class _Envelope(Struct):
    format: int
    release: str
    body: msgspec.Raw = msgspec.Raw(msgspec.msgpack.encode(None))
    error: str | None = None
    series: Release = UNNAMED


Request = GetReport | Excuse | TellMembers | Revoke
Handler = Callable[[Request], Awaitable[NodeReport]]


async def answer_calls(
    cluster: Cluster,
    node: Node,
    handle: Handler,
    divert: Callable[[Session], bool] | None = None,
    revocations: Revocations | None = None,
) -> Server:
    """With `divert`, jobs and store nodes may call too, and it takes them."""

    def admits(identity: str) -> bool:
        if revocations:
            revocations.check(identity)
        return identity == _identity(node) or bool(divert and identity.startswith((JOB, KEEPER)))

    async def answer(channel: Channel) -> None:
        message = await channel.receive()
        try:
            reply = _seal(await handle(msgspec.msgpack.decode(_open(message).body, type=Request)))
        except CotuneError as error:
            reply = _seal(None, str(error))
        channel.send(reply)

    address = cluster.table(node).supervisor
    server = await serve(address, cluster.credentials(None), answer, admits=admits)
    if divert:
        server.divert = divert
        server.shed_load()
    return server


async def call(
    cluster: Cluster, node: Node, request: Request, timeout: float, at: Address | None = None
) -> NodeReport:
    address, identity = at or cluster.table(node).supervisor, _identity(node)
    try:
        async with asyncio.timeout(timeout):
            reply = await ask(address, identity, cluster.credentials(identity), _seal(request))
        return _report_in(_open(reply))
    except CotuneError:
        raise
    except ConnectionRefusedError:
        raise NotListening(f"nothing listens at {address}") from None
    except OSError as error:
        raise CotuneError(f"no answer from {address} ({str(error) or 'timed out'})") from None


async def gather_reports(
    cluster: Cluster,
    nodes: Iterable[Node],
    timeout: float = REPORT_TIMEOUT_S,
    request: Request | None = None,
) -> list[NodeReport | Unreachable]:
    async def report_of(node: Node) -> NodeReport | Unreachable:
        try:
            return await call(cluster, node, request or GetReport(), timeout)
        except CotuneError as error:
            is_stopped, is_too_old = isinstance(error, NotListening), isinstance(error, TooOld)
            return Unreachable(str(error), is_stopped, is_too_old)

    return await asyncio.gather(*map(report_of, nodes))


def _identity(callee: Node) -> str:
    """Names the callee, so that one node at another's address is never taken for it."""
    return f"{_IDENTITY}:{callee}"


def _release() -> str:
    try:
        return version("cotune")
    except PackageNotFoundError:
        return "(not installed)"


_RELEASE = _release()


def _seal(body: object, error: str | None = None) -> bytes:
    raw = msgspec.Raw(msgspec.msgpack.encode(body))
    return msgspec.msgpack.encode(_Envelope(CALLS_FORMAT, _RELEASE, raw, error, RELEASE))


def _open(message: bytes) -> _Envelope:
    envelope = msgspec.msgpack.decode(message, type=_Envelope)
    if envelope.format != CALLS_FORMAT:
        raise CotuneError(
            f"it runs cotune {envelope.release}, of supervisor format {envelope.format}, which"
            f" cannot work with this cotune {_RELEASE}, of format {CALLS_FORMAT}"
        )
    if envelope.error is not None:
        raise CotuneError(envelope.error)
    return envelope


def _report_in(envelope: _Envelope) -> NodeReport:
    if envelope.series == UNNAMED and "is_unmoved" not in msgspec.msgpack.decode(envelope.body):
        raise TooOld(f"it runs {BEFORE_0_5_1}")
    report = msgspec.msgpack.decode(envelope.body, type=NodeReport)
    return msgspec.structs.replace(report, release=envelope.series)

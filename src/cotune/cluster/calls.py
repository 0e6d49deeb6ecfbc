"""What supervisors ask of each other, and what the operator asks of them."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from importlib.metadata import PackageNotFoundError, version
from typing import Annotated, Literal

import msgspec
from msgspec import Struct

from cotune.cluster.model import Cluster, Node
from cotune.core.errors import CotuneError
from cotune.core.messages import JOB, KEEPER
from cotune.core.tickets import Address
from cotune.storage import rejoin
from cotune.storage.checkpoints.witnesses import NAME_BYTES, Copy
from cotune.transport import Channel, Server, ask, serve
from cotune.transport.revocations import Revocations

# Supervisors work together only if this is equal. Adding a field with a default needs no change.
CALLS_FORMAT = 1
REPORT_TIMEOUT_S = 1.0

_IDENTITY = "supervisor"


class GetReport(Struct, tag=True):
    pass


class Excuse(Struct, tag=True):
    """The operator's word that these nodes, of the callee's kind, are not to be waited for."""

    numbers: tuple[int, ...]


class Admit(Struct, tag=True):
    """Make a job's bucket and key in the store."""

    job: str
    # A node still refuses it, so may have missed the write: have all compare their lists of jobs.
    spread: bool = False


class Revoke(Struct, tag=True):
    """Save that these jobs' tickets are revoked, and answer with all that are."""

    jobs: frozenset[str] = frozenset()


class NodeReport(Struct, frozen=True, kw_only=True):
    state: Literal["serving", "starting", "waiting", "failing"]
    # For people: what it is doing, or what is wrong.
    detail: str = ""
    # Nodes of its kind that do not answer, and without which it cannot safely go on.
    needs: tuple[int, ...] = ()
    ledger: rejoin.Standing | None = None
    etcd_cluster: int = 0
    # Garage's file of which node holds what; empty before the store's first start.
    layout: bytes = b""
    # A store node that has had every other's list of jobs since it started.
    knows_jobs: bool = False
    # A store node that may be naming a job's bucket.
    is_admitting: bool = False
    # A store node that has caught up with every other since it started, and lacks no block.
    healed: bool = False
    missing_blocks: int = 0
    free_bytes: int = 0
    # What uploads may still take on a store node.
    spare_bytes: int | None = None
    revoked: frozenset[str] = frozenset()
    # A replica whose set has once been completed from outside the replicas' disks.
    knows_revoked: bool = False
    # Where its cluster file puts the supervisors of its kind.
    addresses: tuple[Address, ...] = ()
    # The other store nodes that its Garage does not reach.
    out_of_touch: tuple[int, ...] = ()

    @property
    def can_be_excused(self) -> bool:
        """A replica with no room cannot restart the ledger, however fresh its copy is."""
        return bool(self.ledger and self.ledger.is_cramped)


class Unreachable(Struct, frozen=True):
    why: str
    # Its host says that nothing listens. A silent node may only be stalled.
    is_stopped: bool = False

    @property
    def can_be_excused(self) -> bool:
        return True


class NotListening(CotuneError):
    pass


class _Envelope(Struct):
    format: int
    release: str
    body: msgspec.Raw = msgspec.Raw(msgspec.msgpack.encode(None))
    error: str | None = None


Request = GetReport | Excuse | Admit | Revoke
Handler = Callable[[Request], Awaitable[NodeReport]]
Witness = Callable[[list[bytes]], Awaitable[list[Copy]]]
_BlockName = Annotated[bytes, msgspec.Meta(min_length=NAME_BYTES, max_length=NAME_BYTES)]


async def answer_calls(
    cluster: Cluster,
    node: Node,
    handle: Handler,
    vouch: Witness | None = None,
    revocations: Revocations | None = None,
) -> Server:
    """With `vouch`, jobs may call too, but only to ask about blocks."""

    def admits(identity: str) -> bool:
        if revocations:
            revocations.check(identity)
        return identity == _identity(node) or bool(vouch and identity.startswith((JOB, KEEPER)))

    async def answer(channel: Channel) -> None:
        message = await channel.receive()
        if vouch and channel.identity != _identity(node):
            names = msgspec.msgpack.decode(message, type=list[_BlockName])
            return channel.send(msgspec.msgpack.encode(await vouch(names)))
        try:
            reply = _seal(await handle(msgspec.msgpack.decode(_open(message), type=Request)))
        except CotuneError as error:
            reply = _seal(None, str(error))
        channel.send(reply)

    return await serve(
        cluster.table(node).supervisor, cluster.credentials(None), answer, admits=admits
    )


async def call(
    cluster: Cluster, node: Node, request: Request, timeout: float, at: Address | None = None
) -> NodeReport:
    address, identity = at or cluster.table(node).supervisor, _identity(node)
    try:
        async with asyncio.timeout(timeout):
            reply = await ask(address, identity, cluster.credentials(identity), _seal(request))
        return msgspec.msgpack.decode(_open(reply), type=NodeReport)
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
            return Unreachable(str(error), isinstance(error, NotListening))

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
    return msgspec.msgpack.encode(_Envelope(CALLS_FORMAT, _RELEASE, raw, error))


def _open(message: bytes) -> msgspec.Raw:
    envelope = msgspec.msgpack.decode(message, type=_Envelope)
    if envelope.format != CALLS_FORMAT:
        raise CotuneError(
            f"it runs cotune {envelope.release}, of supervisor format {envelope.format}, which"
            f" cannot work with this cotune {_RELEASE}, of format {CALLS_FORMAT}"
        )
    if envelope.error is not None:
        raise CotuneError(envelope.error)
    return envelope.body

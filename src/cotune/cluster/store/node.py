"""One store node: who may ask it what, and how it says that it is."""

import asyncio
import contextlib
import resource
import time

import structlog
from msgspec import UNSET

from cotune.cluster.calls import Excuse, NodeReport, NodeState, Request, TellMembers
from cotune.cluster.copies import room_to_restart
from cotune.cluster.model import Cluster, Node
from cotune.cluster.store import peers
from cotune.cluster.store.caps import store_caps
from cotune.cluster.store.direct import on_disk
from cotune.cluster.store.disk import Disk
from cotune.cluster.store.membership import Membership
from cotune.cluster.store.migration import GetBlock, GetCatalog, Migration
from cotune.cluster.store.peers import GetNews, Peers
from cotune.cluster.store.repair import Repair
from cotune.cluster.store.s3_port import S3Port
from cotune.cluster.store.transfers import Activity, Transfers
from cotune.cluster.tasks import race
from cotune.core.messages import JOB, KEEPER
from cotune.core.releases import BEFORE_0_5_1, UNNAMED
from cotune.storage.checkpoints.contents import RECORDS, why_no_job_may_put
from cotune.storage.checkpoints.failures import Failure, Final, Missing
from cotune.storage.checkpoints.hedging import finish
from cotune.storage.checkpoints.nodes import messages
from cotune.storage.checkpoints.nodes.calls import IDLE_S, AtTarget, Caller, beside
from cotune.storage.checkpoints.nodes.directory import State
from cotune.storage.checkpoints.nodes.messages import (
    Copy,
    Delete,
    Done,
    Failed,
    Get,
    GetDirectory,
    List,
    Listing,
    Put,
)
from cotune.storage.checkpoints.nodes.wire import Wire
from cotune.transport import Revoked
from cotune.transport.revocations import Act, Revocations
from cotune.transport.tls import Session

_MAX_REQUEST_BYTES = 1 << 20
_MAX_RECORD_BYTES = 64 << 10
# Far longer than the lowest grant holds up a frame.
_UPLOAD_SILENCE_S = 600.0
_COPY_SILENCE_S = 7.0
_LEDGER_CHECK_S = 5.0
# A node that is short of processor time would else spend it all on its queue's heartbeats.
_PAUSE_PER_LATENESS, _LONGEST_PAUSE_S = 10, 5.0

_OfTheDisk = Put | Copy | Get | Delete
_OfJobs = _OfTheDisk | List
_OfPeers = GetNews | GetCatalog | GetBlock
_ACTS: dict[type, Act] = {Put: "add", Get: "read", List: "read", Delete: "remove"}

_log = structlog.get_logger()


class StoreNode:
    def __init__(
        self,
        cluster: Cluster,
        number: int,
        revocations: Revocations,
        membership: Membership | None = None,
    ) -> None:
        self._cluster, self._number, self._revocations = cluster, number, revocations
        self._disk = disk = Disk(cluster.disk(node := Node("store", number)))
        disk.load()
        self._membership = membership or Membership.of(cluster, node)
        identity = KEEPER, cluster.credentials(KEEPER)
        poller = Caller(*identity, 0, dial_s=peers.SILENCE_S)
        copier = Caller(*identity, cluster.file.fleet.dscp, _COPY_SILENCE_S)
        capped = frozenset(store_caps(cluster.file.pods))
        self._peers = Peers(self._membership, disk, poller, cluster.ticket("").queue_s, capped)
        self._transfers = Transfers(disk, self._peers, copier, cluster.file.pods)
        self._repair = Repair(disk, self._peers, self._transfers)
        self._migration = Migration(disk, self._peers, self._transfers.turns, copier)
        self._callers: dict[asyncio.Task[None], str] = {}
        self._has_served = False
        # The buckets whose last listing for the cluster itself was asked for as 0.5.1 does.
        self._of_0_5_1: set[str] = set()
        revocations.watchers.append(self._hang_up)

    async def run(self) -> None:
        # Each upload that waits its turn is a connection.
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        s3 = S3Port(self._cluster, self._revocations, self._membership.own.pod)
        try:
            async with s3.opened(self._cluster.file.stores[self._number].address):
                upkeep = race(self._leave_room(), self._peers.run(), self._repair.run())
                await beside(upkeep, self._migration.run())
        finally:
            await finish(*self._callers)

    async def _leave_room(self) -> None:
        """With no ledger, no command could free a full store."""
        disks = [self._cluster.disk(node) for node in self._cluster.nodes_of("controller")]
        while True:
            self._disk.ledger_bytes = await on_disk(room_to_restart, disks, self._disk.data)
            await asyncio.sleep(_LEDGER_CHECK_S)

    def take(self, session: Session) -> bool:
        """Serves a job or another node. Others are the supervisor's."""
        if is_ours := session.identity.startswith((JOB, KEEPER)):
            task = asyncio.create_task(self._attend(session))
            self._callers[task] = session.identity
            task.add_done_callback(self._callers.pop)
        return is_ours

    async def answer(self, request: Request) -> NodeReport:
        if isinstance(request, Excuse):
            _log.warning("overridden", nodes=request.numbers)
            self._membership.override(request.numbers)
        elif isinstance(request, TellMembers):
            self._membership.learn(request.members)
            if request.may_drain is not None:
                self._membership.drain_if_spare(request.may_drain)
        return self._describe()

    def _hang_up(self, identity: str) -> None:
        for task, caller in self._callers.items():
            if caller == identity:
                task.cancel()

    async def _attend(self, session: Session) -> None:
        wire = Wire(session, _MAX_REQUEST_BYTES)

        async def beat(activity: Activity, needs_disk: bool) -> None:
            pause_s = messages.HEARTBEAT_S
            while True:
                due = time.monotonic() + pause_s
                await asyncio.sleep(pause_s)
                if needs_disk and self._disk.health.is_hung:
                    # Said here, as the work cannot even be cancelled until its thread is back.
                    wire.send_if_free(Failed.of(failure := Failure(self._disk.health.breakdown)))
                    raise failure
                wire.send_if_free(activity.heartbeat)
                late_s = time.monotonic() - due
                pause_s = min(messages.HEARTBEAT_S + _PAUSE_PER_LATENESS * late_s, _LONGEST_PAUSE_S)

        with contextlib.closing(wire), contextlib.suppress(OSError):
            try:
                while True:
                    wire.silence_s = 2 * IDLE_S
                    request = await wire.receive(GetDirectory | _OfJobs | _OfPeers)
                    if session.identity == KEEPER and session.release == UNNAMED:
                        self._check_release(request)
                    wire.silence_s, activity = _UPLOAD_SILENCE_S, Activity()
                    work = self._serve(wire, session.identity, request, activity)
                    beating = beat(activity, isinstance(request, _OfTheDisk))
                    await wire.send(await beside(work, beating))
            except AtTarget as error:
                await wire.send(Failed.of(error.failure, at_target=True))
            except Failure as failure:
                await wire.send(Failed.of(failure))
            await wire.await_hang_up()

    async def _serve(
        self,
        wire: Wire,
        caller: str,
        request: GetDirectory | _OfJobs | _OfPeers,
        activity: Activity,
    ) -> object:
        self._check(caller, request)
        await self._check_ticket(caller, request)
        transfers, migration = self._transfers, self._migration
        match request:
            case GetNews():
                return self._peers.news(request)
            case GetCatalog():
                return migration.catalog
            case GetBlock():
                return await migration.block(request)
            case GetDirectory():
                return Listing(self._peers.directory)
            case List(bucket=bucket, prefix=prefix, only_held=True):
                held = [] if self._disk.health.breakdown else self._disk.in_bucket(bucket, prefix)
                return Listing(self._peers.directory, held)
            case List(bucket=bucket, prefix=prefix):
                listed = self._disk.listed(bucket, prefix)
                doubts = self._peers.is_healed, migration.is_under_way
                deleted = frozenset(its for its in request.suspects if its in self._disk.deleted)
                is_asked = request.with_lately_deleted is True
                lately = self._disk.lately_deleted(bucket, prefix) if is_asked else []
                return Listing(self._peers.directory, listed, *doubts, deleted, lately)
            case Put(object=described):
                is_record = f"/{RECORDS}/" in described.key and described.size <= _MAX_RECORD_BYTES
                await transfers.put(wire, request, activity, is_record and caller == KEEPER)
            case Copy(object=described, target=target):
                put = Put(target, described, request.priority, has_preseed=request.has_preseed)
                await transfers.copy(put, self._membership[target], activity)
            case Delete(objects=objects):
                await self._disk.delete({each.id: int(time.time()) for each in objects})
            case Get():
                try:
                    await transfers.get(wire, request, activity)
                except Missing as failure:
                    raise Failure(migration.detail) if migration.is_under_way else failure from None
        return Done()

    def _check_release(self, request: object) -> None:
        """A leader of 0.5.0 deletes for room that is not lacking. Each deletion follows a list."""
        if isinstance(request, List):
            is_older = request.with_lately_deleted is UNSET
            (self._of_0_5_1.discard if is_older else self._of_0_5_1.add)(request.bucket)
        elif isinstance(request, Delete) and _buckets_in(request) - self._of_0_5_1:
            _log.warning("deletion_refused", why=f"the leader runs {BEFORE_0_5_1}")
            raise Final(f"it deletes nothing for a leader that runs {BEFORE_0_5_1}")

    def _check(self, caller: str, request: GetDirectory | _OfJobs | _OfPeers) -> None:
        if caller != KEEPER:
            own = self._cluster.store_name(caller.partition(":")[2])
            if isinstance(request, _OfPeers) or _buckets_in(request) - {own}:
                raise Final("a ticket opens only its own job's bucket")
            it = request.object if isinstance(request, Put) else None
            if it and (why := why_no_job_may_put(it.key, it.digest)):
                raise Final(why)
            if it and it.is_moved:
                raise Final("that stamp is kept for an earlier release's objects")
        if isinstance(request, Put) and not self._migration.has_begun:
            raise Failure(self._migration.detail)
        if not isinstance(request, GetDirectory) and request.node != self._number:
            raise Failure(f"store:{self._number} answers at its address")
        if isinstance(request, Copy) and request.target not in self._peers.all:
            raise AtTarget(Failure(f"store:{self._number} does not know it"))
        # Alone, it may have missed a deletion or a revocation. A removed node still shows the way.
        if not (isinstance(request, _OfPeers) or self._peers.in_touch):
            raise Failure("it reaches no other store node")
        # A disk that has turned read-only may still have the only copy within reach.
        health = self._disk.health
        if health.breakdown and isinstance(request, _OfTheDisk if health.is_hung else Put):
            raise Failure(health.breakdown)

    async def _check_ticket(self, caller: str, request: object) -> None:
        try:
            if act := _ACTS.get(type(request)):
                await self._revocations.confirm(caller, act)
        except ConnectionError as error:
            raise (Final if isinstance(error, Revoked) else Failure)(str(error)) from None

    def _describe(self) -> NodeReport:
        disk, peers = self._disk, self._peers
        lost = [each for its, each in disk.damaged.items() if not peers.holders(its)]
        is_healed = peers.is_healed and not (lost or peers.review.lacking or self._migration.detail)
        needs = peers.awaited if not peers.is_healed or len(peers.awaited) > 1 else frozenset()
        names = ", ".join(f"store:{number}" for number in sorted(needs))
        self._has_served |= (
            peers.has_caught_up and self._migration.has_caught_up and self._revocations.current
        )
        state, detail = self._condition(lost, names)
        offers_room = self._membership.own.state == State.ACTIVE and disk.knows_its_room
        return NodeReport(
            state=state,
            detail=detail,
            needs=tuple(sorted(needs)),
            healed=is_healed and not disk.health.breakdown,
            is_broken=bool(disk.health.breakdown),
            is_unmoved=not self._migration.has_begun,
            missing_blocks=len(lost),
            lacking=peers.review.lacking,
            objects=len(disk.held) + len(disk.arriving) + bool(self._migration.detail),
            queued=self._transfers.turns.queued,
            free_bytes=disk.free_bytes,
            spare_bytes=disk.spare_bytes if offers_room else None,
            stores=self._membership.members,
            whole_without=peers.review.without if peers.review.is_whole else frozenset(),
            lately_missed=peers.lately_missed,
            out_of_touch=tuple(sorted(peers.absent - peers.directory.overridden)),
        )

    def _condition(self, lost: list[messages.Object], needs: str) -> tuple[NodeState, str]:
        disk, peers, own = self._disk, self._peers, self._membership.own
        if disk.health.trouble and own.state != State.REMOVED:
            return "failing", disk.health.trouble
        if self._migration.is_refused:
            return "failing", self._migration.detail
        if own.state != State.ACTIVE:
            is_gone = own.state == State.REMOVED
            return (
                "serving",
                "removed" if is_gone else f"draining: {len(disk.held)} objects are left",
            )
        if disk.is_full:
            return (
                "failing",
                f"its disk is full: {disk.free_bytes >> 20} MiB are free at {disk.data}",
            )
        if not peers.in_touch:
            return "waiting", "it reaches no other store node"
        if not self._has_served:
            return "starting", self._migration.detail or "catching up"
        if lost:
            which = f"such as {lost[0].key} of {lost[0].bucket}"
            return (
                "serving",
                f"cannot finish healing: no copy of {len(lost)} objects is whole, {which}",
            )
        if self._migration.detail:
            return "serving", self._migration.detail
        if count := peers.review.lacking:
            return "serving", f"{count} of its objects lack their second copy"
        if not peers.is_healed and needs:
            return "serving", f"its disk may be old, and {needs} may hold what it lacks"
        return "serving", "" if peers.is_healed else "still comparing with the others"


def _buckets_in(request: GetDirectory | _OfJobs) -> set[str]:
    match request:
        case Put(object=described) | Copy(object=described):
            return {described.bucket}
        case Get(bucket=bucket) | List(bucket=bucket):
            return {bucket}
        case Delete(objects=objects):
            return {each.bucket for each in objects}
    return set()

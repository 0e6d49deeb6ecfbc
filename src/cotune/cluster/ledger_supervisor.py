"""Runs one replica's etcd member as `protocol.rejoin` decides."""

import asyncio
import contextlib
import errno
import secrets
import time
from collections.abc import AsyncIterator, Coroutine, Sequence
from functools import partial
from typing import Any

import grpc
import msgspec
import structlog
from aetcd import rpc

from cotune.cluster.calls import (
    REPORT_TIMEOUT_S,
    Excuse,
    NodeReport,
    Request,
    Unreachable,
    gather_reports,
)
from cotune.cluster.children import Child
from cotune.cluster.copies import LedgerCopies
from cotune.cluster.etcd import Etcd, await_snapshot
from cotune.cluster.joining import PATIENCE_S, POLL_S, Joining
from cotune.cluster.model import Cluster, Node
from cotune.cluster.peer_releases import PeerReleases
from cotune.cluster.programs import require_sound_etcd, this_machine
from cotune.cluster.tasks import race
from cotune.controller.core.records import ERA
from cotune.core.backoff import pauses
from cotune.core.errors import CotuneError
from cotune.core.releases import RELEASE, UNNAMED
from cotune.storage import rejoin
from cotune.storage.ledger.checksum import read_checked
from cotune.storage.ledger.members import LedgerDamaged, Members
from cotune.storage.ledger.seat import DATA_PREFIX, read_seat
from cotune.storage.rejoin import Phase

_CHECK_S = 0.5
# Longer than an election in etcd takes.
_STRANDED_AFTER_S = 2.5
# While all is well, the others are asked only this often.
_CALM_S = 3.0
# A report takes four round trips, so on a congested spine all others can seem to be missing.
_SLOW_REPORT_S = 3.0
_FIRST_RETRY_S = 0.1
_LONGEST_RETRY_S = 5.0
_OVERRIDE_LASTS_S = 30.0
_LONGEST_PATIENCE_S = 600.0
_NEARLY_FULL_BYTES = 8 << 20
_READ = rpc.RangeRequest(key=b"probe", count_only=True)

_log = structlog.get_logger()


class LedgerSupervisor:
    def __init__(self, cluster: Cluster, replica: int) -> None:
        self._cluster, self._replica = cluster, replica
        self._copies = LedgerCopies(cluster.disk(Node("controller", replica)))
        self._etcd = Etcd(cluster, replica)
        self._members = Members(cluster.ledger)
        self._own = self._members.all[replica]
        self._phase = Phase.STARTING
        self._epoch = self._copies.promised
        self._position: rejoin.Position | None = None
        self._is_cramped = self._cannot_promise = False
        self._claim: int | None = None
        self._etcd_cluster = 0
        self._excused: tuple[int, ...] = ()
        self._excused_until = 0.0
        self._reports: Sequence[NodeReport | Unreachable] = ()
        self._releases = PeerReleases(cluster.disk(Node("controller", replica)))
        # For another learner. It doubles whenever ours does not get through, or two slow replicas
        # would put each other out for good.
        self._patience_s = PATIENCE_S
        self._wait = rejoin.Wait("nothing-to-do")
        # Why its member last stopped, until it serves again; and whether it is between two tries.
        self._failure, self._resting = "", False

    async def run(self) -> None:
        waits, pause = pauses(_FIRST_RETRY_S, _LONGEST_RETRY_S), _FIRST_RETRY_S
        while True:
            try:
                self._position = await self._copies.position(self._cluster.file.etcd)
                self._copies.drop_drafts()
                self._enter(Phase.STOPPED)
                await self._run_member(await self._await_turn())
            except (CotuneError, OSError) as error:
                if isinstance(error, LedgerDamaged):
                    self._copies.condemn()
                self._cannot_promise |= getattr(error, "errno", 0) in (errno.EIO, errno.EROFS)
                if not self._failure:
                    waits = pauses(_FIRST_RETRY_S, _LONGEST_RETRY_S)
                pause = next(waits)
                self._failure = str(error) or "timed out"
                _log.warning("member_stopped", why=self._failure)
                with contextlib.suppress(CotuneError, OSError):  # Another may need the room.
                    self._copies.drop_drafts()
            self._enter(Phase.STARTING)
            self._resting = True
            await asyncio.sleep(pause)
            self._resting = False

    async def answer(self, request: Request) -> NodeReport:
        if isinstance(request, Excuse):
            _log.warning("overridden", replicas=request.numbers)
            self._excused = (*self._still_excused, *request.numbers)
            self._excused_until = time.monotonic() + _OVERRIDE_LASTS_S
        releases = self._releases.known
        return msgspec.structs.replace(self._describe(), machine=this_machine(), releases=releases)

    def has_older_peer(self) -> bool:
        """One that is down counts too: it may come back as it was, and lead."""
        others = {node.number for node in self._cluster.nodes_of("controller")} - {self._replica}
        return any(self._releases.known.get(number, UNNAMED) < RELEASE for number in others)

    @property
    def _still_excused(self) -> tuple[int, ...]:
        return self._excused if time.monotonic() < self._excused_until else ()

    async def _await_turn(self) -> rejoin.Seed | rejoin.Join:
        self._promise(self._epoch)
        while True:
            self._is_cramped = self._copies.is_cramped
            match decision := await self._decide():
                case rejoin.Promise(epoch, claim):
                    self._promise(epoch)
                    self._claim = epoch if claim else None
                case rejoin.Seed() | rejoin.Join():
                    machines = (it.machine for it in self._reports if isinstance(it, NodeReport))
                    require_sound_etcd(self._cluster.file.etcd, machines)
                    return decision
                case _:
                    await asyncio.sleep(_CHECK_S if self._wait.why != "others" else POLL_S)

    async def _decide(self) -> rejoin.Decision:
        is_stuck = self._wait.why == "missing" or self._phase is Phase.STRANDED
        timeout = _SLOW_REPORT_S if is_stuck else REPORT_TIMEOUT_S
        nodes = self._cluster.nodes_of("controller")
        self._reports = await gather_reports(self._cluster, nodes, timeout)
        self._releases.learn(self._reports)
        if all(isinstance(it, NodeReport) and it.releases is not None for it in self._reports):
            with contextlib.suppress(OSError):
                self._copies.bar_earlier_releases()
        reports = [each.ledger if isinstance(each, NodeReport) else None for each in self._reports]
        reports[self._replica] = self._report()
        excused = self._still_excused
        # An excused replica may have run epochs that no other remembers; the clock is past them.
        lowest_epoch = int(time.time()) if excused else 0
        decision = rejoin.decide(self._replica, reports, self._claim, excused, lowest_epoch)
        self._wait = decision if isinstance(decision, rejoin.Wait) else rejoin.Wait("nothing-to-do")
        return decision

    async def _run_member(self, decision: rejoin.Seed | rejoin.Join) -> None:
        _log.info("member_starting", how=repr(decision), copy=self._position)
        self._claim = None
        if isinstance(decision, rejoin.Join):
            self._promise(decision.epoch)
        self._enter(Phase.STARTING)
        start = self._join(decision.through) if isinstance(decision, rejoin.Join) else self._seed()
        await race(self._serve(start), self._await_stop())

    async def _serve(self, start: contextlib.AbstractAsyncContextManager[Child]) -> None:
        async with start as etcd:
            await _while_alive(etcd, self._track_quorum())

    @contextlib.asynccontextmanager
    async def _seed(self) -> AsyncIterator[Child]:
        folder = self._copies.draft()
        if database := self._copies.database:
            await self._etcd.restore(database, folder, self._epoch)
        async with self._etcd.seed(folder, self._epoch) as etcd:
            await _while_alive(etcd, self._await_quorum())
            await _while_alive(etcd, self._check_copy())
            await _while_alive(etcd, self._members.ask(lambda _: self._disarm()))
            if self._copies.may_be_behind:
                await _while_alive(etcd, self._begin_era())
            self._copies.seal(folder, self._epoch)
            yield etcd

    async def _check_copy(self) -> None:
        """Before the others take it in place of their own."""
        access = self._cluster.ledger
        alone = Members(msgspec.structs.replace(access, members=(access.members[self._replica],)))
        try:
            await read_seat(alone)
            await read_checked(alone)
        finally:
            await alone.close()

    async def _disarm(self) -> None:
        """Releases up to 0.5.0 had a quota, whose alarm stays in every copy and backup."""
        call = partial(self._own.maintenance.Alarm, timeout=_STRANDED_AFTER_S)
        for it in (await call(rpc.AlarmRequest(action="GET", alarm="NOSPACE"))).alarms:
            await call(rpc.AlarmRequest(action="DEACTIVATE", memberID=it.memberID, alarm=it.alarm))

    async def _begin_era(self) -> None:
        """No leader is elected before this, as the other members have yet to join."""
        put = rpc.PutRequest(key=DATA_PREFIX + ERA.encode(), value=secrets.token_hex(4).encode())
        await self._members.ask(lambda _: self._own.kv.Put(put, timeout=_STRANDED_AFTER_S))

    @contextlib.asynccontextmanager
    async def _join(self, through: int) -> AsyncIterator[Child]:
        report = self._reports[through]
        assert isinstance(report, NodeReport)
        guide, patience_s = self._members.all[through], self._patience_s
        joining = Joining(self._cluster, self._replica, guide, report.etcd_cluster, patience_s)
        folder = self._copies.draft()
        peer_urls = await joining.enrol()
        self._patience_s = min(2 * patience_s, _LONGEST_PATIENCE_S)
        async with contextlib.AsyncExitStack() as stack:
            etcd = await stack.enter_async_context(self._etcd.join(folder, peer_urls))
            await race(joining.catch_up(self._own), await_snapshot(folder), etcd.raise_when_ended())
            if await self._own.status(POLL_S) is None:
                # Installing a snapshot drops the member's announcement of itself, and it opens its
                # port only after the retry, 6 s later. A learner has no vote, so it may restart.
                await stack.aclose()
                etcd = await stack.enter_async_context(self._etcd.join(folder, peer_urls))
            await _while_alive(etcd, joining.catch_up(self._own))
            self._copies.seal(folder, self._epoch)
            await _while_alive(etcd, joining.promote())
            self._patience_s = PATIENCE_S
            yield etcd

    async def _await_stop(self) -> None:
        while True:
            await asyncio.sleep(_CHECK_S)
            if isinstance(await self._decide(), rejoin.Halt):
                _log.info("member_stopping_for_cold_restart")
                return
            calm_until = time.monotonic() + _CALM_S
            while self._phase is Phase.SERVING and time.monotonic() < calm_until:
                await asyncio.sleep(_CHECK_S)

    async def _track_quorum(self) -> None:
        while True:
            try:
                async with asyncio.timeout(_STRANDED_AFTER_S):
                    await self._await_quorum()
            except TimeoutError:
                self._enter(Phase.STRANDED)
            else:
                self._failure, self._excused = "", ()
                self._enter(Phase.SERVING)
                await asyncio.sleep(_CHECK_S)

    async def _await_quorum(self) -> None:
        while True:
            with contextlib.suppress(grpc.RpcError):
                response = await self._own.kv.Range(_READ, timeout=_STRANDED_AFTER_S / 2)
                self._etcd_cluster = response.header.cluster_id
                return
            await asyncio.sleep(POLL_S)

    def _promise(self, epoch: int) -> None:
        if epoch != self._epoch or self._cannot_promise:
            self._cannot_promise = True
            self._copies.promise(epoch)
            self._epoch, self._cannot_promise = epoch, False

    def _enter(self, phase: Phase) -> None:
        if phase is not self._phase and phase in (Phase.SERVING, Phase.STRANDED):
            _log.info(f"member_{phase}", epoch=self._epoch)
        self._phase = phase

    def _report(self) -> rejoin.Standing:
        position = self._position if self._phase is Phase.STOPPED else None
        is_cramped = self._is_cramped and self._phase in (Phase.STOPPED, Phase.STARTING)
        return rejoin.Standing(self._phase, self._epoch, position, is_cramped)

    def _describe(self) -> NodeReport:
        if self._cannot_promise:  # The others would wait for its promise for good.
            return NodeReport(state="failing", detail=self._failure, is_broken=True)
        fields: dict[str, Any] = {"ledger": self._report(), "etcd_cluster": self._etcd_cluster}
        free, is_stuck = self._copies.free_bytes, self._failure and self._report().is_cramped
        if free < _NEARLY_FULL_BYTES or is_stuck:
            place = self._cluster.disk(Node("controller", self._replica))
            detail = f"its disk is full: {free >> 20} MiB are free at {place}"
            return NodeReport(state="failing", detail=detail, **fields)
        if self._phase is Phase.SERVING:
            return NodeReport(state="serving", **fields)
        if self._failure and self._resting:
            return NodeReport(state="failing", detail=self._failure, **fields)
        if self._phase is Phase.STARTING:
            return NodeReport(state="starting", detail="catching up", **fields)
        needs = tuple(n for n in self._wait.replicas if self._reports[n].can_be_excused)
        detail = self._explain_wait() + (self._failure and f" (its last try: {self._failure})")
        return NodeReport(state="waiting", detail=detail, needs=needs, **fields)

    def _explain_wait(self) -> str:
        names = ", ".join(str(Node("controller", number)) for number in self._wait.replicas)
        if self._phase is Phase.STRANDED:
            return "its ledger member has no quorum"
        if self._wait.why == "missing":
            return (
                f"no quorum is running, and {names} may hold the only good copy of a saved write,"
                " since a replica cannot tell whether its own disk is old"
            )
        if self._wait.why == "empty":
            return (
                "no replica has a copy of the ledger; run `cotune restore BACKUP`, or for a new"
                " cluster `cotune up --first`"
            )
        return f"restarting the ledger; next is {names}" if names else "looking for the others"


async def _while_alive(etcd: Child, work: Coroutine[Any, Any, None]) -> None:
    await race(work, etcd.raise_when_ended())

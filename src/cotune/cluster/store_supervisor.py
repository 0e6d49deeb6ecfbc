"""Runs one Garage node. It opens its S3 port only once it has caught up with the others."""

import asyncio
import contextlib
import math
import shutil
from collections.abc import Coroutine, Iterator
from typing import Any

import structlog

from cotune.cluster.blocks import Blocks
from cotune.cluster.buckets import (
    Contested,
    choose_bucket,
    give_bucket,
    has_key,
    make_bucket,
    named_bucket,
)
from cotune.cluster.calls import Admit, Excuse, NodeReport, Request, gather_reports
from cotune.cluster.files import make_folder, write_private
from cotune.cluster.freezes import Freezes
from cotune.cluster.garage import (
    STARTING_FACTOR,
    Garage,
    GarageError,
    Hung,
    block_folder,
    database_file,
    layout_file,
    node_id,
    peers_address,
    run_garage,
    sync_database_folder,
)
from cotune.cluster.gate import Gate
from cotune.cluster.healing import (
    answers,
    catch_up,
    fetch_jobs,
    free_deleted,
    heal,
    lacks_rows,
    learn_jobs,
    mend,
    reach,
)
from cotune.cluster.layout import applied_layout, keep_layout, kept_layout
from cotune.cluster.model import Cluster, Node
from cotune.cluster.room import Room
from cotune.cluster.rows import damage_in, mend_times
from cotune.cluster.tasks import race
from cotune.core.backoff import pauses
from cotune.core.errors import CotuneError
from cotune.storage.checkpoints.witnesses import BLOCK_BYTES, Copy
from cotune.transport.revocations import Revocations

_POLL_S = 0.1
_CALM_S = 1.0
_RETRY_S = 1.0
_AUDIT_S = 60.0
# Audits of a large store take at most this part of its time.
_AUDITING_PART = 20
_COUNT_S = 5.0
_FREEING_S = 20.0
# In seconds. Well within a pre-empted job's grace; but a Garage that is only slow gets longer.
_FIRST_PATIENCE = 6
_FORGIVEN_AFTER_S = 600.0
_REACHING_S = 3.0
_CONTEST_POLLS = 20
_QUORUM = 2
# Every node holds every object, so this figure decides nothing.
_CAPACITY = 10**12
_NEARLY_FULL_BYTES = 64 << 20

_log = structlog.get_logger()


class StoreSupervisor:
    def __init__(self, cluster: Cluster, number: int, revocations: Revocations) -> None:
        self._cluster, self._number, self._revocations = cluster, number, revocations
        self._nodes = cluster.nodes_of("store")
        self._peers = [node for node in self._nodes if node.number != number]
        self._ids = [node_id(cluster, node.number) for node in self._nodes]
        self._freezes = Freezes(cluster, {node: self._ids[node.number] for node in self._peers})
        self._layout_file = layout_file(cluster, number)
        self._disk = cluster.disk(Node("store", number))
        make_folder(self._disk)
        self._block_folder = block_folder(cluster, number)
        make_folder(self._block_folder)
        self._blocks = Blocks(self._block_folder)
        self._room = Room(self._disk, self._block_folder)
        address = cluster.file.stores[number].address
        self._gate = Gate(cluster, address, revocations, self._blocks, self._room, self._has_quorum)
        self._patience = _FIRST_PATIENCE
        # For each block that healing could not bring here, its shard.
        self._missing: list[str] = []
        self._found_damage = False
        # Why the last try at healing broke off.
        self._setback = ""
        self._layout_copy = self._disk / "layout"
        self._layout = kept_layout(self._layout_copy)
        self._serving: Garage | None = None
        self._caught_up = False
        # Sets of nodes, each with this one in it.
        self._connected: set[int] = set()
        self._jobs_from, self._healed_with = {number}, {number}
        self._excused: set[int] = set()
        # Peers that do not answer. Garage counts one as up for a minute more.
        self._silent: set[int] = set()
        self._failure = ""
        self._admitting = asyncio.Lock()

    async def run(self) -> None:
        await race(self._keep_running(), self._keep_room())

    async def _keep_room(self) -> None:
        while True:
            await asyncio.to_thread(self._room.tend)
            reports = zip(
                self._peers, await gather_reports(self._cluster, self._peers), strict=True
            )
            self._room.of_peers = {
                node.number: report.spare_bytes
                for node, report in reports
                if isinstance(report, NodeReport) and report.spare_bytes is not None
            }
            await asyncio.sleep(_CALM_S)

    async def _keep_running(self) -> None:
        clock = asyncio.get_running_loop().time
        hung_at = -math.inf
        while True:
            try:
                if not self._caught_up:
                    await self._drop_damaged_rows()
                await self._install_layout()
                async with run_garage(self._cluster, self._number) as garage:
                    await self._connected_while(garage, self._catch_up_and_serve(garage))
                    if self._caught_up:  # Asked to stop, it would wait for the frozen peer.
                        garage.child.kill()
            except (CotuneError, OSError) as error:
                if isinstance(error, Hung):
                    forgiven_at = hung_at + STARTING_FACTOR * self._patience + _FORGIVEN_AFTER_S
                    is_again, hung_at = clock() < forgiven_at, clock()
                    self._patience = 2 * self._patience if is_again else _FIRST_PATIENCE
                else:  # One that ended by itself may have lost its disk.
                    self._jobs_from = {self._number}
                self._caught_up, self._healed_with = False, {self._number}
                self._failure = str(error)
                _log.warning("garage_stopped", why=self._failure)
                await asyncio.sleep(_RETRY_S)

    async def _drop_damaged_rows(self) -> None:
        """A saved row is also on one of the other two, so it takes both to replace ours.

        If one cannot serve, damaged rows are better than none.
        """
        database = database_file(self._cluster, self._number)
        await asyncio.to_thread(mend_times, database)
        if not (damage := await asyncio.to_thread(damage_in, database)):
            return
        _log.warning("database_damaged", why=damage)
        self._failure = f"its database is damaged, and it waits to copy the others': {damage}"
        while self._excused.isdisjoint(node.number for node in self._peers):
            reports = await gather_reports(self._cluster, self._peers)
            states = {getattr(report, "state", None) for report in reports}
            if states == {"serving"}:
                database.replace(database.with_suffix(".damaged"))
                self._jobs_from = {self._number}
            if states == {"serving"} or "failing" in states:
                break
            await asyncio.sleep(_RETRY_S)
        self._failure = ""

    async def _catch_up_and_serve(self, garage: Garage) -> None:
        await self._catch_up(garage)
        if self._caught_up:
            sync_database_folder(self._cluster, self._number)
            async with self._gate.opened(garage):
                await race(self._serve(garage), self._end_at_a_freeze(garage))

    async def _end_at_a_freeze(self, garage: Garage) -> None:
        """Started again, Garage has no connection to the peer, and so does not wait for it."""
        frozen = await self._freezes.await_next(garage)
        _log.warning("peer_frozen", peer=str(frozen))

    async def answer(self, request: Request) -> NodeReport:
        if isinstance(request, Excuse):
            _log.warning("overridden", nodes=request.numbers)
            self._excused |= set(request.numbers)
        elif isinstance(request, Admit):
            async with self._admitting:
                await self._admit(request.job, request.spread)
            if request.spread and (garage := self._serving):
                await learn_jobs(garage, self._connected_ids)
        return self._describe()

    async def vouch(self, names: list[bytes]) -> list[Copy]:
        """What this node's own disk holds of these blocks."""
        copies = {n: await asyncio.to_thread(self._blocks.vouch, n) for n in dict.fromkeys(names)}
        self._found_damage |= "damaged" in copies.values()
        return [copies[name] for name in names]

    async def _install_layout(self) -> None:
        """Garage never syncs its own file, and would learn it from a peer only ten seconds on."""
        if layout := self._layout or max(filter(None, await self._layouts()), default=None):
            make_folder(self._layout_file.parent)
            write_private(self._layout_file, layout)
            self._keep_layout(layout)

    async def _layouts(self) -> list[bytes | None]:
        reports = await gather_reports(self._cluster, self._nodes)
        return [report.layout if isinstance(report, NodeReport) else None for report in reports]

    def _keep_layout(self, layout: bytes) -> None:
        keep_layout(self._layout_copy, layout)
        self._layout = layout

    async def _connected_while(self, garage: Garage, work: Coroutine[Any, Any, None]) -> None:
        try:
            upkeep = (
                self._keep_connected(garage),
                self._keep_learning_jobs(garage),
                self._keep_freeing(garage),
            )
            calling = (self._keep_calling(garage, node.number) for node in self._peers)
            ends = (garage.kill_when_hung(self._patience), garage.child.raise_when_ended())
            await race(work, *upkeep, *calling, *ends)
        finally:
            self._serving, self._connected, self._silent = None, set(), set()

    def _has_quorum(self) -> bool:
        return len(self._connected) >= _QUORUM

    async def _keep_connected(self, garage: Garage) -> None:
        waits = pauses(_POLL_S, _CALM_S)
        while True:
            before = self._connected
            with contextlib.suppress(GarageError):
                up = await garage.reached()
                self._connected = {
                    n for n, each in enumerate(self._ids) if each in up
                } - self._silent
            waits = waits if self._connected == before else pauses(_POLL_S, _CALM_S)
            await asyncio.sleep(next(waits))

    async def _keep_learning_jobs(self, garage: Garage) -> None:
        while True:
            if self._layout and (nodes := self._connected) - self._jobs_from:
                with contextlib.suppress(GarageError):
                    await learn_jobs(garage, [self._ids[number] for number in nodes])
                    self._jobs_from |= nodes
            await asyncio.sleep(_POLL_S)

    async def _keep_freeing(self, garage: Garage) -> None:
        while True:
            await asyncio.sleep(_FREEING_S)
            if self._serving:
                with contextlib.suppress(GarageError, OSError):
                    await free_deleted(garage, self._blocks)

    async def _keep_calling(self, garage: Garage, number: int) -> None:
        """A peer may be frozen, or have lost its name; neither concerns the others."""
        for retry_s in pauses(_POLL_S, _CALM_S):
            if self._serving:
                if await answers(garage, self._ids[number]):
                    self._silent.discard(number)
                else:
                    self._silent.add(number)
            if number not in self._connected:
                with contextlib.suppress(GarageError, OSError):
                    address = await asyncio.to_thread(peers_address, self._cluster, number)
                    async with asyncio.timeout(_REACHING_S):
                        await garage.call("ConnectClusterNodes", [f"{self._ids[number]}@{address}"])
            is_well = self._serving and number in self._connected - self._silent
            await asyncio.sleep(_COUNT_S if is_well else retry_s)

    async def _catch_up(self, garage: Garage) -> None:
        """Returns early if there is a layout to borrow, which Garage reads only as it starts."""
        while not self._caught_up:
            await asyncio.sleep(_POLL_S)
            with self._healing():
                if not self._layout:
                    if any(layouts := await self._layouts()):
                        return
                    if self._number == 0 and set(layouts) == {b""}:
                        await self._lay_out(garage)
                elif self._has_quorum():
                    self._missing = await catch_up(garage, self._blocks, self._connected_ids)
                    self._caught_up = True

    async def _lay_out(self, garage: Garage) -> None:
        """Once, when the store is new."""
        if (await garage.call("GetClusterLayout"))["version"]:
            if layout := applied_layout(self._layout_file):
                self._keep_layout(layout)
        elif len(self._connected) == len(self._nodes):
            roles = [
                {"id": each, "zone": f"store-{number}", "capacity": _CAPACITY, "tags": []}
                for number, each in enumerate(self._ids)
            ]
            await garage.call("UpdateClusterLayout", {"roles": roles})
            await garage.call("ApplyClusterLayout", {"version": 1})

    async def _serve(self, garage: Garage) -> None:
        """Heal again whenever a node is back, as either side may have missed writes meanwhile.

        Garage may never report a pause or a cut, so also heal whenever this node lags.
        """
        while not self._has_quorum() or not self._revocations.current:
            await asyncio.sleep(_POLL_S)
        self._serving, self._failure = garage, ""
        _log.info("serving")
        clock = asyncio.get_running_loop().time
        waits = pauses(_RETRY_S, _AUDIT_S)
        in_step, audited_at, pause = {self._number}, clock(), next(waits)
        counted_at, period = clock(), _AUDIT_S
        while True:
            in_step &= (nodes := self._connected)
            if nodes - in_step and len(nodes) >= _QUORUM:
                self._healed_with -= nodes - in_step
                with self._healing():
                    ids = [self._ids[number] for number in nodes]
                    self._missing = await heal(garage, self._blocks, ids)
                    self._healed_with |= nodes
                    self._excused -= nodes
                    in_step = set(nodes)
            elif clock() - audited_at > (pause if self._is_damaged else period):
                began = clock()
                await self._audit(garage)
                period = max(_AUDIT_S, _AUDITING_PART * (clock() - began))
                waits = waits if self._is_damaged else pauses(_RETRY_S, _AUDIT_S)
                audited_at, pause = clock(), next(waits)
            elif clock() - counted_at > _COUNT_S:
                if await self._lags(garage):
                    _log.warning("missed_writes")
                    in_step, self._healed_with = {self._number}, {self._number}
                counted_at = clock()
            await asyncio.sleep(_POLL_S)

    async def _lags(self, garage: Garage) -> bool:
        """It must lack rows twice, as some may only be on their way."""
        ids = [self._ids[number] for number in self._connected - {self._number}]
        with contextlib.suppress(GarageError):
            if await lacks_rows(garage, ids):
                await asyncio.sleep(_CALM_S)
                return await lacks_rows(garage, ids)
        return False

    @contextlib.contextmanager
    def _healing(self) -> Iterator[None]:
        try:
            yield
            self._setback = ""
        except GarageError as error:
            self._setback = f"; its last try failed: {error}"

    @property
    def _is_damaged(self) -> bool:
        return self._found_damage or bool(self._missing)

    async def _audit(self, garage: Garage) -> None:
        """Counts show neither a row that differs nor a file that is gone, so compare them all."""
        known, self._found_damage = self._is_damaged, False
        try:
            if known:
                self._missing = await mend(garage, self._blocks)
            elif self._has_quorum():
                # Each node's own audit sends its rows to the others.
                self._missing = await heal(garage, self._blocks, [self._ids[self._number]])
        except GarageError:
            self._found_damage = True

    async def _admit(self, job: str, is_refused: bool = False) -> None:
        if (garage := self._serving) is None:
            raise CotuneError(self._describe().detail)
        access = self._cluster.garage_access(job)
        if bucket := await named_bucket(garage, access):
            if is_refused:
                await give_bucket(garage, access, bucket)
            return
        await self._require_all_to_know_jobs()
        # A node that missed the key would refuse the job for minutes. A frozen one is not awaited.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_REACHING_S):
                await reach(garage, self._connected_ids)
        # Another node may have made the bucket while this one was away. It is then on a majority.
        if not self._has_quorum():
            raise CotuneError("it reaches no other store node")
        await fetch_jobs(garage, self._connected_ids)
        if await has_key(garage, access) and not await named_bucket(garage, access):
            await learn_jobs(garage, self._connected_ids)
        try:
            if not await named_bucket(garage, access):
                await make_bucket(garage, access, job)
        except Contested:
            await self._await_others_admitting()
            await choose_bucket(garage, access)

    async def _await_others_admitting(self) -> None:
        """One that has been seen idle can then only find this one busy. The higher gives way."""
        busy = [node for node in self._peers if node.number not in self._excused]
        for _ in range(_CONTEST_POLLS):
            reports = zip(busy, await gather_reports(self._cluster, busy), strict=True)
            busy = [node for node, report in reports if getattr(report, "is_admitting", True)]
            if not busy:
                return
            if busy[0].number < self._number:
                break
            await asyncio.sleep(_POLL_S)
        raise CotuneError(f"{busy[0]} may be admitting it too; if that is lost, override it")

    @property
    def _connected_ids(self) -> list[str]:
        return [self._ids[number] for number in self._connected]

    async def _require_all_to_know_jobs(self) -> None:
        """Or the bucket might exist after all, and a second would hide its checkpoints."""
        reports = await gather_reports(self._cluster, self._nodes)
        for node, report in zip(self._nodes, reports, strict=True):
            if node.number in self._connected and not getattr(report, "knows_jobs", False):
                raise CotuneError(f"{node} has not yet caught up with every other store node")

    def _describe(self) -> NodeReport:
        awaited = set(range(len(self._nodes))) - self._excused
        needs = tuple(sorted(awaited - self._jobs_from - self._connected))
        names = ", ".join(str(self._nodes[number]) for number in needs)
        free, place = min((shutil.disk_usage(p).free, p) for p in (self._disk, self._block_folder))
        fields: dict[str, Any] = {
            "layout": self._layout,
            "needs": needs,
            "knows_jobs": awaited <= self._jobs_from,
            "is_admitting": self._admitting.locked(),
            "healed": awaited <= self._healed_with and not self._missing,
            "missing_blocks": len(self._missing),
            "free_bytes": free,
            "spare_bytes": self._room.spare,
            "out_of_touch": tuple(sorted(self._silent - self._excused)),
        }
        if (
            shutil.disk_usage(self._disk).free < _NEARLY_FULL_BYTES
            or self._room.spare < BLOCK_BYTES
        ):
            detail = f"its disk is full: {free >> 20} MiB are free at {place}"
            return NodeReport(state="failing", detail=detail, **fields)
        if self._serving and not self._has_quorum():
            fields["healed"] = False
            return NodeReport(state="waiting", detail="it reaches no other store node", **fields)
        if self._serving and self._missing:
            count, shard = len(self._missing), self._missing[0]
            detail = f"cannot finish healing: it lacks {count} blocks, such as one of {shard}"
            return NodeReport(state="serving", detail=detail, **fields)
        if self._serving:
            detail = names and f"admits no new job, since {names} may know of one that it forgot"
            if not (detail or fields["healed"]):
                detail = f"still comparing with the others{self._setback}"
            return NodeReport(state="serving", detail=detail, **fields)
        if self._failure:
            return NodeReport(state="failing", detail=self._failure, **fields)
        if not self._caught_up and (not self._has_quorum() or not self._layout):
            detail = f"its disk may be old, so it serves nothing until it hears from {names}"
            return NodeReport(state="waiting", detail=detail if names else "starting", **fields)
        return NodeReport(state="starting", detail=f"catching up{self._setback}", **fields)

"""Each replica and store node saves the set of revoked tickets, and trades it with the rest.

The set only grows, so copies merge by union, and a store node needs no ledger to refuse a job.
It outlasts every replica's disk: on the store nodes, or else in the cluster's own S3 service.
"""

import asyncio
import contextlib
import os
import random
import time
from collections import Counter
from collections.abc import Iterable
from math import inf
from pathlib import Path

import msgspec

from cotune.cluster.calls import REPORT_TIMEOUT_S, NodeReport, Revoke, gather_reports
from cotune.cluster.checked import decode_checked, encode_checked
from cotune.cluster.files import make_folder, write_private
from cotune.cluster.model import Cluster, Node
from cotune.cluster.status import with_running_stores
from cotune.cluster.store.membership import Membership
from cotune.cluster.tasks import race
from cotune.core.errors import CotuneError
from cotune.core.messages import JOB
from cotune.storage.checkpoints import Store, StoreError
from cotune.storage.checkpoints.contents import hashed
from cotune.transport.revocations import Act, Revocations

_FIRST_TRADE_S, _TRADE_S = 0.2, 3.0
_SAVING_S = 10.0
# `revoke` waits twice as long for a silent node, so none returns while that node's news is fresh.
_FRESH_S = _SAVING_S / 2
_STORES_ASKED = 3
# For several hundred names of the greatest length.
_RESERVE_BYTES = 256 << 10


class _File(msgspec.Struct):
    format: int
    jobs: frozenset[str]
    informed: bool = True


class _Reserve:
    """Room that is set aside for a full disk. It is written in place, a set to a line."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def read(self) -> frozenset[str]:
        """A power cut may have torn a line."""
        lines = filter(None, (decode_checked(line, _File) for line in self._used().splitlines()))
        return frozenset().union(*(line.jobs for line in lines))

    def clear(self) -> None:
        if self._used() or not self._path.exists():
            write_private(self._path, bytes(_RESERVE_BYTES))

    def append(self, jobs: frozenset[str]) -> None:
        with self._path.open("r+b") as file:
            file.seek(len(self._used()))
            file.write(b"\n" + encode_checked(_File(1, jobs)))
            file.flush()
            os.fsync(file.fileno())

    def _used(self) -> bytes:
        return self._path.read_bytes().rstrip(b"\0") if self._path.exists() else b""


class Register(Revocations):
    def __init__(self, cluster: Cluster, node: Node, membership: Membership | None = None) -> None:
        super().__init__(current=False)
        self._membership = membership or Membership.of(cluster, node)
        self._cluster, self._node = cluster, node
        self._path = cluster.disk(node) / "revoked.json"
        self._reserve = _Reserve(self._path.with_suffix(".reserve"))
        # A damaged file is as an empty disk: the others have the set.
        self._file = _File(1, frozenset(), informed=False)
        with contextlib.suppress(FileNotFoundError):
            self._file = decode_checked(self._path.read_bytes(), _File) or self._file
        self.add(self._file.jobs | self._reserve.read())
        self._saved = self.jobs
        # Otherwise every replica may have lost its disk, and their majority proves nothing.
        self.is_informed = self._file.informed and node.kind == "controller"
        # When the last trade began that enough nodes answered for each act.
        self._heard_at: dict[Act, float] = {"add": -inf, "read": -inf, "remove": -inf}
        # The trade that callers wait for, with the time at which it began.
        self._asking: tuple[float, asyncio.Task[None]] | None = None

    async def confirm(self, identity: str, act: Act = "remove") -> None:
        """A cut-off pod must still take a signal's save, so what only adds needs no majority."""
        self.check(identity)
        since = time.monotonic() - (0 if act == "remove" else _FRESH_S)
        if not identity.startswith(JOB) or self._heard_at[act] > since:
            return
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(REPORT_TIMEOUT_S if act == "add" else None):
                await self._catch_up(since, act)
        self.check(identity)
        if act != "add" and self._heard_at[act] < max(since, time.monotonic() - _SAVING_S):
            raise ConnectionError("it reaches too few nodes to know that the ticket is not revoked")

    async def _catch_up(self, since: float, act: Act) -> None:
        """Callers share a trade, but one that began before they came may have missed something."""
        came, began = time.monotonic(), -inf
        while self._heard_at[act] < since and began < came:
            if not self._asking or self._asking[1].done():
                self._asking = time.monotonic(), asyncio.create_task(self._ask())
            began, asking = self._asking
            await asyncio.shield(asking)

    async def _ask(self) -> None:
        began = time.monotonic()
        await self._trade_once(REPORT_TIMEOUT_S, is_routine=True)
        if self._heard_at["remove"] < began:
            await self._trade_once(_TRADE_S, is_routine=False)

    def save(self, jobs: frozenset[str]) -> None:
        self.add(jobs)
        with contextlib.suppress(OSError):
            if (file := _File(1, self.jobs, self.is_informed)) != self._file:
                make_folder(self._path.parent)
                write_private(self._path, encode_checked(file))
                self._file, self._saved = file, file.jobs
        if self._saved != self.jobs:
            try:
                self._reserve.append(self.jobs - self._saved)
            except OSError as error:
                why = f"cannot write {self._path}, nor its reserve: {error.strerror}"
                raise CotuneError(why) from None
            self._saved = self.jobs

    async def run(self) -> None:
        has_own_s3 = self._node.kind == "controller" and self._cluster.file.checkpoints.s3
        await race(self._trade_with_nodes(), *([self._trade_with_s3()] if has_own_s3 else []))

    async def _trade_with_nodes(self) -> None:
        while True:
            await self._trade_once(REPORT_TIMEOUT_S, is_routine=self.current)
            await asyncio.sleep(_TRADE_S if self.current else _FIRST_TRADE_S)

    async def _trade_once(self, timeout: float, is_routine: bool) -> None:
        kind, began = self._node.kind, time.monotonic()
        answers = await _trade(self._known_cluster(), self.jobs, timeout, is_routine)
        self._membership.learn(each for report in answers.values() for each in report.stores)
        cluster = self._known_cluster()
        short = _short_kinds(cluster, {self._node, *answers})
        stores_answer = bool(cluster.nodes_of("store")) and "store" not in short
        is_told = stores_answer or any(report.knows_revoked for report in answers.values())
        self._learn(_union(answers), is_told and kind == "controller")
        # A pod that is lost may take most store nodes with it.
        informed = {node for node, report in answers.items() if report.knows_revoked}
        replicas_answer = "controller" not in _short_kinds(cluster, informed)
        self.current |= kind not in short and (self.is_informed or kind == "store")
        self.current |= kind == "store" and replicas_answer
        # Two silent nodes, or a silent pod, may have gone on with these overridden.
        pods = {node: cluster.store_members[node.number].pod for node in cluster.nodes_of("store")}
        heard = [pod for node, pod in pods.items() if node in (self._node, *answers)]
        is_certain = replicas_answer or (
            len(pods) - len(heard) <= 1 and {*heard} == {*pods.values()}
        )
        enough = {"add": True, "read": is_certain or stores_answer, "remove": is_certain}
        self._heard_at |= {act: max(began, at) for act, at in self._heard_at.items() if enough[act]}

    def _known_cluster(self) -> Cluster:
        return self._cluster.with_stores(self._membership.members)

    async def _trade_with_s3(self) -> None:
        there: frozenset[str] | None = None
        while True:
            with contextlib.suppress(StoreError):
                if there is None:
                    self._learn(there := await _read_from_s3(self._cluster), is_all=True)
                await _write_to_s3(self._cluster, (jobs := self.jobs) - there)
                there = jobs
            await asyncio.sleep(_TRADE_S)

    def _learn(self, jobs: frozenset[str], is_all: bool) -> None:
        self.is_informed |= is_all
        with contextlib.suppress(CotuneError, OSError):
            self.save(jobs)
            if self._file.jobs == self.jobs:
                self._reserve.clear()


async def revoked_jobs(cluster: Cluster) -> frozenset[str]:
    return _union(await _trade(cluster, frozenset(), REPORT_TIMEOUT_S))


async def revoke_everywhere(cluster: Cluster, job: str) -> None:
    """Return once most replicas, and most store nodes or the S3 service, have saved it."""
    cluster = await with_running_stores(cluster)
    answers = await _trade(cluster, frozenset([job]), _SAVING_S)
    if kinds := _short_kinds(cluster, set(answers)):
        raise CotuneError(
            f"too few {' and '.join(kinds)} nodes saved the revocation, so it is unconfirmed; see"
            " `cotune status`, and repeat it"
        )
    if cluster.file.checkpoints.s3:
        try:
            await _write_to_s3(cluster, [job])
        except CotuneError as error:
            raise CotuneError(
                "the replicas refuse the ticket, but the S3 service has not saved that, so it is"
                f" unconfirmed; repeat it ({error})"
            ) from None


def _s3(cluster: Cluster) -> Store:
    """Under the prefix of a name that no job can have, so no ticket opens it."""
    return Store(cluster.store_access(""), patience=0)


async def _write_to_s3(cluster: Cluster, jobs: Iterable[str]) -> None:
    for job in jobs:
        await _s3(cluster).put(0, 0, job.encode())


async def _read_from_s3(cluster: Cluster) -> frozenset[str]:
    store = _s3(cluster)
    keys = hashed((await store.contents()).keys)
    return frozenset([(await store.get_record([key])).decode() for key in keys])


def _union(answers: dict[Node, NodeReport]) -> frozenset[str]:
    return frozenset().union(*(report.revoked for report in answers.values()))


async def _trade(
    cluster: Cluster, jobs: frozenset[str], timeout: float, is_routine: bool = False
) -> dict[Node, NodeReport]:
    stores = cluster.nodes_of("store")
    stores = random.sample(stores, min(len(stores), _STORES_ASKED)) if is_routine else stores
    nodes = [*cluster.nodes_of("controller"), *stores]
    request = Revoke(jobs, cluster.told)
    reports = zip(nodes, await gather_reports(cluster, nodes, timeout, request), strict=True)
    return {node: report for node, report in reports if isinstance(report, NodeReport)}


def _short_kinds(cluster: Cluster, nodes: set[Node]) -> list[str]:
    """Those of which `nodes` has no majority."""
    counted = cluster.counted
    have, exist = (Counter(node.kind for node in each) for each in (nodes & {*counted}, counted))
    return [kind for kind in exist if 2 * have[kind] <= exist[kind]]

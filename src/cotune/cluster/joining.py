"""The changes of etcd's membership by which a replica joins as a new member."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

import grpc
from aetcd import rpc

from cotune.cluster.calls import NodeReport, gather_reports
from cotune.cluster.etcd import member_name, peer_url
from cotune.cluster.model import Cluster, Node
from cotune.core.errors import CotuneError
from cotune.ledger.members import CALL_TIMEOUT_S, Member, Point

POLL_S = 0.05

# etcd admits one learner at a time. One that has crashed is put out after this long.
_STALE_LEARNER_S = 1.0
_STEP_TIMEOUT_S = 10.0
_PROBE = rpc.PutRequest(key=b"probe")
# etcd's answers that mean "not yet": an ID made in the same second as a removed one, and so on.
_PASSING = ("too many learner", "ID removed", "member not found", "ID exists", "in sync")


class JoinFailed(CotuneError):
    pass


class Joining:
    """Talks to one serving member, and only while that is in the etcd cluster that it reported."""

    def __init__(self, cluster: Cluster, replica: int, through: Member, etcd_cluster: int) -> None:
        self._cluster, self._through, self._etcd_cluster = cluster, through, etcd_cluster
        self._name, self._url = member_name(replica), peer_url(cluster, replica)
        self._id = 0

    async def enrol(self) -> dict[str, str]:
        """Replace our old member by a learner. Returns each member's peer URL."""
        clock = asyncio.get_running_loop().time
        evict_at = clock() + _STALE_LEARNER_S
        await self._probe()
        request = rpc.MemberAddRequest(peerURLs=[self._url], isLearner=True)
        while True:
            listed = await self._call(self._through.cluster.MemberList, rpc.MemberListRequest())
            for member in listed.members:
                if member.name == self._name or self._url in member.peerURLs:
                    await self._remove(member)
                elif member.isLearner and clock() > evict_at:
                    evict_at = clock() + _STALE_LEARNER_S
                    if not await self._is_joining(member):
                        await self._remove(member)
            if added := await self._call(self._through.cluster.MemberAdd, request):
                self._id = added.member.ID
                return {
                    self._name if self._id == member.ID else f"{member.ID:x}": member.peerURLs[0]
                    for member in added.members
                }
            await asyncio.sleep(POLL_S)

    async def catch_up(self, own: Member) -> None:
        """Return once our member holds every write from before it was added."""
        target = await self._probe()
        while True:
            if status := await own.status():
                if (status.header.cluster_id, status.header.member_id) != self._identity:
                    raise JoinFailed("etcd took its identity from an old list of members")
                if status.header.revision >= target.revision:
                    return
            await asyncio.sleep(POLL_S)
            listed = await self._call(self._through.cluster.MemberList, rpc.MemberListRequest())
            if all(self._id != member.ID for member in listed.members):
                raise JoinFailed("another replica removed our learner")

    async def promote(self) -> None:
        request = rpc.MemberPromoteRequest(ID=self._id)
        async with asyncio.timeout(_STEP_TIMEOUT_S):
            while not await self._call(self._through.cluster.MemberPromote, request):
                await asyncio.sleep(POLL_S)

    @property
    def _identity(self) -> tuple[int, int]:
        return self._etcd_cluster, self._id

    async def _probe(self) -> Point:
        """A write, since only that proves a quorum to every version of etcd."""
        return Point.of(await self._call(self._through.kv.Put, _PROBE))

    async def _remove(self, member: Any) -> None:
        await self._call(self._through.cluster.MemberRemove, rpc.MemberRemoveRequest(ID=member.ID))

    async def _is_joining(self, learner: Any) -> bool:
        replicas = range(len(self._cluster.file.controllers))
        owners = [n for n in replicas if peer_url(self._cluster, n) in learner.peerURLs]
        reports = await gather_reports(self._cluster, [Node("controller", n) for n in owners])
        return any(isinstance(each, NodeReport) and each.state == "starting" for each in reports)

    async def _call(self, method: Callable[..., Awaitable[Any]], request: Any) -> Any:
        """The response, or None if etcd says "not yet"."""
        try:
            response = await method(request, timeout=CALL_TIMEOUT_S, wait_for_ready=True)
        except grpc.RpcError as error:
            if any(words in error.details() for words in _PASSING):
                return None
            raise JoinFailed(f"etcd refused {type(request).__name__}: {error.details()}") from None
        if response.header.cluster_id != self._etcd_cluster:
            raise JoinFailed("the ledger has restarted meanwhile")
        return response

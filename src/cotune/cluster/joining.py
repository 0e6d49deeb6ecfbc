"""The changes of etcd's membership by which a replica joins as a new member."""

import asyncio
import itertools
import re
import secrets
import time
from collections.abc import Awaitable, Callable
from typing import Any

import grpc
import yarl
from aetcd import rpc

from cotune.cluster.calls import NodeReport, gather_reports
from cotune.cluster.etcd import member_name, peer_url
from cotune.cluster.model import Cluster
from cotune.core.errors import CotuneError
from cotune.storage.ledger.members import CALL_TIMEOUT_S, Member, Point
from cotune.transport.hosts import resolve

POLL_S = 0.05

# etcd admits one learner at a time. One that has crashed is put out after this long.
_STALE_LEARNER_S = 1.0
# So is one that is slow, after this long, or it would keep every sound replica out.
PATIENCE_S = 8.0
# Of two changes proposed at once, etcd drops one without a word. So each is tried again soon, and
# judged by the list of members, not by the reply.
_CHANGE_TIMEOUT_S = 0.4
_TRIES = 20
_PROBE = rpc.PutRequest(key=b"probe")


class JoinFailed(CotuneError):
    pass


class Joining:
    """Talks to one serving member, and only while that is in the etcd cluster that it reported."""

    def __init__(
        self,
        cluster: Cluster,
        replica: int,
        through: Member,
        etcd_cluster: int,
        patience_s: float = PATIENCE_S,
    ) -> None:
        self._cluster, self._through, self._etcd_cluster = cluster, through, etcd_cluster
        self._name, self._url = member_name(replica), peer_url(cluster, replica)
        self._id, self._patience_s = 0, patience_s

    async def enrol(self) -> dict[str, str]:
        """Replace our old member by a learner. Returns each member's peer URL."""
        await self._probe()
        await self._remove_nameless()
        for member in filter(self._is_ours, await self._members()):
            await self._remove(member.ID)
        # etcd takes its ID from any peer's list, by its URL. So a list that still has our old
        # member must not match.
        unique_url = self._url.replace("//", f"//{secrets.token_hex(4)}@")
        request = rpc.MemberAddRequest(peerURLs=[unique_url], isLearner=True)
        members = await self._change(
            self._through.cluster.MemberAdd,
            request,
            lambda members: any(map(self._is_ours, members)),
            before=self._await_other_learner,
        )
        ours = next(filter(self._is_ours, members))
        if unique_url not in ours.peerURLs:
            raise JoinFailed("the list of members was out of date")
        self._id = ours.ID
        return {
            self._name if each is ours else f"{each.ID:x}": each.peerURLs[0] for each in members
        }

    async def catch_up(self, own: Member) -> None:
        """Return once our member holds every write from before it was added."""
        target = await self._probe()
        while True:
            if status := await own.status():
                header = status.header
                if (header.cluster_id, header.member_id) != (self._etcd_cluster, self._id):
                    raise JoinFailed("etcd took its identity from an old list of members")
                if header.revision >= target.revision:
                    return
            await asyncio.sleep(POLL_S)
            if all(self._id != member.ID for member in await self._members()):
                raise JoinFailed("another replica removed our learner")

    async def promote(self) -> None:
        await self._change(
            self._through.cluster.MemberPromote,
            rpc.MemberPromoteRequest(ID=self._id),
            lambda members: any(self._id == each.ID and not each.isLearner for each in members),
        )

    async def _remove_nameless(self) -> None:
        """A new etcd does not start unless every member's name resolves.

        A replica that is put out joins again when it is back, as it would have anyway.
        """
        others = [member for member in await self._members() if not self._is_ours(member)]
        found = await asyncio.gather(*(_resolves(member.peerURLs[0]) for member in others))
        nameless = [member for member, resolves in zip(others, found, strict=True) if not resolves]
        if nameless and 2 * sum(found) <= len(self._cluster.controllers):
            urls = ", ".join(member.peerURLs[0] for member in nameless)
            raise JoinFailed(f"this host cannot resolve {urls}")
        for member in nameless:
            await self._remove(member.ID)

    async def _remove(self, member_id: int) -> None:
        await self._change(
            self._through.cluster.MemberRemove,
            rpc.MemberRemoveRequest(ID=member_id),
            lambda members: all(member_id != each.ID for each in members),
        )

    async def _change(
        self,
        method: Callable[..., Awaitable[Any]],
        request: Any,
        made: Callable[[list[Any]], bool],
        before: Callable[[], Awaitable[None]] | None = None,
    ) -> list[Any]:
        refusal = ""
        for tries in range(_TRIES):
            await asyncio.sleep(POLL_S if tries else 0)
            if before:
                await before()
            try:
                await method(request, timeout=_CHANGE_TIMEOUT_S)
            except grpc.RpcError as error:
                refusal = error.details()
            if made(members := await self._members()):
                return members
        raise JoinFailed(f"etcd refused {type(request).__name__}: {refusal}")

    async def _await_other_learner(self) -> None:
        polls_to_check = round(_STALE_LEARNER_S / POLL_S)
        due: dict[int, float] = {}
        for polls in itertools.count(1):
            others = [m for m in await self._members() if m.isLearner and not self._is_ours(m)]
            if not others:
                return
            now = time.monotonic()
            is_late = now > due.setdefault(others[0].ID, now + self._patience_s)
            if is_late or (polls % polls_to_check == 0 and not await self._is_joining(others[0])):
                await self._remove(others[0].ID)
            await asyncio.sleep(POLL_S)

    async def _is_joining(self, learner: Any) -> bool:
        nodes = self._cluster.nodes_of("controller")
        owners = [n for n in nodes if peer_url(self._cluster, n.number) in _urls(learner)]
        reports = await gather_reports(self._cluster, owners)
        return any(isinstance(each, NodeReport) and each.state == "starting" for each in reports)

    def _is_ours(self, member: Any) -> bool:
        return member.name == self._name or self._url in _urls(member)

    async def _members(self) -> list[Any]:
        listed = await self._call(self._through.cluster.MemberList, rpc.MemberListRequest())
        return list(listed.members)

    async def _probe(self) -> Point:
        """A write, since only that proves a quorum to every version of etcd."""
        return Point.of(await self._call(self._through.kv.Put, _PROBE))

    async def _call(self, method: Callable[..., Awaitable[Any]], request: Any) -> Any:
        try:
            response = await method(request, timeout=CALL_TIMEOUT_S, wait_for_ready=True)
        except grpc.RpcError as error:
            raise JoinFailed(f"etcd refused {type(request).__name__}: {error.details()}") from None
        if response.header.cluster_id != self._etcd_cluster:
            raise JoinFailed("the ledger has restarted meanwhile")
        return response


def _urls(member: Any) -> list[str]:
    """Without the part that makes each unique."""
    return [re.sub("//.*@", "//", url) for url in member.peerURLs]


async def _resolves(url: str) -> bool:
    try:
        await resolve(yarl.URL(url).host or "")
    except OSError:
        return False
    return True

"""Stands in for the exchange. It sums along the vote tree, and the real Inbox rules on each frame.

Its links are worse than TCP: they repeat and reorder frames, as well as lose them in a reset.
"""

from __future__ import annotations

import asyncio
from collections import Counter
from collections.abc import Mapping
from functools import reduce
from typing import Any

import numpy as np
import xxhash

from cotune.codecs.spec import CodecSpec
from cotune.collective.core.inbox import Inbox, Ruling
from cotune.collective.core.plan import Plan
from cotune.collective.interface import Buffers, Courier, Events, Keeper, Report
from cotune.core.configuration import Grant, Stamp
from cotune.core.gradients import Floats
from cotune.core.labels import Kind, Label
from cotune.core.tickets import Address, Ticket
from cotune.transport.pacer import Pacer
from rigs.explorer.loop import CURRENT
from rigs.explorer.network import Network

SILENCE_S, OUTAGE_S = 2.0, 1.0
# Or a pod with no micro-batch could commit in the instant that it applied the step before.
ADDING_S = 1e-6
# For which a message that can wait is passed by others on the spine.
WAITING_S = 0.1


def coded(values: Floats, bits: float) -> Floats:
    """Every precision gives other numbers, so a mixed round gives a wrong sum."""
    return values * np.float32(bits)


class Link:
    def __init__(self, network: Network, dialler: Exchange, listener: Exchange) -> None:
        self._network, self._ends = network, (dialler, listener)
        self._epoch = 0
        # The ends that know of the present connection.
        self._up: set[Exchange] = set()
        self._cut_at = 0.0
        network.connections.append(self)
        self._dial()

    def _other(self, end: Exchange) -> Exchange:
        return self._ends[end is self._ends[0]]

    def _dial(self) -> None:
        for end in self._ends:
            self._network.carry(
                self._other(end).process.node, end.process, self._open, end, self._epoch
            )

    def _open(self, end: Exchange, epoch: int) -> None:
        if epoch != self._epoch or end in self._up or end.closed:
            return
        if end.plan is None:
            end.process.after(0.05, self._open, end, epoch)
            return
        self._up.add(end)
        end.linked(self._other(end).rank, self)

    @property
    def is_open(self) -> bool:
        return self._network.is_open_both_ways(*(end.process.node for end in self._ends))

    def on_cut(self) -> None:
        self._cut_at = self._network.loop.time()
        for end in self._ends:
            end.process.after(1.5 * OUTAGE_S, self._watch_outage, end, False)

    def _watch_outage(self, end: Exchange, was_out: bool) -> None:
        if end.closed or end not in self._up:
            return
        is_out = not self.is_open and self._network.loop.time() - self._cut_at >= OUTAGE_S
        if is_out != was_out:
            end.outage(self._other(end).rank, is_out)
        if is_out:
            end.process.after(OUTAGE_S, self._watch_outage, end, True)

    def is_alive(self, end: Exchange) -> bool:
        other = self._other(end)
        heard = self._network.is_open(other.process.node, end.process.node)
        return heard and other.process.running and not other.closed

    def send(self, end: Exchange, method: str, *args: Any) -> None:
        if end in self._up:
            other = self._other(end)
            self._network.scatter(
                end.process.node, other.process, self._arrive, other, self._epoch, method, args
            )

    def _arrive(self, end: Exchange, epoch: int, method: str, args: tuple[Any, ...]) -> None:
        self._open(end, epoch)
        if epoch != self._epoch or end.closed:
            return
        if end in self._up:
            getattr(end, method)(*args)
        else:
            end.process.after(0.05, self._arrive, end, epoch, method, args)

    def reset(self) -> None:
        self._epoch += 1
        for end in self._ends:
            if end in self._up:
                end.process.after(0, end.unlinked, self._other(end).rank)
        self._up.clear()
        self._dial()

    def is_up(self, end: Exchange) -> bool:
        return end in self._up


class Exchange:
    pacer: Pacer | None = None

    def __init__(
        self,
        network: Network,
        directory: dict[Address, Exchange],
        ticket: Ticket,
        rank: int,
        host: str,
        buffers: Buffers,
        events: Events,
    ) -> None:
        self._network, self._directory = network, directory
        self.rank, self.buffers, self._events = rank, buffers, events
        self.process = CURRENT.get()
        self.address = Address(host, len(directory))
        directory[self.address] = self
        self.inbox: Inbox[Floats] = Inbox()
        self.plan: Plan | None = None
        self.grant: Grant | None = None
        self._attempt: Attempt | None = None
        self.closed = self._has_posted = False
        self.seen: Counter[str] = Counter()
        self._silent: set[int] = set()
        self._links: dict[int, Link] = {}
        # Peers that may have missed some of this attempt's frames.
        self._unsent: dict[int, tuple[Stamp, Label, Floats]] = {}

    def join(self, generation: int, plan: Plan, addresses: Mapping[int, Address]) -> None:
        self.plan = plan
        self.parent, self.children = plan.vote_parent(self.rank), plan.vote_children(self.rank)
        uses_all = plan.shards > 1 or self._network.has_twins
        peers = plan.peers(self.rank) if uses_all else plan.tree_peers(self.rank)
        for peer in sorted(addresses.keys() & peers):
            Link(self._network, self, self._directory[addresses[peer]])
        for peer in sorted(plan.peers(self.rank) - peers):  # Nothing would be sent to these.
            self._events.on_link(peer)
        self.process.after(SILENCE_S, self._listen_for_silence)

    @property
    def sending_rate(self) -> float:
        """A gateway is taken to use all that it is allowed, while another pod listens."""
        is_busy = self._attempt or (self._has_posted and not self.closed)
        if not (self.plan and self.grant and is_busy and self.process.running):
            return 0
        listening = {self.plan.pod_of[p] for p, link in self._links.items() if link.is_alive(self)}
        share = self.plan.share(self.rank) or 0
        return share * self.grant.ceiling if listening - {self.plan.pod_of[self.rank]} else 0

    def obey(self, grant: Grant) -> None:
        self.grant = grant

    def send(self, peer: int, message: bytes, can_wait: bool = False) -> None:
        if can_wait and self.plan and self.plan.pod_of[peer] != self.plan.pod_of[self.rank]:
            self.process.after(WAITING_S, self.send, peer, message)
        elif link := self._links.get(peer):
            link.send(self, "hear", self.rank, message)

    def post(self, peer: int, stamp: Stamp, label: Label, payload: bytes | memoryview) -> None:
        self._has_posted = True
        if link := self._links.get(peer):
            link.send(self, "collect", stamp, label, memoryview(payload))

    def take_transfer(self) -> None:
        pass

    async def drained(self) -> None:
        pass

    def can_keep(self, spec: CodecSpec) -> bool:
        assert self.plan
        return self.plan.can_keep(spec.expected_bits)

    def begin(
        self,
        stamp: Stamp,
        spec: CodecSpec,
        courier: Courier | None = None,
        keeper: Keeper | None = None,
    ) -> Attempt:
        self.abort()
        self._attempt = Attempt(self, stamp, spec.expected_bits, courier, keeper)
        if keeper:
            kind, whose = ("twinned", "another pod's") if courier else ("mirrored", "the lead's")
            self.seen[f"attempts: {kind}"] += 1
            self.seen[f"attempts: with {whose} sum"] += keeper.source is not None
        elif self.plan and len(self.plan.pods) > 1:
            self.seen[f"attempts: in {'one trip' if courier else 'two trips'}"] += 1
            self.seen["attempts: redone by one pod"] += bool(courier and stamp.attempt)
        self._unsent = {}
        for frame in self.inbox.begin(stamp):
            self.receive(*frame)
        return self._attempt

    def commit(self) -> None:
        self.inbox.end()
        if self._attempt and self._attempt.swapping:
            self._attempt.swapping.cancel()
        self._attempt = None

    abort = commit

    def scale_residuals(self, share: float) -> None:
        pass

    def close(self) -> None:
        self.closed = True
        self.abort()

    def linked(self, peer: int, link: Link) -> None:
        self._links[peer] = link
        self._events.on_link(peer)
        if frame := self._unsent.pop(peer, None):
            link.send(self, "receive", *frame)

    def unlinked(self, peer: int) -> None:
        self._events.on_break(peer)
        self.trouble(peer, "the connection broke")

    def outage(self, peer: int, is_so: bool) -> None:
        self._events.on_outage(peer, self._network.latency if is_so else None)

    def collect(self, stamp: Stamp, label: Label, payload: memoryview) -> None:
        self._events.on_parcel(stamp, label, payload)

    def hear(self, peer: int, message: bytes) -> None:
        self._events.on_message(peer, message)

    def transmit(self, peer: int, stamp: Stamp, kind: Kind, values: Any) -> None:
        frame = stamp, Label(kind, self.rank, peer), values
        link = self._links.get(peer)
        if link and link.is_up(self):
            link.send(self, "receive", *frame)
        else:
            self._unsent[peer] = frame

    def receive(self, stamp: Stamp, label: Label, values: Floats) -> None:
        ruling = self.inbox.offer(stamp, label, values)
        if ruling is Ruling.ACCEPT:
            self.accept(stamp, label, values)
        elif ruling is Ruling.CONFLICT:
            self.trouble(label.origin, f"it sent data of version {stamp.version}")

    def accept(self, stamp: Stamp, label: Label, values: Any) -> None:
        assert self._attempt
        self._attempt.merge(stamp, label, values)

    def trouble(self, peer: int, why: str) -> None:
        if self._attempt:
            self.process.after(0, self._events.on_trouble, self._attempt.stamp, peer, why)

    def _listen_for_silence(self) -> None:
        if not self.closed:
            for peer, link in self._links.items():
                if not link.is_alive(self):
                    self._silent.add(peer)
                    self._events.on_break(peer)
                    self.trouble(peer, "it is silent")
                elif peer in self._silent:
                    self._silent.remove(peer)
                    self._events.on_link(peer)
            self.process.after(SILENCE_S, self._listen_for_silence)


class Attempt:
    """With a courier, the tree ends at each pod's head, and the heads swap their sums."""

    def __init__(
        self,
        exchange: Exchange,
        stamp: Stamp,
        bits: float,
        courier: Courier | None,
        keeper: Keeper | None,
    ) -> None:
        self._keeper, self._hash = keeper, 0
        self._exchange, self.stamp, self._bits, self._courier = exchange, stamp, bits, courier
        assert exchange.plan
        self._far = exchange.plan.counterparts(exchange.rank) if courier or keeper else ()
        self._parent = None if exchange.parent in self._far else exchange.parent
        self._children = [child for child in exchange.children if child not in self._far]
        self._far = self._far if self._parent is None else ()
        self.swapping: asyncio.Task[None] | None = None
        self._parts: dict[int, Floats] = {}
        self._foreign: list[Stamp] = []
        self._done = asyncio.get_running_loop().create_future()

    def ready(self, tensors: int) -> None:
        exchange = self._exchange
        if tensors == len(exchange.buffers.shapes) and exchange.rank not in self._parts:
            own = exchange.buffers.gradient
            if self._keeper and self._keeper.lane is not None:
                own = self._keeper.lane
            self._add(exchange.rank, coded(own, self._bits))

    def merge(self, stamp: Stamp, label: Label, values: Floats) -> None:
        if stamp != self.stamp:
            self._foreign.append(stamp)
        if label.kind is Kind.PARTIAL:
            self._add(label.origin, values)
        else:
            self._spread(values)

    async def finished(self) -> Report:
        await self._done
        finite = bool(np.isfinite(self._exchange.buffers.result).all())
        return Report(0.0, None, tuple(self._foreign), finite, sum_hash=self._hash)

    async def departed(self) -> None:
        for head in self._far:
            await self._courier.receive(Label(Kind.POD_SUM, self._exchange.rank, head))

    async def _swap(self, own: Floats) -> None:
        rank, courier, total = self._exchange.rank, self._courier, np.zeros_like(own)
        for head in self._far:
            sent = courier.send(Label(Kind.POD_SUM, rank, head), own.tobytes())
        for head in sorted((rank, *self._far)):
            got = sent if head == rank else await courier.receive(Label(Kind.POD_SUM, head, rank))
            total += np.frombuffer(got, np.float32)
        await asyncio.sleep(ADDING_S)
        self._spread(np.divide(total, self._bits, dtype=np.float32))

    async def _mirror(self, own: Floats) -> None:
        heads = tuple(pod.head for pod in self._exchange.plan.pods.values())
        total = await self._keeper.stand(0, heads, (own / np.float32(self._bits)).tobytes())
        self._hash = xxhash.xxh3_64_intdigest(total)
        await asyncio.sleep(ADDING_S)
        self._spread(np.frombuffer(total, np.float32))

    def _add(self, origin: int, values: Floats) -> None:
        exchange = self._exchange
        self._parts[origin] = values
        if len(self._parts) <= len(self._children):
            return
        total = reduce(np.add, self._parts.values())
        if self._far:
            self.swapping = asyncio.create_task(
                (self._mirror if self._keeper else self._swap)(total)
            )
        elif self._parent is None:
            self._spread(np.divide(total, self._bits, dtype=np.float32))
        else:
            exchange.transmit(self._parent, self.stamp, Kind.PARTIAL, total)

    def _spread(self, total: Floats) -> None:
        self._exchange.buffers.result[:] = total
        for child in self._children:
            self._exchange.transmit(child, self.stamp, Kind.RESULT, total)
        if not self._done.done():
            self._done.set_result(None)

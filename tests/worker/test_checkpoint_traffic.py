"""Who uploads a checkpoint, and how it comes back."""

import asyncio
import contextlib
import random
import socket
from collections import Counter
from unittest import mock

import pytest
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from cotune.collective.core.plan import Plan
from cotune.core.entries import Shard
from cotune.core.errors import CotuneError
from cotune.core.tickets import StoreAccess
from cotune.transport import tcp
from cotune.transport.segments import Segment
from cotune.transport.sockets import dial
from cotune.worker.context import Context
from cotune.worker.core.handover import sources, uploaders
from cotune.worker.core.round_messages import Source
from cotune.worker.recovery.relay import Relay
from cotune.worker.recovery.room import Room, SharedPages
from cotune.worker.recovery.shards import download_weight
from cotune.worker.recovery.uploader import Allowance, upload_weight
from cotune.worker.tasks import Tasks
from tests.worker.test_alone import places

PODS = [0] * 7 + [1] * 3
CONTENTS = [random.Random(size).randbytes(size) for size in (0, 1, 70_000, 5_000_001)]
STORED = {
    Shard(f"shard {len(data)}", len(data), xxh3_128_hexdigest(data)): data for data in CONTENTS
}


@pytest.mark.parametrize(
    ("store_pod", "ranks"), [(None, list(range(10))), (1, [7, 8, 9]), (2, [0, 7])]
)
def test_only_gateways_upload_over_the_spine(store_pod, ranks):
    assert uploaders(Plan(PODS, 1000), None if store_pod is None else {store_pod}) == ranks


@pytest.mark.parametrize("store_pod", [0, 3])
def test_the_downloads_of_all_pods_together_fit_one_grant(store_pod):
    plan = Plan([0, 0, 1, 1, 1, 2], 1 << 30)
    heads = [plan.pods[pod].ranks[0] for pod in plan.pods if pod != store_pod]
    rates = [plan.share(rank) / download_weight(plan, rank, {store_pod}) for rank in heads]
    assert sum(rates) == pytest.approx(1)


def test_the_uploads_of_all_pods_together_fit_one_grant():
    plan = Plan([0, 0, 1, 1, 1, 2], 1 << 30)
    rates = [plan.share(rank) / upload_weight(plan, {3}) for rank in uploaders(plan, {3})]
    assert sum(rates) == pytest.approx(1)


def test_an_upload_sends_nothing_between_generations_and_then_uses_the_new_ones_grant():
    class Pacer:
        quantum, spent = 100, 0

        async def spend(self, size):
            self.spent += size
            allowance.follow(None if self is old else self)

    async def main():
        allowance.follow(old)
        sending = asyncio.create_task(allowance.spend(1000))
        for _ in range(20):
            await asyncio.sleep(0)
        assert not sending.done()
        allowance.follow(new)
        await sending

    allowance, old, new = Allowance(), Pacer(), Pacer()
    asyncio.run(main())
    assert (old.spent, new.spent) == (100, 900)


def test_a_state_that_is_not_acknowledged_does_not_pile_up_in_the_givers_sockets(monkeypatch):
    monkeypatch.setattr(tcp, "info", lambda _: mock.Mock(resent_bytes=0))

    class Pacer:
        quantum, spent = 4000, 0

        async def spend(self, size):
            self.spent += size

    async def read(_):
        return [CONTENTS[-1]]

    async def main():
        place = places(PODS)[0]
        relay = Relay(Context(place, None, None, Tasks(), None, None, None, None))
        address = relay.listen()
        callers = [
            await dial(address, f"{n} across the spine", place.ticket.key, 30) for n in "012"
        ]
        relay.start([None] * 3, read, (), pacer)
        before = -1
        while pacer.spent > before or not pacer.spent:
            before = pacer.spent
            await asyncio.sleep(0.3)
        spent, arrived = pacer.spent, 0
        for caller in callers:
            with caller.socket as sock, contextlib.suppress(BlockingIOError):
                arrived += len(sock.recv(len(CONTENTS[-1]), socket.MSG_PEEK))
        relay.close()
        return spent - arrived

    pacer = Pacer()
    assert asyncio.run(main()) < 3 * pacer.quantum


def restore_all(gone=(), corrupt=(), store_pod=None):
    """Counts each rank's reads from the store."""
    reads = Counter()

    async def main():
        plan, tasks = Plan(PODS, 1000), Tasks()
        where = {"pod": store_pod, "own_network": store_pod is None}
        store = StoreAccess(endpoints=(), bucket="", region="", **where)
        placed = [
            replace(p, ticket=replace(p.ticket, store=store), patience=0) for p in places(PODS)
        ]
        relays = [
            Relay(Context(place, None, None, tasks, None, None, None, None)) for place in placed
        ]
        addresses = {rank: relay.listen() for rank, relay in enumerate(relays)}
        for rank, relay in enumerate(relays):

            async def from_store(index, rank=rank):
                reads[rank] += 1
                return [CONTENTS[index][::-1] if rank in corrupt else CONTENTS[index]]

            giver = addresses.get(sources(plan, 0, ()).get(rank))
            relay.start([giver and Source(giver)] * len(STORED), from_store, list(STORED), None)
        for rank in gone:
            relays[rank].close()
        left = [relay for rank, relay in enumerate(relays) if rank not in (*gone, *corrupt)]
        try:
            fetched = await asyncio.gather(*(r.get(i) for r in left for i in range(len(STORED))))
        finally:
            for relay in relays:
                relay.close()
            if tasks.outcome.done():
                await tasks.outcome
        return fetched == list(STORED.values()) * len(left)

    assert asyncio.run(main())
    return reads


def test_the_store_sends_a_checkpoint_once_a_pod():
    assert restore_all() == {0: len(STORED), 7: len(STORED)}


def test_a_worker_whose_source_is_gone_goes_to_the_store():
    assert set(restore_all(gone=[1])) == {0, 3, 4, 7}


def test_across_the_spine_only_one_worker_of_a_pod_ever_goes_to_the_store():
    with pytest.raises(CotuneError, match="was out of reach"):
        restore_all(gone=[1], store_pod=1)


def test_a_damaged_copy_from_a_peer_is_passed_over():
    assert set(restore_all(corrupt=[7])) == {0, 7, 8, 9}


def restore_on_one_machine(in_a_row=False):
    """What each of three workers gets of the largest shard, which only the first may read."""

    async def read(index):
        room = await relays[0].room_for(index, len(CONTENTS[-1]))
        room[:] = CONTENTS[-1]
        return [room]

    async def main():
        for place in places(PODS)[:3]:
            relays.append(Relay(Context(place, None, None, Tasks(), None, None, None, None)))
        source = Source(relays[0].listen())
        relays[0].start([None], read, (), None, machine=range(3))
        for relay in relays[1:]:
            relay.start([source], None, (), None, machine=range(3))
            source = Source(relay.listen()) if in_a_row else source
        try:
            return [await relay.get(0) for relay in relays]
        finally:
            for relay in relays:
                relay.close()

    relays = []
    return asyncio.run(main())


@pytest.mark.parametrize("in_a_row", [False, True])
def test_a_machine_holds_a_shard_once_and_no_worker_sees_anothers_writes(monkeypatch, in_a_row):
    made, create = [], Segment.create
    monkeypatch.setattr(Segment, "create", lambda size: made.append(size) or create(size))
    shards = restore_on_one_machine(in_a_row)
    assert len(made) == 1
    assert all(isinstance(each.obj, SharedPages) for each in shards)
    for rank, shard in enumerate(shards):
        shard[0] = rank
    assert shards == [bytes([rank]) + CONTENTS[-1][1:] for rank in range(3)]


@pytest.mark.parametrize("refused", ["create", "open"])
def test_a_shard_that_cannot_be_mapped_is_sent(monkeypatch, refused):
    monkeypatch.setattr(Segment, refused, refusing := mock.Mock(side_effect=PermissionError))
    assert restore_on_one_machine() == [CONTENTS[-1]] * 3 and refusing.called


async def fetch_from_afar(read, room, pacer=None):
    place = replace(places(PODS)[0], patience=0.1)
    context = Context(place, None, None, Tasks(), None, None, None, None)
    with (
        contextlib.closing(Relay(context)) as giver,
        contextlib.closing(Relay(context, room)) as taker,
    ):
        taker.start([Source(giver.listen(), far=True)], None, (), None)
        giver.start([None], read, (), pacer)
        return await taker.get(0)


@pytest.mark.parametrize("is_same", [True, False])
def test_a_shard_that_was_cut_short_goes_on_from_there_if_it_begins_alike(is_same):
    class Pacer:
        quantum, spent = 50_000, 0

        async def spend(self, size):
            self.spent += size
            if self is first and self.spent > 3_000_000:
                await asyncio.Future()

    async def read(_):
        return [content[:1000], content[1000:]]

    async def cut_short():
        fetching = asyncio.create_task(fetch_from_afar(read, room, first))
        while first.spent <= 3_000_000:
            await asyncio.sleep(0.05)
        await asyncio.sleep(0.05)
        fetching.cancel()

    room, first, second, content = Room(), Pacer(), Pacer(), CONTENTS[-1]
    asyncio.run(cut_short())
    content = content if is_same else content[:2000] + b"other" + content[2005:]
    assert bytes(asyncio.run(fetch_from_afar(read, room, second))) == content
    assert (second.spent < 4_000_000) == is_same


def test_a_source_whose_script_is_busy_is_not_out_of_reach(monkeypatch):
    async def read(_):
        await asyncio.sleep(1)
        return [b"late"]

    monkeypatch.setattr("cotune.worker.recovery.relay._SILENCE_S", 0.2)
    assert bytes(asyncio.run(fetch_from_afar(read, Room()))) == b"late"

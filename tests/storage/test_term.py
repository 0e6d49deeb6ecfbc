"""The ledger client against real etcd members."""

import asyncio
import contextlib
import functools
import itertools

import grpc
import msgspec
import pytest
from aetcd import rpc

from cotune.cluster.certificates import issue_for_hosts
from cotune.core.transactions import Outcome, Transaction
from cotune.storage.ledger import Ledger, LedgerUnavailable, members, seat, term
from cotune.storage.ledger.checksum import read_checked
from rigs.cluster import Rig

numbers = itertools.count()


def started(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("ledger"), "controller", scribes=False) as rig:
        asyncio.run(rig.start())
        yield rig


rig = pytest.fixture(started, scope="module", name="rig")
rig_to_break = pytest.fixture(started, name="rig_to_break")


@pytest.fixture(autouse=True)
def patient_leaders(monkeypatch):
    """So that a loaded machine deposes nobody."""
    monkeypatch.setattr(term, "STEP_DOWN_S", 60.0)


def run(rig, test, access=None):
    async def with_ledger():
        async with contextlib.AsyncExitStack() as stack:
            ledger = Ledger(access or rig.cluster.ledger)
            stack.push_async_callback(ledger.close)
            await test(ledger)

    asyncio.run(with_ledger())


def write(put, expect=None, delete=()):
    return Transaction(next(numbers), expect or {}, put, delete)


def test_transactions_apply_whole_and_in_order(rig):
    async def test(ledger):
        leader = await ledger.campaign(0)
        outcomes = await asyncio.gather(
            leader.commit(write({"a/1": b"x", "a/2": b"y", "ab": b""}, {"a/1": None})),
            leader.commit(write({"a/3": b"never"}, {"a/1": None})),
            leader.commit(write({"a/2": b"z"}, {"a/1": b"x", "ab": b""}, delete=("a/",))),
        )
        assert outcomes == [Outcome.SAVED, Outcome.CONFLICT, Outcome.SAVED]
        assert await ledger.read("a") == {"a/2": b"z", "ab": b""}
        assert await ledger.read() == leader.values

    run(rig, test)


def test_a_standby_that_objects_takes_the_seat_from_that_busy_term_and_no_later_one(rig):
    async def test(ledger):
        async def keep_writing():
            while await old.commit(write({"busy": b""})) == Outcome.SAVED:
                pass

        old = await ledger.campaign(0)
        seen, writing = old._seat, asyncio.create_task(keep_writing())
        new = await ledger.campaign(1, lambda held: held.token == seen.token)
        await writing
        assert await old.ended() == "another replica took over"
        late = seat.Seat(seat.LEDGER_FORMAT, 2, "late", 0)
        assert (await seat.move_seat(ledger._members, seen, late, {}, 0, True))[1] != late
        assert await new.commit(write({"busy": b"new"})) == Outcome.SAVED
        new.resign()

    run(rig, test)


def test_a_deposed_leader_writes_nothing(rig):
    async def test(ledger):
        old = await ledger.campaign(0)
        assert await old.commit(write({"fence": b"old"})) == Outcome.SAVED
        new = await ledger.campaign(0)
        assert await old.commit(write({"fence": b"late"})) in (Outcome.DEPOSED, Outcome.UNKNOWN)
        assert await old.ended() == "another replica took over"
        assert new.number > old.number
        assert new.values["fence"] == (await ledger.read())["fence"] == b"old"

    run(rig, test)


def test_a_write_that_is_sent_twice_is_applied_once(rig, monkeypatch):
    async def twice(*write):
        await seat.move_seat(*write)
        return await seat.move_seat(*write)

    async def test(ledger):
        leader = await ledger.campaign(0)
        assert await leader.commit(write({"once": b"1"}, {"once": None})) == Outcome.SAVED
        assert (await ledger._members.range(key=b"data/once")).kvs[0].version == 1

    monkeypatch.setattr(term, "move_seat", twice)
    run(rig, test)


def test_a_watch_sees_every_value_across_a_frozen_member(rig, monkeypatch):
    async def test(ledger):
        leader, watch = await ledger.campaign(0), ledger.watch("w/")
        await leader.commit(write({f"w/{number}": b"first" for number in range(5)}))
        assert len({await anext(watch) for _ in range(5)}) == 5
        rig[0].pause()
        try:
            values = [b"%d" % number for number in range(20)]
            await asyncio.gather(*(leader.commit(write({"w/0": value})) for value in values))
            assert [(await anext(watch))[1] for _ in values] == values
        finally:
            rig[0].resume()
            await watch.aclose()

    monkeypatch.setattr(members, "_PAGE_KEYS", 2)
    run(rig, test)


def watch_pages(ledger, before=None, after=lambda _: None):
    async def watched(read, request, **options):
        if request.range_end and before:
            await before()
        after(page := await read(request, **options))
        return page

    for member in ledger._members.all:
        member.kv.Range = functools.partial(watched, member.kv.Range)


async def compact(ledger):
    kv = ledger._members.preferred.kv
    written = await kv.Put(rpc.PutRequest(key=b"elsewhere"))
    with contextlib.suppress(grpc.RpcError):  # Another call has got further.
        await kv.Compact(rpc.CompactionRequest(revision=written.header.revision))


def test_a_load_that_always_outlasts_compaction_still_leads(rig, monkeypatch):
    async def test(ledger):
        async def compact_at_times():
            if next(pages) % 3 == 0:
                await compact(ledger)

        first, pages = await ledger.campaign(0), itertools.count(1)
        await first.commit(write({f"slow/{number}": b"x" for number in range(20)}))
        first.resign()
        monkeypatch.setattr(members, "_PAGE_KEYS", len(first.values) // 10)
        watch_pages(ledger, compact_at_times)
        async with asyncio.timeout(30):
            assert (await ledger.campaign(0)).values == first.values

    run(rig, test)


@pytest.mark.parametrize("checked", [False, True])
def test_a_read_that_compaction_cuts_short_mixes_no_two_revisions(rig, monkeypatch, checked):
    async def test(ledger):
        async def overwrite():
            await leader.commit(write(dict.fromkeys(keys, b"new")))
            await compact(ledger)

        async def after_the_first_page():
            if pages:
                overwriting[:] = overwriting or [asyncio.create_task(overwrite())]
                await asyncio.shield(overwriting[0])

        leader, keys, pages, overwriting = await ledger.campaign(0), ["0/a", "0/b", "0/c"], [], []
        await leader.commit(write(dict.fromkeys(keys, b"old")))
        monkeypatch.setattr(members, "_PAGE_KEYS", 2)
        watch_pages(ledger, after_the_first_page, lambda page: page.more and pages.append(page))
        async with asyncio.timeout(30):
            found = await (read_checked(ledger._members) if checked else ledger.read("0/"))
        assert [found[key] for key in keys] == [b"new"] * 3

    run(rig, test)


def test_pages_of_large_values_have_few_keys(rig):
    async def test(ledger):
        leader, sizes = await ledger.campaign(0), []
        for part in range(10):
            await leader.commit(write({f"large/{part}/{n}": bytes(5000) for n in range(300)}))
        watch_pages(ledger, after=lambda page: sizes.append(page.ByteSize()))
        assert len(await ledger.read("large/", timeout=60)) == 3000
        await leader.commit(write({}, delete=("large/",)))
        *others, first = sorted(sizes)
        assert first < 6e6 and max(others) < 2.2e6

    run(rig, test)


def test_another_clusters_certificate_is_refused(rig):
    async def test(ledger):
        with pytest.raises(LedgerUnavailable):
            await ledger.read(timeout=1)

    stranger = issue_for_hosts(bytes(range(1, 33)), "cotune cluster", [], [])
    _, certificate, key = map(str.encode, stranger)
    run(
        rig,
        test,
        msgspec.structs.replace(rig.cluster.ledger, certificate=certificate, private_key=key),
    )


def test_etcds_own_majority_does_not_save_a_write(rig_to_break, monkeypatch):
    """As when two replicas rejoin at once."""
    rig = rig_to_break

    async def test(ledger):
        connections = ledger._members.all
        ids = [(await member.status(60)).header.member_id for member in connections]
        while (await connections[0].status(60)).leader != ids[0]:
            for member in connections:
                with contextlib.suppress(rpc.RpcError):
                    await member.maintenance.MoveLeader(rpc.MoveLeaderRequest(targetID=ids[0]))
        leader = await ledger.campaign(0)
        for number in (2, 1):
            rig[number].family[0].suspend()  # Its supervisor, which would rejoin.
            await connections[0].cluster.MemberRemove(rpc.MemberRemoveRequest(ID=ids[number]))
        monkeypatch.setattr(term, "STEP_DOWN_S", 1.0)
        await connections[0].kv.Put(rpc.PutRequest(key=b"etcd-still-acknowledges"))
        outcome = leader.commit(write({"alone": b"1"}))
        await asyncio.wait([outcome], timeout=2)
        assert not outcome.done() or outcome.result() != Outcome.SAVED
        with pytest.raises(LedgerUnavailable):
            await ledger.read(timeout=1)

    run(rig, test)

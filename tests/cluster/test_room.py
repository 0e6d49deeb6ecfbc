"""The room by which older checkpoints give way is never less than full knowledge would give."""

import asyncio
from math import inf

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from cotune.cluster import status
from cotune.cluster.calls import Excuse, NodeReport, TellMembers, Unreachable
from cotune.cluster.metrics import NodeMetrics
from cotune.cluster.room import Room
from cotune.cluster.store.disk import Disk
from cotune.core.tickets import Address
from cotune.storage.checkpoints.nodes.directory import Member, State
from rigs.cluster import Rig
from tests.cluster.store.helping import in_process, synchronous, until

LAYOUTS = (0, 0, 0), (0, 0, 1), (0, 0, 1, 1), (0, 0, 0, 1, 1)


@pytest.fixture(scope="module")
def room(tmp_path_factory):
    """After these polls, each of which has every node's spare bytes, or None if it is silent."""
    made = {it: Rig(tmp_path_factory.mktemp("room"), "store", pods=it).cluster for it in LAYOUTS}

    def after(pods, *polls):
        async def gather(_, nodes, *__):
            said = (poll[node.number] if node.kind == "store" else None for node in nodes)
            silent = Unreachable("silent")
            return [
                silent if n is None else NodeReport(state="serving", spare_bytes=n) for n in said
            ]

        metrics = NodeMetrics(made[pods])
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(status, "gather_reports", gather)
            for poll in polls:  # noqa: B007
                asyncio.run(metrics.refresh())
        return metrics.spare_store_bytes()

    return after


@given(st.sampled_from(LAYOUTS), st.data())
def test_silence_never_lowers_it(room, pods, data):
    spare = [data.draw(st.integers(0, 1000)) for _ in pods]
    heard = [data.draw(st.sampled_from([each, None])) for each in spare]
    assert room(pods, heard) >= room(pods, spare) < inf


def test_two_full_nodes_of_three_leave_none_whatever_the_third_has(room):
    assert room((0, 0, 0), [0, 0, None]) == 0


def test_copies_that_stood_in_for_a_node_that_is_just_back_do_not_lower_it(room):
    polls = [90] * 4, [60, 60, 60, None], [60, 60, 60, 90]
    assert room((0, 0, 1, 1), *polls) >= room((0, 0, 1, 1), polls[0])
    assert room((0, 0, 1, 1), *polls, *[polls[-1]] * 10) == 90


def test_a_full_pod_leaves_none_if_each_checkpoint_needs_it(room):
    assert room((0, 0, 1, 1), [900, 900, 0, 0]) == 0
    assert room((0, 0, 1), [900, 900, 0]) == 600


def test_two_nodes_of_one_machine_are_not_apart():
    members = (Member(number, Address(host, number), 0) for number, host in enumerate("aab"))
    (room := Room()).note(dict(zip(members, [900, 900, 0], strict=True)))
    assert room.spare_bytes == 0


@synchronous
async def test_a_restart_between_two_polls_is_silence_and_an_override_is_not(tmp_path, monkeypatch):
    monkeypatch.setattr(Disk, "spare_bytes", 9 * 10**8)
    cluster = Rig(tmp_path, "store").cluster

    async def polled():
        await (metrics := NodeMetrics(cluster)).refresh()
        return metrics.spare_store_bytes()

    async with in_process(cluster, [0, 1]) as nodes:
        for _ in "ab":
            async with in_process(cluster, [2]):
                await until(lambda: 2 in nodes[0]._peers.in_touch)
                last = await polled()
            await until(lambda: nodes[0]._peers.absent)
        assert last == await polled() > 9 * 10**8
        await nodes[0].answer(Excuse((2,)))
        assert await polled() == 9 * 10**8


@synchronous
async def test_a_node_that_is_being_drained_offers_none(tmp_path, monkeypatch):
    monkeypatch.setattr(Disk, "spare_bytes", 9 * 10**8)
    async with in_process(cluster := Rig(tmp_path, "store", 4).cluster) as nodes:
        leaving = replace(cluster.store_members[3], state=State.DRAINING)
        await nodes[3].answer(TellMembers((leaving,)))
        await (metrics := NodeMetrics(cluster)).refresh()
    assert metrics.spare_store_bytes() == 9 * 10**8

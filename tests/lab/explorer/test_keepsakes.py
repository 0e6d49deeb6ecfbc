"""What only one rank holds outlives it, though that fills many messages or is slow to read."""

import asyncio
from itertools import pairwise
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from cotune.history.events import CheckpointAcknowledged, GenerationEntered, RoundApplied
from rigs.explorer.cluster import Relay, Store
from rigs.explorer.loop import CURRENT
from rigs.explorer.model import StreamingModel
from rigs.explorer.network import STORE, Channel
from rigs.explorer.schedule import Faults
from rigs.explorer.world import TICKET
from tests.lab.explorer.test_stories import calm, cut_off, entered, finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import kill_all, when

WORKERS, KEEPSAKE_BYTES, MESSAGE_BYTES = 24, 50_000, 400_000


def parts_in(shard):
    return msgspec.msgpack.decode(bytes(shard)[1:])["parts"]


class Splitting(StreamingModel):
    shards, own_step = 3, 0
    _renews = False

    async def own_part(self):
        return bytes([self.rank])

    async def adopt_start(self, offer):
        self._renews = True
        return await super().adopt_start(offer)

    def keepsake(self):
        renews, self._renews = self._renews, False
        return bytes([self.rank]) * KEEPSAKE_BYTES if renews else None

    def bundle(self, step, parts):
        return b"\2" + msgspec.msgpack.encode({"parts": [part[0] for part in parts.values()]})

    def bundle_all(self, parts):
        return self.bundle(0, parts)

    def wants_saved_part(self, is_of_same_step):
        return False

    def part_in(self, last_shard, rank):
        return b""

    carry_on = wants_saved_part

    async def restore(self, fetch, shards):
        owners = [rank for index in range(2, shards) for rank in parts_in(await fetch(index))]
        assert self.rank in owners or not fetch
        return await super().restore(fetch, 2)


@pytest.fixture
def world(monkeypatch):
    def send(channel, message, send=Channel.send):
        assert len(message or b"") <= MESSAGE_BYTES
        send(channel, message)

    monkeypatch.setattr(Channel, "send", send)
    monkeypatch.setattr("rigs.explorer.world.StreamingModel", Splitting)
    world = calm(steps=20, checkpoint_every=600)
    world.pods, world.elastic = [0] * WORKERS, False
    return world


class Remembering(Splitting):
    """Elastic, and with a part of its own that a replacement must read from the checkpoint."""

    found_own = False

    def keepsake(self):
        return None

    def wants_saved_part(self, is_of_same_step):
        return True

    def part_in(self, last_shard, rank):
        return self.bundle(0, {rank: [rank]}) if rank in parts_in(last_shard) else b""

    def carry_on(self, last_shard, earlier, ranks):
        owners = {*parts_in(last_shard), *(rank for rank in parts_in(earlier) if rank in ranks)}
        return self.bundle(0, {rank: [rank] for rank in owners})

    async def restore(self, fetch, shards):
        for index in range(self.shards, shards):
            self.found_own |= parts_in(await fetch(index)) == [self.rank]
        return await StreamingModel.restore(self, fetch, 2)


@pytest.fixture
def slow_reads(monkeypatch):
    """A job whose second pod is far from the store, and the processes that have read from that."""

    async def get(store, shard, get=Store.get):
        readers.append(CURRENT.get().node)
        await asyncio.sleep(12)
        return await get(store, shard)

    monkeypatch.setattr(Store, "get", get)
    monkeypatch.setattr("rigs.explorer.world.StreamingModel", Remembering)
    ticket, readers = replace(TICKET, store=replace(TICKET.store, pod=0)), []
    return calm(steps=150, ticket=ticket), readers


def test_a_replacement_gets_its_saved_part_from_the_lead_which_uploaded_it(slow_reads):
    world, readers = slow_reads
    world.at(6, world.kill, 3, 0.2)
    finish(world)
    assert world.ranks[3].model.found_own and not readers


def test_only_its_own_part_crosses_the_spine_for_a_replacement(slow_reads, monkeypatch):
    async def take(relay, source, shard, take=Relay._take):
        data = await take(relay, source, shard)
        crossed.extend(parts_in(data) if source.far and data[:1] == b"\2" else ())
        return data

    monkeypatch.setattr(Relay, "_take", take)
    (world, _), crossed = slow_reads, []
    world.at(6, world.kill, 3, 0.2)
    finish(world)
    assert crossed == [3]


def test_a_new_lead_reads_the_saved_parts_once_however_many_generations_that_takes(slow_reads):
    world, readers = slow_reads
    world.at(6, world.kill, 0, 3)
    world.at(12, world.kill, 3, 3)
    finish(world)
    assert all(world.ranks[rank].model.found_own for rank in (0, 3)) and len(readers) == 1


@pytest.mark.parametrize("rank", [0, 3])
def test_a_job_trains_on_while_its_replacement_waits_for_the_store(slow_reads, caplog, rank):
    world, _ = slow_reads
    world.steps = 400
    cut_off(world, STORE, 5.9, 40)
    world.at(6, world.kill, rank, 3)
    finish(world)
    ends = [each.at for each in world.of(RoundApplied) if each.at < 70]
    assert max(later - earlier for earlier, later in pairwise(ends)) < 3
    assert world.ranks[rank].model.found_own
    assert ("rank 0 waits to join" in caplog.text) == (rank == 0)


def test_a_job_that_cannot_do_without_that_replacement_says_what_it_waits_for(slow_reads, caplog):
    world, _ = slow_reads
    world.quorum = 1
    cut_off(world, STORE, 5.9, 40)
    world.at(6, world.kill, 0, 3)
    finish(world)
    assert world.ranks[0].model.found_own and "waiting for the store" in caplog.text


def test_replacements_do_not_wait_for_a_read_that_only_they_can_let_begin(slow_reads):
    world, _ = slow_reads
    world.pods = [1] * 5
    for rank, (at, back_after) in enumerate([(6, 1), (6, 10), (6, 11), (6, 12), (15, 4)]):
        world.at(at, world.kill, rank, back_after)
    finish(world)
    assert entered(world)[0] == 0 < entered(world)[1]


def test_no_checkpoint_leaves_out_the_saved_part_of_a_rank_that_is_away(slow_reads):
    world, _ = slow_reads
    world.at(6, world.kill, 3, 1000)
    assert world.run()
    last = world.cluster.entries[-1].checkpoint.shards[-1]
    assert sorted(parts_in(world.cluster.objects[last.key][1])) == [0, 1, 2, 3]


@pytest.mark.parametrize("missed_s", [0, 12])
def test_a_rank_that_was_cut_off_from_a_save_finds_its_own_part_in_its_stash(slow_reads, missed_s):
    world, _ = slow_reads
    world.checkpoint_every, world.quorum = 600, 0.75
    cut_off(world, 3, 5, 30 + missed_s)
    world.at(5 + missed_s, Faults(world).pre_empt_all)
    finish(world)
    assert world.ranks[3].model.found_own


@pytest.mark.parametrize(("cut_s", "upload_s"), [(7, 5), (4, 2)], ids=["stashed", "not yet"])
def test_so_it_does_if_it_came_back_in_time_to_hear_of_that_save(slow_reads, cut_s, upload_s):
    world, _ = slow_reads
    world.checkpoint_every, world.quorum, world.cluster.upload_s = 600, 0.75, upload_s
    cut_off(world, 3, 4, cut_s)
    world.at(5, Faults(world).pre_empt_all)
    finish(world)
    assert world.workers[3].ended_at < 20 and world.ranks[3].model.found_own


@pytest.mark.xfail(strict=True, reason="a start from a checkpoint drops every stash")
def test_so_it_does_after_a_relaunch_that_took_no_step(slow_reads):
    world, _ = slow_reads
    world.checkpoint_every, world.quorum = 600, 0.75
    cut_off(world, 3, 5, 30)
    world.at(5, Faults(world).pre_empt_all)

    def has_reopened():
        return any(each.rank == 3 and each.at > 6 for each in world.of(GenerationEntered))

    when(world, has_reopened, lambda: world.at(0.05, kill_all, world, 1))
    finish(world)
    assert world.ranks[3].model.found_own


def test_but_not_in_a_stash_of_a_path_that_the_job_has_left(slow_reads):
    world, _ = slow_reads
    world.checkpoint_every = 600
    cut_off(world, STORE, 2, 30)
    world.at(3, Faults(world).pre_empt_all)
    held = {}

    def go_on_elsewhere():
        held.update(world.disks[Path("3")])
        for disk in world.disks.values():
            disk.clear()

    def replace_beside_it():
        world.disks[Path("3")].update(held)
        world.kill(3, 0.2)

    world.at(20, go_on_elsewhere)
    world.at(45, replace_beside_it)
    world.run()
    assert held and world.ranks[3].returned and not world.ranks[3].model.found_own


def last_step_before(world, time):
    return max(each.stamp.step for each in world.of(RoundApplied) if each.at < time)


def test_it_is_saved_while_most_ranks_are_away(world):
    for rank in range(4, WORKERS):
        world.at(3, world.kill, rank, 30)
    world.at(4, Faults(world).pre_empt_all)
    finish(world)
    assert world.of(CheckpointAcknowledged)[0].step == last_step_before(world, 4)


@pytest.mark.parametrize("giver_is_lost", [False, True])
def test_it_goes_on_from_its_last_step_when_the_lead_and_all_heirs_are_lost(world, giver_is_lost):
    def send(channel, message, send=Channel.send):
        if giver_is_lost and b"Wanted" in (message or b"")[:10] and not lost:
            lost.append(world.workers[channel.other._process.node].rank)
            world.kill(lost[0], 1)
        send(channel, message)

    for rank in range(WORKERS - 4):
        world.at(3, world.kill, rank, 0.5)
    with pytest.MonkeyPatch.context() as patch:
        lost = []
        patch.setattr(Channel, "send", send)
        finish(world)
    assert entered(world)[1] == last_step_before(world, 3.1) and len(lost) == giver_is_lost

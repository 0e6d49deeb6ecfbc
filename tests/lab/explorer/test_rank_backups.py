"""What only one rank holds outlives it, though that fills many messages."""

import msgspec
import pytest

from cotune.history.events import CheckpointAcknowledged, RoundApplied
from rigs.explorer.model import StreamingModel
from rigs.explorer.network import Channel
from rigs.explorer.schedule import Faults
from tests.lab.explorer.test_stories import calm, entered, finish, no_trials  # noqa: F401

WORKERS, BACKUP_BYTES, MESSAGE_BYTES = 24, 50_000, 400_000


def parts_in(shard):
    return msgspec.msgpack.decode(bytes(shard)[1:])["parts"]


class Splitting(StreamingModel):
    shards, part_step, own_step = 3, 0, 0
    _renews = False

    async def own_part(self):
        return bytes([self.rank])

    async def adopt_start(self, offer):
        self._renews = True
        return await super().adopt_start(offer)

    def backup(self):
        renews, self._renews = self._renews, False
        return bytes([self.rank]) * BACKUP_BYTES if renews else None

    def bundle(self, step, parts):
        return b"\2" + msgspec.msgpack.encode({"parts": [part[0] for part in parts.values()]})

    def bundle_all(self, part_step, parts):
        return self.bundle(0, parts)

    def part_in(self, last_shard, rank):
        return b""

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

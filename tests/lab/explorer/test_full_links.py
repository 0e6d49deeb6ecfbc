"""A full link stalls single connections. That may cost time, but no worker."""

import pytest

from cotune.history.results.regroups import regroups
from cotune.worker.core.reach import Reach
from cotune.worker.membership.liveness import Liveness
from rigs.explorer.exchange import Link
from rigs.explorer.network import Channel
from rigs.explorer.schedule import judge
from tests.lab.explorer.test_losses import streaming
from tests.lab.explorer.test_stories import calm, cut_off, finish, no_trials  # noqa: F401


def stalled(monkeypatch, streams, steps=10):
    """In a step of a minute, the exchange's links break once and all channels stall for 30 s."""
    world = streaming(monkeypatch, steps=steps) if streams else calm(steps)
    deliver = Channel._deliver
    world.long_steps[0, 5] = 120

    def deliver_later(channel):
        if 5 < world.loop.time() < 35 and channel._process is not channel.other._process:
            return channel.other._process.after(0.1, deliver_later, channel)
        deliver(channel)

    monkeypatch.setattr(Channel, "_deliver", deliver_later)
    world.at(6, lambda: [it.reset() for it in world.network.connections if type(it) is Link])
    return world


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("heard", ["through the exchange", "at its door", None])
def test_a_worker_that_is_heard_in_another_way_is_not_dropped(monkeypatch, streams, heard):
    if heard != "through the exchange":
        monkeypatch.setattr(Reach, "hears", lambda *_: False)
    if heard != "at its door":
        monkeypatch.setattr(Liveness, "is_shown", False)
    world = stalled(monkeypatch, streams)
    assert world.run(deadline=2000) and judge(world) == []
    assert (not regroups(world.events)) == bool(heard)


def test_one_that_answers_only_at_its_door_is_dropped_in_the_end(monkeypatch):
    monkeypatch.setattr(Reach, "hears", lambda *_: False)
    monkeypatch.setattr("cotune.worker.membership.liveness.LONGEST_STALL_S", 10)
    world = stalled(monkeypatch, streams=False)
    assert world.run(deadline=2000) and judge(world) == []
    assert regroups(world.events)


@pytest.mark.parametrize("rank", range(4))
def test_one_that_then_falls_silent_is_dropped_as_soon_as_ever(monkeypatch, caplog, rank):
    world = stalled(monkeypatch, streams=False, steps=60)
    cut_off(world, rank, 40, 7)
    world.at(39.9, lambda: seen.append(caplog.text))
    world.at(46, lambda: seen.append(caplog.text))
    seen, sign = [], f"lost touch with rank {rank}" if rank else "takes the lead"
    finish(world)
    assert [sign in text for text in seen] == [False, True]


def test_a_flood_that_breaks_every_link_and_delays_each_answer_costs_no_worker():
    world = calm(steps=100)

    def across(*ends):
        return not ({0, 1}.isdisjoint(ends) or {2, 3}.isdisjoint(ends))

    # What has been held up gets through every 3 s, as behind a queue of that length.
    for began in range(5, 35, 3):
        world.at(began, world.network.cut, across)
        world.at(
            began, lambda: [it.reset() for it in world.network.connections if type(it) is Link]
        )
        world.at(began + 2.99, world.network.heal, across)
    finish(world)
    assert not regroups(world.events)

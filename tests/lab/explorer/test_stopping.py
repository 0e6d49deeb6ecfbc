"""All ranks stop at one step, and a launch gives up its steps only once they are saved."""

import pytest

from cotune.worker.core.send_rate import TRICKLE
from cotune.worker.membership.shutdown import HANDOVER_S
from rigs.explorer.exchange import Exchange
from rigs.explorer.schedule import Faults
from tests.lab.explorer.test_rank_state import assert_each_step_once, stateful
from tests.lab.explorer.test_stories import entered, finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import given_up, pause, unsaved, when

TWO_TRIPS = 24_000_000


def two_far_ranks(monkeypatch, kind, seed=0):
    world = stateful(monkeypatch if kind == "streamed" else None, steps=24, seed=seed)
    world.pods, world.network.latency = [0, 1], 0.06
    world.values = TWO_TRIPS if kind == "two trips" else 8
    return world


@pytest.mark.parametrize("kind", ["one trip", "two trips", "streamed"])
def test_a_signal_splits_no_ranks_whenever_a_slow_one_ends_its_step(monkeypatch, kind):
    for twentieth in range(50, 72):
        world = two_far_ranks(monkeypatch, kind)

        def linger_and_signal(world=world, seconds=twentieth / 20):
            world.ranks[1].model.hangs_until = world.loop.time() + 2 + seconds
            world.at(2, world.ranks[0].pre_empt)

        world.at(4, linger_and_signal)
        assert_each_step_once(world)


@pytest.mark.parametrize("kind", ["one trip", "two trips", "streamed"])
@pytest.mark.parametrize("seconds", [1.5, 4.5])
def test_nor_if_one_is_paused_around_it(monkeypatch, kind, seconds):
    for seed in range(12):
        world = two_far_ranks(monkeypatch, kind, seed)

        def pause_and_signal(world=world, rank=seed % 2):
            pause(world, world.ranks[rank], seconds)
            world.at(0.7, world.ranks[1 - rank].pre_empt)

        world.at(4 + seed / 20, pause_and_signal)
        assert_each_step_once(world)


def evaluating(monkeypatch=None):
    world = unsaved(monkeypatch, steps=40)
    world.at(4, world.evaluations.update, dict.fromkeys(range(4), HANDOVER_S + 60))
    world.at(8, Faults(world).fire, "relaunch")
    return world


@pytest.mark.parametrize("streams", [False, True])
def test_a_second_launch_waits_for_a_long_evaluation(monkeypatch, streams):
    world = evaluating(monkeypatch if streams else None)
    finish(world)
    assert not given_up(world) and entered(world)[-1] > 5


def test_one_that_is_withdrawn_meanwhile_leaves_the_first_to_train_on():
    world = evaluating()
    world.at(12, lambda: [worker.process.kill() for worker in world.workers[4:]])
    assert world.run()
    assert all(worker.returned for worker in world.workers[:4]) and not given_up(world)


def test_a_launch_that_stands_by_leaves_its_script_only_a_trickle(monkeypatch):
    world, ceilings, then = unsaved(steps=40), {}, []

    def obey(exchange, grant, obey=Exchange.obey):
        ceilings[exchange] = grant.ceiling
        obey(exchange, grant)

    monkeypatch.setattr(Exchange, "obey", obey)
    world.at(3, Faults(world).fire, "relaunch")
    when(
        world,
        lambda: any(worker.model.has_stepped for worker in world.workers[4:]),
        lambda: then.extend(ceilings.values()),
    )
    finish(world)
    assert [ceiling > TRICKLE for ceiling in then] == [False] * 8 + [True] * 4

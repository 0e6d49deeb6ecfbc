"""How soon gateways that cannot finish their round leave the grant to others."""

from math import inf

import pytest

from cotune.core.configuration import Grant
from cotune.worker.rounds import Rounds
from rigs.explorer.cluster import Restless
from rigs.explorer.world import World

FAULT_AT = 3.0


def first_times(monkeypatch, world):
    """By rank, after the fault: when it noticed trouble, and when it fell to 4 kB/s."""
    noticed, slowed = {}, {}
    worry, pace = Rounds.worry, Rounds._pace

    def worrying(rounds):
        if rounds.clock() >= FAULT_AT:
            noticed.setdefault(rounds._placement.rank, rounds.clock())
        worry(rounds)

    def pacing(rounds, grant):
        obey = rounds.exchange.obey

        def obeying(given):
            if rounds.clock() >= FAULT_AT and given.ceiling <= 4000:
                slowed.setdefault(rounds._placement.rank, rounds.clock())
            obey(given)

        with monkeypatch.context() as patch:
            patch.setattr(rounds.exchange, "obey", obeying)
            pace(rounds, grant)

    monkeypatch.setattr(Restless, "grant", lambda _: Grant(1e6, 1e5))
    monkeypatch.setattr(Rounds, "worry", worrying)
    monkeypatch.setattr(Rounds, "_pace", pacing)
    world.network.latency, world.network.straggle = 0.002, 0
    assert world.run()
    return noticed, slowed


@pytest.mark.parametrize("behind", [{0, 1}, {1, 2}, {2}])
def test_gateways_that_are_left_behind_slow_down_about_two_seconds_after_they_notice(
    monkeypatch, behind
):
    world = World(0, [0, 1, 2, 0, 0, 1, 2], 60)

    def blocks(*ends):
        return len(behind & {*ends}) == 1

    world.at(FAULT_AT, world.network.cut, blocks)
    world.at(20, world.network.heal, blocks)
    noticed, slowed = first_times(monkeypatch, world)
    assert all(slowed.get(rank, inf) - noticed[rank] <= 2.5 for rank in behind)


def test_gateways_that_lose_their_connection_to_the_lead_slow_down_at_once(monkeypatch):
    world = World(0, [0, 1, 2], 60)
    world.at(FAULT_AT, world.kill, 0, 5)
    _, slowed = first_times(monkeypatch, world)
    assert all(slowed.get(rank, inf) - FAULT_AT < 0.1 for rank in (1, 2))

"""When a slow transfer gets a rival, and which of the two goes on."""

import asyncio
import contextlib
import time
from functools import partial

import pytest

from cotune.storage.checkpoints import hedging
from cotune.storage.checkpoints.failures import Failure

SIZE = 1000


class Grant:
    async def spend(self, _):
        await asyncio.sleep(0.1)


@pytest.fixture
def contest(monkeypatch):
    """Nodes move so much each second; None hangs. Gives the winner, the time and the trials."""

    def contest(first, other, is_paced=False, fails_at=None):
        async def transfer(name, rate, progress):
            await asyncio.sleep(0 if rate is not None else 10**6)
            progress.heard_at = time.monotonic
            while progress.moved < SIZE:
                await (progress.pay(Grant(), 1) if is_paced else asyncio.sleep(0.1))
                progress.moved += rate / 10
                if name == "other" and fails_at and progress.moved > fails_at:
                    raise Failure("it is full")
            return name

        def offer(slow):
            trials.append(slow)
            if fails_at and len(trials) > 2 and slow:
                return None
            return partial(transfer, *(("other", other) if slow else ("first", first)))

        def skip_ahead(seconds):
            clock[0] += seconds
            return []

        trials, clock = [], [0.0]
        with contextlib.closing(asyncio.new_event_loop()) as loop, monkeypatch.context() as patch:
            patch.setattr(time, "monotonic", lambda: clock[0])
            patch.setattr(loop._selector, "select", lambda s: skip_ahead(s + 1e-6))
            winner = loop.run_until_complete(hedging.quickest(offer, SIZE))
            assert not asyncio.all_tasks(loop)
        return winner, round(clock[0]), len(trials) - 1

    return contest


def test_a_node_that_hangs_costs_a_second_and_one_that_crawls_two(contest):
    assert contest(None, 100)[:2] == ("other", 11)
    assert contest(1, 100)[:2] == ("other", 12)


def test_where_every_node_is_slow_the_first_goes_on_and_trials_grow_rare(contest):
    winner, seconds, trials = contest(1, 1)
    assert (winner, seconds) == ("first", 1000) and trials < 10


def test_a_transfer_that_waits_for_its_grant_is_not_sent_twice(contest):
    assert contest(10, 1000, is_paced=True) == ("first", 100, 0)


def test_a_rival_that_fails_leaves_the_slow_node_to_do_it(contest):
    assert contest(10, 100, fails_at=500)[0] == "first"

"""When a generation starts, and when it ends."""

import math

import pytest

from cotune.core.configuration import Setting
from cotune.core.measurements import Measurement, Signals
from cotune.worker.core.round_health import NON_FINITE_LIMIT, REPEAT_LIMIT, SKIP_LIMIT, Health
from cotune.worker.core.round_messages import Hello, Present, Ration, RollCall
from cotune.worker.core.round_roster import Roster

GOOD = Setting(32, 1)


def hello(rank, process):
    return Hello(rank, process, workers=2, fingerprint=0, call=1)


def answer(roster, rank, call=None):
    roster.answer(rank, Present(call or roster.call, 0, None, 0))


@pytest.fixture
def roster():
    """Ranks 0 and 1 run a generation, as processes 10 and 11."""
    roster = Roster(0, workers=2, least=2, fingerprint=0, first_call=1)
    for rank in (0, 1):
        assert not roster.gathered(0)
        roster.hello(hello(rank, 10 + rank))
        answer(roster, rank)
    roster.start({0: "start 0", 1: "start 1"})
    return roster


def test_a_worker_that_reconnects_ends_nothing(roster):
    roster.disconnected(0, 1)
    assert roster.hello(hello(1, 11)) == [(1, Ration(1.0)), (1, "start 1")]
    assert roster.running


def test_the_next_generation_waits_until_every_rank_has_left_the_last(roster):
    call = RollCall(2, "rank 1 was restarted")
    assert roster.hello(hello(1, 21)) == [(0, call), (1, call)]
    answer(roster, 1)
    answer(roster, 0, call=1)
    assert not roster.gathered(0)
    answer(roster, 0)
    assert roster.gathered(0)
    assert roster.cause == "lost-worker"


def test_a_replaced_process_is_refused_only_once_its_successor_has_answered(roster):
    roster.hello(hello(1, 1))  # Delayed, from a process that died long ago.
    assert roster.refusal(hello(1, 11)) is None
    roster.hello(hello(1, 11))
    answer(roster, 1)
    assert roster.refusal(hello(1, 11)) is None
    assert "taken over" in roster.refusal(hello(1, 1)).why


def steps_to_diverge(health, steps):
    """Each step is its loss, whether it was skipped, and its setting."""
    for number, (loss, skipped, setting) in enumerate(steps, 1):
        signals = Signals(loss)
        if health.diverged(Measurement("", 1, number, 1, setting, 1, 1, 0, (), signals, skipped)):
            return number
    return None


@pytest.mark.parametrize(
    ("steps", "ends_at"),
    [
        ([(math.nan, False)], NON_FINITE_LIMIT),
        ([(None, True)], NON_FINITE_LIMIT),
        ([(1.0, True)], SKIP_LIMIT),
        ([(None, False)], None),
        ([(None, True), (math.inf, True), (1.0, False)], None),
    ],
)
def test_only_a_run_of_bad_steps_ends_a_generation(steps, ends_at):
    assert (
        steps_to_diverge(Health(GOOD.accumulation), [(*step, GOOD) for step in steps] * 50)
        == ends_at
    )


def test_a_job_is_given_up_only_if_one_setting_keeps_diverging_from_one_checkpoint():
    health = Health(GOOD.accumulation)

    def try_from(step, bits):
        health.begin(step)
        # The tuner has fled to a good setting by the time the generation ends.
        steps = [(1.0, False, GOOD), (math.nan, False, Setting(bits, 1))]
        assert steps_to_diverge(health, steps + [(math.nan, False, GOOD)] * 9)
        return health.hopeless

    assert not any(try_from(0, bits) for bits in range(1, 9))
    assert not any(try_from(step, 1) for step in range(1, 9))
    assert [try_from(9, 1) for _ in range(REPEAT_LIMIT)][-2:] == [False, True]

"""Each schedule that a campaign has failed, as its list of faults. `explore.py --keep` adds one."""

import re
from pathlib import Path

import pytest

from rigs.explorer.recorded import read_schedules
from rigs.explorer.schedule import explore, replay
from tests.lab.explorer.test_open_bugs import fails
from tests.lab.explorer.test_schedules import PINNED_LATER

SCHEDULES = read_schedules(Path(__file__).with_name("schedules.jsonl"))
# Another message gives other delays, which could hide a race. So each runs with several sets, and
# one that is known to fail with many, until it does.
SETS, SETS_IF_OPEN = 3, 40


def seeds(text):
    return [*map(int, text.split())]


# By the one breach that each may have, those that still fail.
OPEN = {
    "not saved$": seeds("8109091"),
    "stood still|only stashed": seeds("6960043"),
    "began behind rank": seeds("7301741"),
    "but only stashed": seeds(
        """6014081 6020009 6104014 6910073 6913036 6928009 6929048 6932051 6941043
        6942070 6947011 6954325 6955040 6956293 6956369 6959038 6960053 6960347 7300193 7300538
        7301135 7301291 4600595 20"""
    ),
    "did steps|began behind": seeds("6955021"),
    "job's end|did not end": seeds("6931036 6931045 6954144 7301276"),
}
KNOWN = {seed: breach for breach, its in OPEN.items() for seed in its}


def breaches_of(schedule):
    for delays in range(SETS_IF_OPEN if schedule.seed in KNOWN else SETS):
        if breaches := replay(schedule, PINNED_LATER, delays).breaches:
            return breaches
    return []


def case(schedule):
    marks = [fails(KNOWN[schedule.seed])] if schedule.seed in KNOWN else []
    return pytest.param(schedule, id=str(schedule.seed), marks=marks)


@pytest.mark.parametrize("schedule", [*map(case, SCHEDULES)])
def test_a_recorded_schedule_breaks_no_promise(schedule):
    breaches, known = breaches_of(schedule), KNOWN.get(schedule.seed)
    assert [it for it in breaches if not (known and re.search(known, it))] == []
    if breaches:
        pytest.fail(breaches[0])


def test_other_delays_move_a_seeds_faults_but_not_recorded_ones():
    kinds = "kill", "pause", "isolate"
    first = explore(3, kinds)
    assert explore(3, kinds, delays=1).faults != first.faults
    assert explore(3, kinds, recorded=first.faults, delays=1).faults == first.faults
    assert explore(3, kinds, recorded=first.faults) == first

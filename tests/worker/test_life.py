import pytest

from cotune.worker.core.life import (
    Course,
    Custody,
    Exit,
    IllegalTransition,
    Launch,
    Signal,
    Standing,
)
from cotune.worker.core.round_messages import Finished, Stop


def reachable(table, state):
    found = [state]
    for each in found:
        found += {*table[each].values()} - {*found}
    return {*found}


@pytest.mark.parametrize("kind", [Standing, Signal, Exit, Custody, Course, Launch])
def test_every_state_can_be_reached(kind):
    machine = kind()
    assert reachable(machine.table, machine.state) == machine.table.keys()


@pytest.mark.parametrize(
    ("kind", "end"),
    [(Exit, "unsound"), (Course, "gathering"), (Custody, "closed")],
)
def test_no_state_is_a_trap(kind, end):
    table = kind().table
    assert all(end in reachable(table, state) for state in table)


def test_an_event_out_of_turn_is_rejected_by_name_and_changes_nothing():
    launch = Launch()
    launch.end(Finished())
    with pytest.raises(IllegalTransition, match="Launch has no event 'fail' in state 'finished'"):
        launch.save(1.0, then=Stop("too late"))
    assert (launch.state, launch.parting) == ("finished", None)


def test_a_launch_that_fails_as_it_saves_gets_no_more_time():
    launch = Launch()
    launch.save(1.0)
    launch.save(5.0, then=Stop("an error"))
    assert (launch.state, launch.must_save_since) == ("failing", 1.0)

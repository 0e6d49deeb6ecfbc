"""An extra worker books its pod's link only while it takes part."""

from types import SimpleNamespace

import pytest

from cotune.worker.core.handover import Inventory
from cotune.worker.core.rendezvous import Rendezvous
from cotune.worker.core.round_messages import Hello, Present
from cotune.worker.core.round_roster import Roster
from rigs.toy import toy_spec

PORTS = SimpleNamespace(machine=None)


@pytest.mark.parametrize(("extras", "sizes"), [(1, {0: 2, 1: 1}), (0, {0: 1, 1: 1, 2: 1})])
def test_only_a_regular_worker_keeps_its_pod_in_the_job_while_it_is_away(extras, sizes):
    answers = {rank: Present(1, rank, PORTS, 1) for rank in (0, 1)}
    held = Inventory(answers, 3, 1, False, False, (), False, 0)
    group = Rendezvous(0, answers, held, (0, 1, 2), toy_spec(), 1, False, True, True, extras)
    assert group.spec.pod_sizes == sizes


def test_a_worker_whose_link_has_no_room_neither_ends_a_generation_nor_holds_up_the_next():
    roster = Roster(0.0, 2, 1, 0, 1, extras=1)
    roster.hello(Hello(0, 1, 2, 0, pod=0))
    roster.answer(0, Present(roster.call, 0, PORTS, 0))
    roster.start({0: None})
    roster.hello(Hello(1, 2, 2, 0, pod=1))
    roster.unbooked_pods = frozenset([1])
    assert not roster.joiners
    roster.end_generation("diverged", "a test")
    for rank in (0, 1):
        roster.answer(rank, Present(roster.call, rank, PORTS, 1 - rank))
    assert roster.gathered(9.0).keys() == {0}
    roster.unbooked_pods = frozenset()
    assert roster.gathered(9.0).keys() == {0, 1}

"""Who gives the state, where pods have each their own."""

import pytest

from cotune.worker.core.handover import Inventory
from cotune.worker.core.round_messages import Held, Present


def inventory_of(*revised):
    """Pod 1 has all ranks but 0. Each has settled in that generation, or is new."""
    held = (None if it is None else Held((1, 9), True, revised=it, pods=(0, 1)) for it in revised)
    answers = {rank: Present(1, min(rank, 1), None, 1, live=it) for rank, it in enumerate(held)}
    return Inventory(answers, len(answers), 1, False, False)


@pytest.mark.parametrize("revised", [(0, 0), (1, 1)])
def test_pods_that_have_settled_alike_each_keep_their_whole_state(revised):
    assert inventory_of(*revised).holders((1, 9), stay_apart=True) == [{0, 1}]


def keeps_its_own(*revised):
    """Of pod 1."""
    inventory = inventory_of(*revised)
    (givers,) = inventory.holders((1, 9), stay_apart=True)
    return bool(givers - {0}) or inventory.carried((1, 9), True, 2, pod=1).keeps_optimizer


@pytest.mark.parametrize("revised", [(0, 0), (1, 1), (1, 0), (1, 0, 0), (1, 1, None)])
def test_each_pod_keeps_its_own_optimizer_whether_or_not_it_has_settled(revised):
    assert keeps_its_own(*revised)


@pytest.mark.parametrize("revised", [(0,), (1,), (0, None), (1, None), (1, 0, None)])
def test_the_job_goes_back_where_a_pod_cannot_keep_its_own(revised):
    inventory = inventory_of(*revised)
    assert (inventory.live, inventory.lost) == (None, "pod-state")

"""Who gives the state, where pods have each their own."""

import pytest

from cotune.worker.core.handover import Inventory
from cotune.worker.core.round_messages import Held, Present


def givers(*revised):
    """Each rank is a pod, and holds step 9. `revised` is the generation in which it settled."""
    held = (Held((1, 9), apart=True, revised=each) for each in revised)
    answers = {rank: Present(1, rank, None, 1, live=its) for rank, its in enumerate(held)}
    return Inventory(answers, len(answers), 1, False, False).holders((1, 9), stay_apart=True)


LOST = pytest.mark.xfail(strict=True, reason="a settling's pieces are not kept for the next crew")


@pytest.mark.parametrize("revised", [(0, 0), (1, 1), pytest.param((1, 0), marks=LOST)])
def test_each_pod_keeps_its_own_state_whether_or_not_it_has_settled(revised):
    assert givers(*revised) == [{0, 1}]

"""What a replacement needs to go on with a rank's data outlives the loss of any machine."""

import pytest

from cotune.collective.core.plan import Plan
from cotune.worker.core.own_parts import OwnParts
from cotune.worker.core.round_messages import OwnPart


def spread(pods, keepsake):
    """By rank, whose parts it was given."""
    plan, ranks = Plan(pods, 32, tuple(range(len(pods)))), range(len(pods))
    parts = [OwnParts(r, plan.vote_parent(r), plan.vote_children(r)) for r in ranks]
    given = [[] for _ in ranks]
    mail = [(r, r, OwnPart(1, 1, r, b"", keepsake)) for r in ranks]
    for sender, rank, part in mail:
        given[rank].append(part.rank)
        mail += [(rank, to, part) for send in parts[rank].add(part, sender) for to in send.peers]
    return [sorted(each) for each in given]


@pytest.mark.parametrize("pods", [(0, 0, 1, 1), (0,) * 16, (0, 1, 2) * 4])
def test_every_worker_is_given_every_keepsake_once(pods):
    assert spread(pods, keepsake=True) == [list(range(len(pods)))] * len(pods)


def test_the_parts_of_a_snapshot_only_climb_to_the_lead():
    assert spread((0, 0, 1, 1), keepsake=False) == [[0, 1, 2, 3], [1], [2, 3], [3]]

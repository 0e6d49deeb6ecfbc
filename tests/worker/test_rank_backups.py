"""What a replacement needs to go on with a rank's data outlives the loss of any machine."""

import pytest

from cotune.collective.core.plan import Plan
from cotune.worker.core.own_parts import OwnParts, batch_of
from cotune.worker.core.round_messages import OwnPart


def spread(pods, backup):
    """By rank, whose parts it was given."""
    plan, ranks = Plan(pods, 32, tuple(range(len(pods)))), range(len(pods))
    parts = [OwnParts(r, plan.vote_parent(r), plan.vote_children(r)) for r in ranks]
    given = [[] for _ in ranks]
    mail = [(r, r, OwnPart(1, 1, r, b"", backup)) for r in ranks]
    for sender, rank, part in mail:
        given[rank].append(part.rank)
        mail += [(rank, to, part) for send in parts[rank].add(part, sender) for to in send.peers]
    return [sorted(each) for each in given]


@pytest.mark.parametrize("pods", [(0, 0, 1, 1), (0,) * 16, (0, 1, 2) * 4])
def test_every_worker_is_given_every_backup_once(pods):
    assert spread(pods, backup=True) == [list(range(len(pods)))] * len(pods)


def test_the_parts_of_a_snapshot_only_climb_to_the_lead():
    assert spread((0, 0, 1, 1), backup=False) == [[0, 1, 2, 3], [1], [2, 3], [3]]


def held(workers, size=0, generation=1):
    return {rank: OwnPart(generation, 1, rank, bytes(size), True) for rank in range(workers)}


@pytest.mark.parametrize(("size", "count"), [(12_000, 25), (100_000, 3), (1_000_000, 1)])
def test_a_batch_is_small_but_never_empty(size, count):
    assert len(batch_of(held(32, size), range(32))) == count


def test_a_batch_has_only_what_is_wanted():
    backups = held(8) | held(2, generation=2)
    assert [part.rank for part in batch_of(backups, (2, None, 3, 9))] == [2, 3]
    assert [part.rank for part in batch_of(backups, (1, 2), since=2)] == [1]

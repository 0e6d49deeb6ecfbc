import random
from itertools import combinations

import pytest

from cotune.worker.core.survey import largest_group


def as_cuts(pairs):
    ranks = {rank for pair in pairs for rank in pair}
    return {rank: frozenset(a + b - rank for a, b in pairs if rank in (a, b)) for rank in ranks}


@pytest.mark.parametrize("seed", range(100))
def test_no_group_without_a_cut_is_heavier(seed):
    draw = random.Random(seed)
    weights = {rank: draw.randint(1, 8) for rank in range(10)}
    pairs = draw.sample([*combinations(weights, 2)], draw.randint(0, 40))
    groups = [{*group} for size in range(11) for group in combinations(weights, size)]
    whole = [group for group in groups if not any(map(group.issuperset, pairs))]
    found = largest_group(weights, as_cuts(pairs))
    assert found in whole
    assert sum(map(weights.get, found)) == max(sum(map(weights.get, group)) for group in whole)


def test_among_many_machines_only_those_at_fault_are_left_out():
    draw = random.Random(0)
    pairs = [(bad, other) for bad in range(5) for other in draw.sample(range(5, 512), 200)]
    assert largest_group(dict.fromkeys(range(512), 1), as_cuts(pairs)) == {*range(5, 512)}

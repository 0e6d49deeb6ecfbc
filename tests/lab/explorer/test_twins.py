"""Twinned steps, which are judged as summed ones are, with no allowance."""

from collections import Counter

import pytest

from rigs.explorer import broken
from rigs.explorer.schedule import explore


def test_no_schedule_breaks_a_promise_or_hangs():
    outcomes = [explore(seed, twins=True) for seed in (*range(12), 18)]
    outcomes += [explore(seed, twins=True, has_rank_state=True) for seed in range(4)]
    assert [it[:2] for it in outcomes if it.breaches] == []
    seen = sum((outcome.seen for outcome in outcomes), Counter())
    assert seen["attempts: with another pod's sum"] and seen["generations: twinning ended"]


@pytest.mark.parametrize(("build", "kind", "faults"), broken.TWINNED_BUILDS)
def test_a_broken_build_is_caught(build, kind, faults):
    def breaches(seed):
        return explore(seed, faults, workers=4, deadline=150, twins=True).breaches

    with build():
        seed = next(n for n in range(200) if any(it.startswith(kind) for it in breaches(n)))
    assert breaches(seed) == []

"""A rank whose gradient stays far beyond its peers' and the past is named, and no sound one is."""

import msgspec
import numpy as np
import pytest

from cotune.worker.core.outliers import STRIKE_LIMIT, Baseline, OutlierCheck

WORKERS = pytest.mark.parametrize("workers", [2, 3, 256])


class Participants:
    def __init__(self, workers, baseline=None):
        saved = msgspec.to_builtins(baseline or Baseline())
        self.ranks = [(OutlierCheck(n), msgspec.convert(saved, Baseline)) for n in range(workers)]
        self.baseline, self._random = self.ranks[0][1], np.random.default_rng(workers)

    def run(self, steps, scales=None, everyone=1.0, counts=None):
        """Whether each step was suspect. By rank, `scales` multiply the gradient."""
        return [self._step(scales or {}, everyone, counts or {}) for _ in range(steps)]

    def _step(self, scales, everyone, counts):
        measures, total = [], 0
        for rank, (check, baseline) in enumerate(self.ranks):
            total += (count := counts.get(rank, 8))
            scale = everyone * scales.get(rank, 1) * self._random.lognormal(sigma=0.3)
            measures.append(check.measure(baseline, scale * (count**0.5 + count / 4), count))
        sums = np.array(measures, np.float32).sum(axis=0).tolist()
        for check, baseline in self.ranks:
            check.judge(baseline, sums, total)
            assert baseline == self.baseline
        return self.baseline.is_suspect(finished=False)

    def named(self, finished=False):
        return [n for n, (check, its) in enumerate(self.ranks) if check.verdict(its, finished)]


def trained(workers):
    participants = Participants(workers)
    assert not any(participants.run(20))
    return participants


@WORKERS
@pytest.mark.parametrize("scale", [300, 1e4, 1e15])
def test_a_bad_rank_is_suspect_at_once_and_then_named(workers, scale):
    assert all((participants := trained(workers)).run(STRIKE_LIMIT - 1, {1: scale}))
    assert participants.named() == []
    assert all(participants.run(1, {1: scale}))
    assert participants.named() == [1]


@pytest.mark.parametrize("workers", [16, 256])
def test_all_ranks_of_a_bad_machine_are_named(workers):
    assert all(
        (participants := trained(workers)).run(STRIKE_LIMIT, dict.fromkeys(range(8, 16), 1e4))
    )
    assert participants.named() == list(range(8, 16))


@WORKERS
def test_a_relaunch_finds_it_again(workers):
    assert all(
        (participants := Participants(workers, trained(workers).baseline)).run(
            STRIKE_LIMIT, {0: 1e4}
        )
    )
    assert participants.named() == [0]


@WORKERS
def test_it_is_not_cleared_by_the_harm_that_it_does_to_its_peers(workers):
    (participants := trained(workers)).run(1, {1: 1e4})
    assert all(participants.run(STRIKE_LIMIT + 2, {1: 10}, everyone=1e3))
    assert participants.named() == [1]


@WORKERS
def test_nor_by_a_sound_step_now_and_then_or_by_having_no_batch(workers):
    participants = trained(workers)
    for _ in range(STRIKE_LIMIT // 2):
        assert all(
            participants.run(2, {1: 1e4}) + participants.run(5, counts={1: 0}) + participants.run(2)
        )
    assert participants.named() == [1]


@WORKERS
def test_at_the_end_two_outliers_are_a_fault_and_one_is_a_spike(workers):
    participants = trained(workers)
    for expected in (False, []), (True, [1]):
        participants.run(1, {1: 1e4})
        assert (
            participants.baseline.is_suspect(finished=True),
            participants.named(finished=True),
        ) == expected


@WORKERS
def test_a_spike_on_one_rank_only_puts_off_a_save(workers):
    participants = trained(workers)
    for _ in range(5):
        assert participants.run(4, {1: 1e6}) + participants.run(4) == [True] * 6 + [False] * 2
        assert participants.named() == participants.named(finished=True) == []


@WORKERS
def test_a_rank_may_have_another_scale_from_the_start_also_through_a_spike_of_all(workers):
    participants = Participants(workers)
    for everyone in 1, 1e4, 1:
        assert not any(participants.run(20, {1: 1e4}, everyone))


@WORKERS
def test_counts_may_change_at_any_time(workers):
    participants, peers_are_empty = trained(workers), dict.fromkeys(range(1, workers), 0)
    for counts in {0: 100_000}, {0: 1, 1: 100_000}, {0: 0}, peers_are_empty, {}:
        assert not any(participants.run(15, counts=counts))


@WORKERS
def test_new_data_may_come_to_one_rank_of_a_model_that_knows_the_old_by_heart(workers):
    participants = trained(workers)
    assert not any(
        participants.run(100, everyone=1e-4) + participants.run(20, {1: 3e3}, everyone=1e-4)
    )

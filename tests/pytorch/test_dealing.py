"""Each sample comes once, whatever the quotas and however often a step is dropped."""

import random

import pytest
from torch.utils.data import DataLoader, DistributedSampler

from cotune.torch.data import Batches

WORKERS, SAMPLES, SIZE = 4, 148, 3


def loader(kind, rank, drop_last):
    data = range(SAMPLES)
    sampler = DistributedSampler(data, WORKERS, rank) if kind == "strided" else None
    return DataLoader(data, SIZE, sampler=sampler, drop_last=drop_last, collate_fn=list)


def step(ranks, position, quotas):
    taken = []
    for batches, quota in zip(ranks, quotas, strict=True):
        batches.assign(quotas)
        batches.seek(0, position)
        taken += [batches.take()[0] for _ in range(quota) if batches.more]
    return taken


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("drop_last", [False, True])
@pytest.mark.parametrize("kind", ["dealt", "strided"])
def test_an_epoch_has_the_samples_of_one_with_equal_shares(kind, drop_last, seed):
    ranks = [Batches(loader(kind, r, drop_last), r, WORKERS, 0, None) for r in range(WORKERS)]
    draw, position, taken = random.Random(seed), 0, []
    for batches in ranks:
        assert batches.elastic
        batches.keeps_marks = True
    while not position or any(batches.more for batches in ranks):
        quotas = draw.choice([[2] * WORKERS, draw.sample([0, 1, 2, 2, 3], WORKERS)])
        if draw.random() < 0.3:
            step(ranks, position, quotas)
            for batches in ranks:
                batches.rewind()
        taken += step(ranks, position, quotas)
        position += ranks[0].span(sum(quotas) / WORKERS)
        for batches in ranks:
            batches.step_done()
    own = range(WORKERS if kind == "strided" else 1)
    expected = [sample for r in own for batch in loader(kind, r, drop_last) for sample in batch]
    assert sorted(sample for batch in taken for sample in batch) == sorted(expected)
    assert not drop_last or {len(batch) for batch in taken} == {SIZE}

"""Each sample comes once, whatever the quotas and however often a step is dropped."""

import random
from itertools import chain
from types import SimpleNamespace

import pytest
import torch
from torch.utils.data import DataLoader, DistributedSampler

from cotune.torch.checkpoint.state import Progress
from cotune.torch.data.batches import Batches
from cotune.torch.dealing import Deal, rows_of
from cotune.torch.tensors.gradients import Gradients
from cotune.torch.update.schedule import Schedule
from cotune.torch.update.updater import Updater
from tests.pytorch.toys import Line

WORKERS, SAMPLES, SIZE, PODS = 4, 148, 3, (0, 1, 0, 1)


def loader(kind, rank, drop_last):
    data = range(SAMPLES)
    sampler = DistributedSampler(data, WORKERS, rank) if kind == "strided" else None
    return DataLoader(data, SIZE, sampler=sampler, drop_last=drop_last, collate_fn=list)


def step(ranks, position, quotas, sizes=()):
    taken = []
    for batches, quota in zip(ranks, quotas, strict=True):
        batches.assign(Deal(rows_of(quotas, WORKERS, PODS), sizes, PODS))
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


@pytest.mark.parametrize("drop_last", [False, True])
@pytest.mark.parametrize("kind", ["dealt", "strided"])
def test_other_sizes_leave_each_pod_the_samples_that_it_had_in_each_step(kind, drop_last):
    def epoch(choices):
        ranks = [Batches(loader(kind, r, drop_last), r, WORKERS, 0, None) for r in range(WORKERS)]
        draw, steps = random.Random(0), []
        while not steps or any(batches.more for batches in ranks):
            sizes = draw.choice(choices)
            taken = step(ranks, len(steps) * ranks[0].span(1), [1] * WORKERS, sizes)
            is_whole = sum(map(len, taken)) == WORKERS * SIZE
            assert not (sizes and is_whole) or tuple(map(len, taken)) == sizes
            steps.append([sorted(chain(*taken[pod::2])) for pod in (0, 1)])
        return steps

    assert epoch([(), (1, 3, 5, 3), (4, 2, 2, 4)]) == epoch([()])


@pytest.mark.parametrize("smaller_steps", [1, 2, 3])
def test_an_epoch_is_as_many_of_the_owners_steps_however_many_were_smaller(smaller_steps):
    """Four workers with batches of 3. The rest of the epoch is spread over all of them."""
    optimizer = torch.optim.SGD((model := Line()).parameters())
    schedule = Schedule(optimizer, "none", WORKERS * SIZE, True)
    gradients = Gradients(model, optimizer)
    updater, progress, left = Updater(gradients, schedule, None, WORKERS, 1), Progress(), 120
    while left:
        working = WORKERS - (progress.step < smaller_steps)
        samples = min(left, working * SIZE)
        left, progress.step = left - samples, progress.step + 1
        taken = min(working, samples)
        tally = SimpleNamespace(count=samples, samples=samples, micro_batches=taken, more=left)
        updater.count(progress, tally, working / WORKERS)
    assert progress.batches_seen == 10

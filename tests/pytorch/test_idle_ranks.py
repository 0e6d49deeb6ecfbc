"""A rank that is given no micro-batches for a while does not change any epoch's order."""

import pytest
import torch
from torch.utils.data import DataLoader, IterableDataset, RandomSampler

from cotune.worker.trainer import Assignment
from tests.pytorch.emulating import SUMMED, Script, emulated
from tests.pytorch.toys import Line

SAMPLES, SIZE, STEPS = 128, 8, 32


class Shuffling(IterableDataset):
    def __init__(self, generator):
        self.generator = generator

    def __iter__(self):
        return (int(torch.randint(999, (), generator=self.generator)) for _ in range(SAMPLES))


def with_replacement(generator):
    sampler = RandomSampler(range(SAMPLES), True, generator=generator)
    return DataLoader(range(SAMPLES), SIZE, sampler=sampler)


LOADERS = {
    "generator": lambda generator: DataLoader(range(SAMPLES), SIZE, True, generator=generator),
    "seeded by rank": lambda _: DataLoader(range(SAMPLES), SIZE, True),
    "replacement": with_replacement,
    "stream": lambda generator: DataLoader(Shuffling(generator), SIZE),
}


def samples_by_step(kind, idle_in, has_buffer=False, writes=False):
    steps = []

    def loss_of(model, batch):
        steps[-1] += batch.tolist()
        if writes:
            model.scale += 1
        return model(batch), len(batch)

    def script(rank):
        torch.manual_seed(rank)
        model, loader = Line(), LOADERS[kind](torch.Generator().manual_seed(1))
        model.register_buffer("scale", torch.ones(1) if has_buffer else None)
        options = {"sharded": False, "data_order": "epoch"}
        return Script(model, torch.optim.SGD(model.parameters()), loader, loss_of, **options)

    job = emulated(script, SUMMED)
    for step in range(STEPS):
        steps.append([])
        for pod in job.pods:
            pod.learner.assignment = Assignment((0, 1), (0, 2) if step in idle_in else ())
        job.step()
    return [*map(sorted, steps)]


@pytest.mark.parametrize("idle_in", [range(1, 6), range(3, 8), range(5, 18)], ids=str)
@pytest.mark.parametrize("kind", LOADERS)
def test_every_step_has_the_samples_of_a_run_with_no_slow_rank(kind, idle_in):
    assert samples_by_step(kind, idle_in) == samples_by_step(kind, ())


def test_so_it_has_if_ranks_are_seeded_apart_and_the_model_has_a_buffer():
    with_idle, without = (samples_by_step("seeded by rank", it, True) for it in (range(3, 8), ()))
    assert with_idle == without


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="who gives buffers gives the order")
def test_and_if_training_changes_that_buffer():
    with_idle = samples_by_step("seeded by rank", range(3, 8), True, True)
    assert with_idle == samples_by_step("seeded by rank", (), True, True)

"""A rank that is given no micro-batches for a while does not change any epoch's order."""

import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader, IterableDataset, RandomSampler

from cotune.core.configuration import Stamp
from cotune.worker.core.ballots import count
from cotune.worker.core.round_messages import Ballot, Committed
from cotune.worker.rounds import NOTHING_SENT, as_commit, vote_of
from cotune.worker.trainer import Assignment, Contribution
from tests.pytorch.emulating import STREAMED, SUMMED, Script, emulated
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


def samples_by_step(kind, idle_in, has_buffer=False, writes=False, setting=SUMMED):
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

    job = emulated(script, setting)
    for step in range(STEPS):
        steps.append([])
        for pod in job.pods:
            pod.learner.assignment = Assignment((0, 1), (0, 2) if step in idle_in else ())
        job.step()
    job.pods[0].learner.buffers.catch_up()
    assert not writes or job.model.scale > STEPS
    return [*map(sorted, steps)]


@pytest.mark.parametrize("idle_in", [range(1, 6), range(3, 8), range(5, 18)], ids=str)
@pytest.mark.parametrize("kind", LOADERS)
def test_every_step_has_the_samples_of_a_run_with_no_slow_rank(kind, idle_in):
    assert samples_by_step(kind, idle_in) == samples_by_step(kind, ())


def test_so_it_has_if_ranks_are_seeded_apart_and_the_model_has_a_buffer():
    with_idle, without = (samples_by_step("seeded by rank", it, True) for it in (range(3, 8), ()))
    assert with_idle == without


@pytest.mark.parametrize("setting", [SUMMED, STREAMED], ids=str)
def test_and_if_training_changes_that_buffer(setting):
    with_idle = samples_by_step("seeded by rank", range(3, 8), True, True, setting)
    assert with_idle == samples_by_step("seeded by rank", (), True, True, setting)


def test_an_idle_leads_word_reaches_all_beside_a_busy_ranks_offer():
    stamp, tally = Stamp(1, 1, 1, 0), np.zeros(1, np.float32)
    own = Contribution(tally, True, 0.0, leads_word=b"order"), Contribution(tally, True, 0.0, b"it")
    votes = [vote_of(stamp, rank, it, 7, NOTHING_SENT) for rank, it in enumerate(own)]
    verdict, _ = count([Ballot(votes[0], sequel=Committed(stamp, b"")), Ballot(votes[1])])
    commit = as_commit(verdict, range(2))
    assert (commit.leads_word, commit.offer) == (b"order", b"it")

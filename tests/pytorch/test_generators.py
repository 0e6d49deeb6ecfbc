"""A script draws the random numbers that it draws in its own loop, with a resume or without."""

import os
import random

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch.utils.data import DataLoader, IterableDataset, WeightedRandomSampler, get_worker_info

from cotune.torch import Job
from cotune.torch.data import order
from tests.pytorch.launching import Launcher, agreed_port
from tests.pytorch.toys import Line

SAMPLES, EPOCHS = 22, 3


def noise():
    return random.random() + np.random.normal() + torch.rand(()).item()


class Augmented:
    def __init__(self):
        self.generator = np.random.default_rng(1)

    def __len__(self):
        return SAMPLES

    def __getitem__(self, index):
        return torch.tensor([index, noise() + self.generator.random()])


class Stream(IterableDataset):
    """Draws each sample as it is read."""

    def __iter__(self):
        process = get_worker_info()
        left = list(
            range(SAMPLES)[process.id :: process.num_workers] if process else range(SAMPLES)
        )
        while left:
            yield torch.tensor([left.pop(torch.randint(len(left), ())), noise()])


class EagerBatches:
    def __iter__(self):
        return iter([batch.tolist() for batch in torch.randperm(SAMPLES).split(4)])


class Carrying:
    """Counts the epochs itself, and shuffles in place."""

    def __init__(self):
        self.epochs, self.order = 0, list(range(SAMPLES))

    def __iter__(self):
        self.epochs += 1
        random.Random(self.epochs).shuffle(self.order)
        return iter(self.order)

    def state_dict(self):
        return vars(self)

    def load_state_dict(self, state):
        vars(self).update(state)


class LazyBatches:
    def __iter__(self):
        return (random.sample(range(SAMPLES), 4) for _ in range(6))


PROCESSES = {"num_workers": 2, "multiprocessing_context": "fork"}
LASTING = {"persistent_workers": True, **PROCESSES}
LOADERS = {
    "shuffled": lambda: DataLoader(Augmented(), 4, shuffle=True),
    "generator": lambda: DataLoader(Augmented(), 4, True, generator=torch.Generator()),
    "weighted": lambda: DataLoader(Augmented(), 4, sampler=WeightedRandomSampler([1] * 9, SAMPLES)),
    "unbatched": lambda: DataLoader(Augmented(), None, sampler=WeightedRandomSampler([1] * 9, 6)),
    "processes": lambda: DataLoader(Augmented(), 4, shuffle=True, **PROCESSES),
    "lasting processes": lambda: DataLoader(Augmented(), 4, shuffle=True, **LASTING),
    "eager batches": lambda: DataLoader(Augmented(), batch_sampler=EagerBatches(), **PROCESSES),
    "carrying": lambda: DataLoader(Augmented(), 4, sampler=Carrying()),
    "lazy batches": lambda: DataLoader(Augmented(), batch_sampler=LazyBatches()),
    "stream": lambda: DataLoader(Stream(), 4),
    "stream in processes": lambda: DataLoader(Stream(), 4, **PROCESSES),
    "stream in lasting processes": lambda: DataLoader(Stream(), 4, **LASTING),
}
# The job reads these a batch ahead, and so before the script's draws between steps.
READ_AHEAD = {"lazy batches", "stream"}


def seed_all(seed):
    torch.manual_seed(seed), random.seed(seed), np.random.seed(seed)


def own_loop(kind, seed, evaluates):
    seed_all(seed)
    loader, seen = LOADERS[kind](), []
    for _ in range(EPOCHS):
        for batch in loader:
            seen.append([batch.tolist(), noise(), evaluates and noise()])
    return seen


def job_loop(kind, own_seed, evaluates, folder=None, stops=(), **options):
    seen, resume = [], None
    for stop in *stops, None:
        seed_all(own_seed)
        if dist.is_initialized():
            os.environ["COTUNE_PORT"] = agreed_port()
        model = Line()
        optimizer = torch.optim.SGD(model.parameters())
        job = Job(model, optimizer, LOADERS[kind](), epochs=EPOCHS, resume=resume, **options)
        for step in job.steps():
            for batch in step:
                seen.append([batch.tolist(), noise()])
                step.backward(model(batch), count=1)
            if step.commit().step + 1 == stop:
                job.stop()
            seen[-1].append(evaluates and noise())
        if stop:
            job.export(resume := folder)
    return seen


@pytest.mark.parametrize("kind", LOADERS)
def test_draws_equal_those_of_the_scripts_own_loop_across_resumes(kind, tmp_path):
    evaluates = kind not in READ_AHEAD
    assert job_loop(kind, 5, evaluates, tmp_path, (3, 6, 9, 11)) == own_loop(kind, 5, evaluates)


@pytest.mark.parametrize("most_jumps", [2, 128])
@pytest.mark.parametrize("kind", sorted(READ_AHEAD))
def test_a_resume_equals_an_unbroken_run_whatever_draws(kind, most_jumps, tmp_path, monkeypatch):
    monkeypatch.setattr(order, "MOST_JUMPS", most_jumps)
    assert job_loop(kind, 5, True, tmp_path, (2, 4, 6, 11)) == job_loop(kind, 5, True)


def test_the_seed_option_stands_for_the_scripts_seeds():
    assert job_loop("shuffled", 0, True, seed=5) == own_loop("shuffled", 5, True)


def test_generators_in_modules_and_in_state_are_resumed(tmp_path):
    def draws(resume):
        model, own = Line(), np.random.RandomState(1)
        model.generator = random.Random(2)
        optimizer = torch.optim.SGD(model.parameters())
        job = Job(model, optimizer, [1] * 4, epochs=1, state={"own": own}, resume=resume)
        for step in job.steps():
            yield [(own.normal(), model.generator.gauss()) for _ in step]
            if step.commit().step == 1:
                job.export(tmp_path)

    assert list(draws(None))[1:] == list(draws(tmp_path))


def on_two_ranks(folder):
    dist.init_process_group("gloo")
    rank = dist.get_rank()
    own = job_loop("weighted", rank, rank == 0, folder / "own", (2, 9), sharded=True)
    assert own == own_loop("weighted", rank, rank == 0)
    dealt = job_loop("processes", rank, rank == 0)
    assert job_loop("processes", rank, rank == 0, folder / "dealt", (2, 3, 5)) == dealt
    return dealt, job_loop("shuffled", 0, False), job_loop("shuffled", 1, False)


def indices(batches):
    return [int(index) for batch, *_ in batches for index, _ in batch]


@pytest.mark.parametrize("engine", ["cotune", "ddp"])
def test_ranks_keep_their_own_seeds_and_deal_one_order(engine, tmp_path):
    ranks = Launcher(tmp_path, engine).run(on_two_ranks, tmp_path)
    apart, alike, other_seed = (
        [indices(first[step : step + 3] + second[step : step + 3]) for step in (0, 3, 6)]
        for first, second in zip(*ranks, strict=True)
    )
    for epochs in apart, alike, other_seed:
        assert [sorted(epoch) for epoch in epochs] == [list(range(SAMPLES))] * EPOCHS
        assert len(set(map(tuple, epochs))) == EPOCHS
    assert alike[0] != other_seed[0]
    alone = own_loop("shuffled", 0, False)
    assert apart[0] == alike[0] == indices(alone[0:6:2] + alone[1:6:2])
    # The steps' own draws agree where the script's seeds do.
    assert [first[0][1] == second[0][1] for first, second in zip(*ranks, strict=True)] == [
        False,
        True,
        True,
    ]

"""The replacement of a rank that splits its own data draws no random number a second time."""

import os
import random
import signal

import pytest
import torch
from torch.utils.data import DataLoader, IterableDataset

from cotune.torch import Job
from tests.pytorch.launching import Launcher
from tests.pytorch.test_losses import once
from tests.pytorch.toys import Line

SAMPLES, EPOCHS = 24, 3


class Halves(IterableDataset):
    """Both ranks draw one order, as they go, and take every other sample."""

    def __init__(self, rank):
        self.rank, self.alike, self.own = rank, random.Random(0), random.Random(rank + 1)

    def __iter__(self):
        left = list(range(SAMPLES))
        while left:
            pair = [left.pop(self.alike.randrange(len(left))) for _ in range(2)]
            yield pair[self.rank], self.own.random()


class Permuted:
    """The same from the global generator, as each epoch begins."""

    def __init__(self, rank):
        self.rank = rank

    def __iter__(self):
        return iter(torch.randperm(SAMPLES)[self.rank :: 2].tolist())


class Noisy:
    def __getitem__(self, index):
        return index, torch.rand(()).item() + int(os.environ["RANK"])


def train(folder, kind, killed_at):
    rank, model = int(os.environ["RANK"]), Line()
    noise = torch.Generator().manual_seed(rank)
    if kind == "stream":
        loader = DataLoader(Halves(rank), None)
    else:
        loader = DataLoader(Noisy(), None, sampler=Permuted(rank), num_workers=1)
    options = {"epochs": EPOCHS, "sharded": True, "seed": 0, "state": {"noise": noise}}
    job = Job(model, torch.optim.SGD(model.parameters()), loader, pin=(32, 1), **options)
    for step in job.steps():
        for sample, loaded in step:
            drawn = sample, loaded, torch.rand((), generator=noise).item(), torch.rand(()).item()
            step.backward(model(1), count=1)
        if (result := step.commit()).applied:
            with (folder / f"drawn-{rank}").open("a") as file:
                print(result.epoch, *drawn, file=file)
            if (rank, result.step) == (1, killed_at) and once(folder, "killed"):
                signal.raise_signal(signal.SIGKILL)


@pytest.mark.parametrize("killed_at", [5, SAMPLES // 2])
@pytest.mark.parametrize("kind", ["stream", "sampler"])
def test_generators_that_were_alike_stay_so_and_others_do_not_repeat(tmp_path, kind, killed_at):
    launch = Launcher(tmp_path, "cotune")
    workers = [launch.start(rank, train, tmp_path, kind, killed_at) for rank in (0, 1)]
    try:
        workers[1].process.join(120)
        workers[1] = launch.start(1, train, tmp_path, kind, killed_at)
        for worker in workers:
            worker.result()
    finally:
        for worker in workers:
            worker.kill()
    lines = ((tmp_path / f"drawn-{rank}").read_text().splitlines() for rank in (0, 1))
    first, second = ([line.split() for line in its] for its in lines)
    assert len({tuple(row[:2]) for row in first + second}) == len(first + second) == 72
    assert [row[4] for row in first] == [row[4] for row in second]
    assert [len({row[column] for row in second}) for column in (2, 3, 4)] == [36] * 3

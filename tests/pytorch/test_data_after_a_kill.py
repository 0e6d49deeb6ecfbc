"""After a rank is killed, each step has the data that it would have had, or the job is refused."""

import os
import signal

import pytest
import torch
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset

from cotune.torch import Job
from tests.pytorch.killing import on_cluster

EPOCH, STEPS = 6, 16


class Counter:
    """Each epoch goes on from the last."""

    def __init__(self):
        self.at = 0

    def next(self):
        self.at += 1
        return self.at

    def state_dict(self):
        return {"at": self.at}

    def load_state_dict(self, state):
        self.at = state["at"]


class Sampler(Counter):
    def __iter__(self):
        return (self.next() for _ in range(EPOCH))


class Stream(Sampler, IterableDataset):
    pass


class Collate(Counter):
    """Its state is of no use to another rank."""

    def __call__(self, samples):
        return self.next()

    def state_dict(self):
        return {os.environ["RANK"]: self.at}

    def load_state_dict(self, state):
        self.at = state.get(os.environ["RANK"], 0)


class Stateless(IterableDataset):
    def __init__(self):
        self.sampler = Sampler().__iter__

    def __iter__(self):
        return self.sampler()


LOADERS = {
    "stream": lambda: DataLoader(Stream()),
    "sampler": lambda: DataLoader(range(100), sampler=Sampler()),
    "collate": lambda: DataLoader(range(EPOCH), collate_fn=Collate()),
    "dealt collate": lambda: DataLoader(range(2 * EPOCH), collate_fn=Collate()),
    "strided collate": lambda: DataLoader(
        range(2 * EPOCH),
        sampler=DistributedSampler(range(2 * EPOCH), 2, int(os.environ["RANK"])),
        collate_fn=Collate(),
    ),
    "loader": Sampler,
    "stateless": lambda: DataLoader(Stateless()),
}


def read(kind, killed_in=None):
    model, seen = torch.nn.Linear(2, 2), {}
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    job = Job(model, optimizer, LOADERS[kind](), max_steps=STEPS, sharded="dealt" not in kind)
    for step in job.steps():
        for batch in step:
            if batch == killed_in:
                os.kill(os.getpid(), signal.SIGKILL)
            step.backward(model(torch.ones(2)).sum(), count=1)
        if (result := step.commit()).applied:
            seen[result.step] = int(batch)
    return seen


@pytest.mark.parametrize("killed_in", [5, 2 * EPOCH + 1, 2 * EPOCH + 4])
@pytest.mark.parametrize("kind", [*LOADERS][:-1])
def test_data_with_a_state_is_exact(issue_ticket, tmp_path, kind, killed_in):
    replace_a_rank(issue_ticket, tmp_path, kind, killed_in)


@pytest.mark.parametrize("killed_in", [5, EPOCH + 1])
def test_so_is_a_stream_that_the_first_epoch_brings_to_its_place(issue_ticket, tmp_path, killed_in):
    replace_a_rank(issue_ticket, tmp_path, "stateless", killed_in)


@pytest.mark.parametrize("killed_in", [EPOCH + 4, 2 * EPOCH + 1])
def test_later_it_is_refused(issue_ticket, tmp_path, killed_in):
    with pytest.raises(RuntimeError, match="does not repeat the order"):
        replace_a_rank(issue_ticket, tmp_path, "stateless", killed_in)


def replace_a_rank(issue_ticket, tmp_path, kind, killed_in):
    launcher = on_cluster(issue_ticket, tmp_path)
    workers = [launcher.start(0, read, kind), launcher.start(1, read, kind, killed_in)]
    try:
        workers[1].process.join()
        workers[1] = launcher.start(1, read, kind)
        for worker in reversed(workers):
            seen = worker.result()
            assert seen == {step: step for step in range(min(seen), STEPS + 1)}
    finally:
        for worker in workers:
            worker.kill()

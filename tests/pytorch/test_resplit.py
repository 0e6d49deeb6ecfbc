"""A stream that the script splits by rank goes on with another number of workers."""

import os

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader, IterableDataset

from cotune.torch import Resumable, Session
from tests.pytorch.killing import kill, on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import weights

STEPS = 24


def place():
    return int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])


def document(number):
    return torch.randn(3, 4, generator=torch.Generator().manual_seed(number))


class Reader:
    """The ranks take documents by turns."""

    def __init__(self):
        self._next, self._workers = place()

    def read(self):
        self._next += self._workers
        return document(self._next - self._workers)

    def state_dict(self):
        return {"next": self._next}

    def load_state_dict(self, state):
        self._next = state["next"]

    def resplit_state(self, states):
        return {"next": min(each["next"] for each in states) + place()[0]}


class Stream(Reader):
    def __iter__(self):
        while True:
            yield self.read()


class Windows(IterableDataset):
    def __iter__(self):
        while True:
            yield torch.randn(4)


def parts():
    torch.manual_seed(0)
    model = nn.Linear(4, 1)
    return model, torch.optim.SGD(model.parameters(), 0.02, momentum=0.9)


def loop(kind, options, after_step=int):
    (model, optimizer), (rank, workers), seen = parts(), place(), []
    torch.manual_seed(rank)
    data = {"reader": Reader(), "stream": Resumable(Stream())}.get(kind)
    data = data or Resumable(DataLoader(Windows(), 3), data_order=kind)
    options = {"max_steps": STEPS, "checkpoint_every": 0.01, **options}
    each = 4 // workers
    session = Session(model, optimizer, data, accumulation=each, pin=(32, each), **options)
    for step in session.steps():
        for batch in step:
            seen.append(batch := data.read() if batch is None else batch)
            loss = (model(batch) - batch[:, :1]).square().mean()
            loss.backward()
            step.record(loss)
        with step.update():
            optimizer.step()
        after_step(step.result.step)
    return weights(model), [float(each.sum()) for each in seen]


def stock():
    model, optimizer = parts()
    for step in range(STEPS):
        batch = torch.cat([document(4 * step + n) for n in range(4)])
        optimizer.zero_grad()
        (model(batch) - batch[:, :1]).square().mean().backward()
        optimizer.step()
    return weights(model)


def with_workers(launcher: Launcher, workers):
    launcher.workers = launcher.environment["WORLD_SIZE"] = workers
    return launcher


@pytest.mark.parametrize("kind", ["reader", "stream"])
def test_one_that_can_split_its_state_anew_loses_no_sample(issue_ticket, tmp_path, kind):
    launcher = on_cluster(issue_ticket, tmp_path)
    kill(launcher, loop, kind, {})
    with_workers(launcher, 4).run(loop, kind, {"max_steps": 16})
    launcher.run(loop, kind, {"max_steps": 19})
    [(found, seen)] = with_workers(launcher, 1).run(loop, kind, {})
    assert len(seen) == 4 * (STEPS - 19)
    np.testing.assert_allclose(found, stock(), atol=2e-6)


def test_any_other_begins_anew_on_its_owners_word(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path)
    ranks = launcher.run(loop, None, {"max_steps": 10})
    with pytest.raises(RuntimeError, match=r'data_order="any".*resplit_state'):
        with_workers(launcher, 4).run(loop, None, {})
    ranks += launcher.run(loop, "any", {})
    seen = [batch for _, its in ranks for batch in its]
    assert len(set(seen)) == len(seen) == 4 * STEPS

"""All of a machine's workers look at its stash at once, so none may copy it."""

import asyncio
import re
from pathlib import Path

import torch

from cotune.torch import Job
from cotune.torch.checkpoint import own_state
from cotune.worker.core.round_messages import Stashed
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import points, train
from tests.worker.test_stash import loaded, stash


def private_bytes():
    return 1024 * int(re.search(r"RssAnon:\s+(\d+)", Path("/proc/self/status").read_text())[1])


def leaves_a_stash(folder):
    model = torch.nn.Sequential(torch.nn.Linear(8, 1 << 20), torch.nn.Linear(1 << 20, 3))
    job = Job(model, torch.optim.Adam(model.parameters()), points(), max_steps=1)
    train(job, model)
    shards = job._learner.state.pack()

    async def make(index):
        return shards[index]

    asyncio.run(stash(folder).keep(Stashed((1, 1), (1, 1), len(shards)), True, make))
    return sum(map(len, shards))


class Checks:
    def check_loadable(self, shards):
        return own_state.check_loadable(shards, 0)


def finds_it(folder):
    misfits, seen = own_state._misfits, [private_bytes()]
    own_state._misfits = lambda *given: seen.append(private_bytes()) or misfits(*given)
    assert loaded(folder, checks=Checks()).found
    return seen[1] - seen[0]


def test_a_worker_checks_a_stash_where_it_lies(tmp_path):
    (size,) = Launcher(tmp_path, "ddp", 1).run(leaves_a_stash, tmp_path)
    (copied,) = Launcher(tmp_path, "ddp", 1).run(finds_it, tmp_path)
    assert size > 100e6 and copied < size / 10

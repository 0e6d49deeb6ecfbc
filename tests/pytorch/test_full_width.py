"""The first user's smallest job: 32 workers with no option, on two pods of two machines."""

import os
import signal

import numpy as np
import torch
from torch import nn
from torch.utils.data import DataLoader

from cotune.history.check import check
from cotune.history.files import read_history
from cotune.torch import Job
from tests.pytorch.launching import Launcher
from tests.pytorch.test_default import slow_link  # noqa: F401
from tests.pytorch.test_twins import noting_steps
from tests.pytorch.toys import weights

WORKERS, POD_SIZE, MACHINE_SIZE, STEPS, WIDTH = 32, 16, 8, 12, 400
# Rank 15 then has no lane, and is predicted on the other machine of its pod.
VICTIM = 29


def problem():
    torch.manual_seed(0)
    model = nn.Linear(WIDTH, WIDTH)
    return model, torch.optim.SGD(model.parameters(), 0.01), torch.randn(WORKERS * STEPS, WIDTH)


def loss_of(model, rows):
    return (model(rows) - rows).square().sum() / 20


def train():
    rank, (model, optimizer, rows) = int(os.environ["RANK"]), problem()
    os.environ["COTUNE_MACHINE"] = str(rank // MACHINE_SIZE)
    job, twinned = Job(model, optimizer, DataLoader(rows), epochs=1), []

    def run():
        for step in job.steps():
            for batch in step:
                if rank == VICTIM and not step.is_twin and sum(twinned) == 2:
                    os.kill(os.getpid(), signal.SIGKILL)
                step.backward(loss_of(model, batch), count=len(batch))
            result = step.commit()
            twinned.append(result.applied and result.setting.kind.predicts)

    _, steps = noting_steps(run)
    return weights(model), steps


def test_they_take_twinned_steps_through_a_kill_to_the_right_weights(slow_link, tmp_path):  # noqa: F811
    launcher = Launcher(tmp_path, "cotune", WORKERS)
    launcher.environment |= {"COTUNE_TICKET": tmp_path / "job.ticket", "POD_SIZE": POD_SIZE}
    slow_link("ticket", "job", "--out", tmp_path / "job.ticket")
    workers = [launcher.start(rank, train) for rank in range(WORKERS)]
    try:
        ends = [it.result() for it in workers if it is not workers[VICTIM]]
        assert workers[VICTIM].process.exitcode == -signal.SIGKILL
    finally:
        for worker in workers:
            worker.kill()

    model, optimizer, rows = problem()
    for batch in rows.split(WORKERS):
        optimizer.zero_grad()
        (loss_of(model, batch) / WORKERS).backward()
        optimizer.step()
    # The first steps may be at 16 bits, which costs about 1e-5. One row moves a weight by 2e-4.
    np.testing.assert_allclose(ends[0][0], weights(model), rtol=0, atol=6e-5)
    for found, steps in ends:
        assert (found == ends[0][0]).all() and steps[-6:].count(True) >= 3
    assert not check(read_history(tmp_path / "history")).violations

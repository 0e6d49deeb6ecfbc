"""What a signal saves of a job whose evaluations are sharded, or round its weights."""

import os
import signal
import time
from functools import partial

import pytest
import torch
import torch.distributed as dist
from torch.distributed.optim import ZeroRedundancyOptimizer

from cotune.torch import Session
from tests.pytorch import sharded
from tests.pytorch.killing import be_impatient
from tests.pytorch.test_rounding_evaluations import STEP, evaluate
from tests.pytorch.test_trainer_exits import ended, launcher  # noqa: F401
from tests.pytorch.test_ways_out import saved_steps


def stopped_in(way, _):
    be_impatient()
    dist.init_process_group("gloo")
    model, average = sharded.network(), sharded.network()
    for each in (model, average) * (way == "average"):
        sharded.shard(each, sharded.mesh_of_pods())
    zero = partial(ZeroRedundancyOptimizer, optimizer_class=torch.optim.SGD)
    optimizer = (zero if way == "zero" else torch.optim.SGD)(model.parameters(), lr=0.01)
    job = Session(model, optimizer, max_steps=9, pin=(32, 1), shared={"average": average})

    def stall(*_):
        os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(600 * job.rank)

    average[1].register_forward_hook(stall)
    for step in job.steps():
        for _ in step:
            (loss := model(torch.eye(8)).square().sum()).backward()
            step.record(loss)
        if step.commit().applied and job.own_steps == STEP:
            if way == "twice":
                job.step_done()
                model.half().float()
            job.step_done()
            average(torch.eye(8)) if way == "average" else evaluate(model, True)
            os.kill(os.getpid(), signal.SIGTERM)


@pytest.mark.parametrize("way", ["average", "zero", "twice"])
def test_the_step_is_saved(way, launcher, tmp_path):  # noqa: F811
    (first := launcher(f"stopped-in-{way}")).environment |= {"COTUNE_GRACE": 6, "POD_SIZE": 2}
    ended(first, partial(stopped_in, way), tmp_path)
    assert saved_steps(first.environment["COTUNE_HISTORY"].parent) == [STEP]

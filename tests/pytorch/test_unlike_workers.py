"""Workers whose builds or models differ, in ways that their first weights do not show."""

import os

import pytest
import torch
from torch import nn

from cotune.core.errors import InputError
from cotune.torch import Job
from cotune.torch.checkpoint.parts import require_same_order
from cotune.torch.sharding import update
from tests.pytorch.launching import Launcher
from tests.pytorch.test_sharded_updates import on_one_machine
from tests.pytorch.toys import classifier, points, train


def shares_its_update(kernels):
    own = kernels[int(os.environ["RANK"])]
    update.LEAST_VALUES, torch.backends.cpu.get_cpu_capability = 0, lambda: own
    model, shared = classifier(), []
    job = Job(model, torch.optim.AdamW(model.parameters()), points(), max_steps=4, pin=(32, 1))
    train(job, model, lambda _: shared.append(bool(job._learner.updater.sharding.unwritten())))
    return any(shared)


@pytest.mark.parametrize("kernels", [("AVX2", "AVX2"), ("AVX2", "DEFAULT")])
def test_only_workers_of_one_build_step_each_others_weights(tmp_path, kernels):
    (launcher := on_one_machine(tmp_path, 2))._pods = 1
    assert launcher.run(shares_its_update, kernels) == [len({*kernels}) == 1] * 2


def heads(names):
    return nn.ModuleDict([(name, nn.Linear(8, 3)) for name in names])


def has_its_own_order():
    model = heads(["ab", "ba"][int(os.environ["RANK"])])
    job = Job(model, torch.optim.SGD(model.parameters(), 0.1), points(), max_steps=2)
    train(job, model["a"])


def test_ranks_whose_layers_are_in_other_orders_are_refused(tmp_path):
    launcher = Launcher(tmp_path, "cotune")
    workers = [launcher.start(rank, has_its_own_order) for rank in (0, 1)]
    try:
        with pytest.raises(RuntimeError, match="another model"):
            workers[1].result()
    finally:
        for worker in workers:
            worker.kill()


def test_a_streamed_state_needs_the_order_that_it_was_saved_in():
    require_same_order(heads("ab").state_dict(), heads("acb").state_dict())
    with pytest.raises(InputError, match=r"had a\.weight where this one has b\.weight"):
        require_same_order(heads("ab").state_dict(), heads("ba").state_dict())

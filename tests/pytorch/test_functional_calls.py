"""A save that finds the script in `torch.func` holds the model's own tensors."""

import os
import signal
import time
from contextlib import nullcontext

import numpy as np
import pytest
import torch
from torch import func, nn

from cotune.torch import Session
from tests.pytorch.killing import be_impatient, on_cluster
from tests.pytorch.launching import Launcher


def call(model, other):
    return func.functional_call(model, other, torch.eye(2)).sum()


def others(named):
    return {name: it.detach() + 7 for name, it in named}


def with_other_weights(model):
    call(model, others(model.state_dict().items()))


def of_an_ensemble(model):
    stacked = {name: torch.stack([it, it]) for name, it in others(model.named_parameters()).items()}
    func.vmap(func.grad(lambda its: call(model, its)))(stacked)


def script(evaluate, place, stop, goes_on=False):
    be_impatient()
    handled = []
    if goes_on:
        signal.signal(signal.SIGTERM, lambda *_: handled.append(True))
    torch.manual_seed(0)
    model, teacher = (nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2)) for _ in range(2))
    optimizer = torch.optim.SGD(model.parameters(), 0.1, 0.9)
    session = Session(model, optimizer, max_steps=8, shared={"teacher": teacher})

    def stall(module, *_):
        if session.own_steps == stop and not (module.training or handled):
            given = module[0].weight, module[1].running_mean
            os.kill(os.getpid(), signal.SIGTERM)
            while not handled:
                time.sleep(0.01)
            assert module[0].weight is given[0] and module[1].running_mean is given[1]

    def reach(here, module=model):
        with module.register_forward_hook(stall) if here == place else nullcontext():
            evaluate(module.eval())
            module.train()

    steps = []
    for step in session.steps():
        reach("teacher", teacher)
        for _ in step:
            (loss := (model(torch.eye(2)) - 1).square().mean()).backward()
            reach("pass")
            step.record(loss)
        if step.commit().applied:
            steps.append(session.own_steps)
            session.step_done()
            reach("done")
    state = *model.state_dict().values(), *teacher.state_dict().values()
    return [steps[0], *torch.cat([it.flatten() for it in state]).tolist()]


@pytest.mark.parametrize(
    ("evaluate", "place"),
    [
        (with_other_weights, "teacher"),
        (with_other_weights, "done"),
        (of_an_ensemble, "pass"),
    ],
)
def test_a_relaunch_goes_on_from_that_step(issue_ticket, tmp_path, evaluate, place):
    launcher = on_cluster(issue_ticket, tmp_path, 1)
    (worker := launcher.start(0, script, evaluate, place, 5)).process.join()
    assert worker.process.exitcode == -signal.SIGTERM, worker.result()
    [unbroken] = Launcher(tmp_path, "ddp", 1).run(script, evaluate, place, None)
    [found] = launcher.run(script, evaluate, place, None)
    np.testing.assert_allclose(found, [6, *unbroken[1:]], atol=1e-5)


def test_the_call_goes_on_if_the_scripts_handler_returns(issue_ticket, tmp_path):
    found = on_cluster(issue_ticket, tmp_path, 1).run(script, of_an_ensemble, "pass", 5, True)
    unbroken = Launcher(tmp_path, "ddp", 1).run(script, of_an_ensemble, "pass", None)
    np.testing.assert_allclose(found, unbroken, atol=1e-5)

import copy
import math
from dataclasses import replace

import pytest
import torch

from cotune.core.configuration import Setting
from cotune.lab.workloads import schedules
from cotune.lab.workloads.catalogue import WORKLOADS
from cotune.lab.workloads.emulation import EmulatedJob
from cotune.lab.workloads.optimizers import Lion, MuonWithAdamW
from cotune.lab.workloads.workload import Unavailable


@pytest.mark.parametrize("name", WORKLOADS)
def test_a_sample_is_the_same_in_any_batch_and_a_step_learns_from_it(name):
    workload = WORKLOADS[name]
    try:
        job = EmulatedJob(replace(workload, batch_size=4), Setting(32, 1), seed=0)
    except Unavailable as error:
        pytest.skip(str(error))
    together = workload.batch([7, workload.samples - 1])
    alone = workload.batch([workload.samples - 1])
    for both, one in zip(together, alone, strict=True):
        torch.testing.assert_close(both[1:], one)
    loss, count = workload.loss(job.model, next(iter(workload.held_out())))
    assert (workload.final_loss or 0) < workload.target_loss < loss.item() / count < 20

    trained = [weight for weight in job.model.parameters() if weight.requires_grad]
    before = torch.nn.utils.parameters_to_vector(trained).detach()
    job.step()
    moved = (torch.nn.utils.parameters_to_vector(trained) - before).abs().max()
    assert 0 < moved.item() < math.inf


def test_one_cycle_is_pytorchs():
    optimizer = torch.optim.SGD([torch.zeros(1)])
    theirs = torch.optim.lr_scheduler.OneCycleLR(optimizer, 1.0, 1000, cycle_momentum=False)
    for step in range(999):
        assert schedules.one_cycle(step / 1000) == pytest.approx(theirs.get_last_lr()[0], abs=0.01)
        optimizer.step()
        theirs.step()


def test_two_drops_are_pytorchs():
    optimizer = torch.optim.SGD([torch.zeros(1)], lr=1.0)
    theirs = torch.optim.lr_scheduler.MultiStepLR(optimizer, [60, 85])
    for step in range(100):
        assert schedules.two_drops(step / 100) == pytest.approx(theirs.get_last_lr()[0])
        optimizer.step()
        theirs.step()


def test_a_rate_warms_up_by_steps_and_anneals_by_batches():
    constant = replace(WORKLOADS["tiny-lm"], learning_rate=1.0, warm_up_steps=10, budget=100)
    annealed = replace(constant, schedule=schedules.linear)
    assert annealed.rate_at(6, accumulation=4) == pytest.approx(2 * 0.6 * 0.8)
    assert annealed.rate_at(20, accumulation=1, batches=150) == 0
    assert (annealed.most_batches(500), constant.most_batches(500)) == (100, 500)


def test_lion_steps_by_the_sign_of_momentum_and_gradient_together():
    weight = torch.nn.Parameter(torch.zeros(2))
    lion = Lion([weight])
    for gradient in ([100.0, 100.0], [-8.0, -10.0]):
        weight.grad = torch.tensor(gradient)
        lion.step()
    assert weight.tolist() == pytest.approx([-2e-4, 0])


@pytest.mark.skipif(not hasattr(torch.optim, "Muon"), reason="needs PyTorch 2.9")
def test_muon_with_adamw_goes_on_from_a_loaded_state():
    def step(model, optimizer, seed):
        optimizer.zero_grad()
        model(torch.randn(4, 8, generator=torch.manual_seed(seed))).square().sum().backward()
        optimizer.step()

    model = torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.Linear(8, 8))
    optimizer = MuonWithAdamW(model.parameters(), hidden=slice(1))
    for group in optimizer.param_groups:
        group["lr"] = 0.1
    step(model, optimizer, 0)
    assert set(optimizer.state[model[0].weight]) == {"momentum_buffer"}
    assert "exp_avg_sq" in optimizer.state[model[1].weight]
    twin = copy.deepcopy(model)
    resumed = MuonWithAdamW(twin.parameters(), hidden=slice(1))
    resumed.load_state_dict(copy.deepcopy(optimizer.state_dict()))
    step(model, optimizer, 1)
    step(twin, resumed, 1)
    torch.testing.assert_close(twin.state_dict(), model.state_dict(), rtol=0, atol=0)

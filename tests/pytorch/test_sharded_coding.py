"""Sharded models and optimizers under the coder, and under the real tuner on a slow link."""

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.optim import ZeroRedundancyOptimizer

from cotune.core.configuration import SAFE_BITS
from cotune.torch import Session
from cotune.torch.update.optimizers import may_magnify_rounding, safe_bound
from tests.pytorch import sharded
from tests.pytorch.killing import killed_and_relaunched
from tests.pytorch.launching import Launcher
from tests.pytorch.test_default import slow_link  # noqa: F401
from tests.pytorch.test_sharded import in_pods
from tests.pytorch.toys import weights

STEPS = 40


def train(sharding, options, after_step=int):
    mesh = sharded.mesh_of_pods()
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(63, 257), nn.Tanh(), nn.Linear(257, 63))
    held_out = torch.randn(512, 63)
    if sharding == "zero":
        group = mesh.get_group("inside")
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.AdamW, group)
    else:
        optimizer = torch.optim.AdamW(sharded.shard(model, mesh).parameters())
    torch.manual_seed(1 + dist.get_rank())
    session = Session(model, optimizer, max_steps=STEPS, checkpoint_every=0.01, **options)
    results = []
    for step in session.steps():
        for _ in step:
            (loss := (model(batch := torch.randn(32, 63)) - batch).square().mean()).backward()
            step.record(loss)
        with step.update():
            optimizer.step()
        results.append(step.result)
        after_step(step.result.step)
    return (model(held_out) - held_out).square().mean().item(), results, session.metrics()


@pytest.mark.parametrize("sharding", ["hsdp", "zero"])
def test_the_cautious_coder_trains_them_through_a_kill(slow_link, tmp_path, sharding):  # noqa: F811
    launcher = in_pods(Launcher(tmp_path, "cotune"), 4, 2)
    exact, (first, *_), _ = launcher.run(train, sharding, {"pin": (32, 1)})[0]
    launcher.environment["COTUNE_TICKET"] = ticket = tmp_path / "job.ticket"
    slow_link("ticket", "job", "--out", ticket)
    ranks = killed_and_relaunched(launcher, train, sharding, {"min_bits": SAFE_BITS})
    loss, results, gauges = ranks[0]
    assert {each[0] for each in ranks} == {loss} and results[0].step > 1
    assert {each.setting.form for each in results} == {"cautious"}
    assert gauges["cotune/sent_bits"] < 6
    assert loss == pytest.approx(exact, rel=0.01) and exact < first.loss / 2


def test_a_jobs_lookahead_moves_sharded_weights(tmp_path):
    ranks = in_pods(Launcher(tmp_path, "cotune"), 4, 2).run(
        sharded.run, "hsdp", "job", {"pin": (1, 2)}
    )
    assert ranks[0][1][-1].setting.form == "bold"
    np.testing.assert_array_equal(ranks[0][0], ranks[3][0])
    moved = np.linalg.norm(sharded.stock() - weights(sharded.network()))
    assert 0 < np.linalg.norm(ranks[0][0] - sharded.stock()) < 0.2 * moved


def traits_under_zero():
    dist.init_process_group("gloo")
    for kind in torch.optim.AdamW, torch.optim.SGD, torch.optim.Adafactor:
        bare = kind(parameters := [*nn.Linear(2, 2).parameters()])
        torch.optim.lr_scheduler.ConstantLR(zero := ZeroRedundancyOptimizer(parameters, kind))
        assert safe_bound(zero) == safe_bound(bare) and not may_magnify_rounding(zero)
        for hooked in zero, zero.optim:
            with hooked.register_step_pre_hook(lambda *_: None):
                assert not safe_bound(zero) and may_magnify_rounding(zero)


def test_zero_has_the_defaults_of_the_optimizer_that_it_shards(tmp_path):
    Launcher(tmp_path, "cotune", workers=1).run(traits_under_zero)

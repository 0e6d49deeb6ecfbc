"""What a worker keeps for its own shard, in plain tensors, comes back to that worker."""

import os

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch.distributed.optim import ZeroRedundancyOptimizer

from cotune.core.errors import InputError
from cotune.torch import Session
from cotune.torch.tensors.memory import local
from cotune.torch.update.several import as_one
from tests.pytorch import sharded
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher, agreed_port
from tests.pytorch.test_round_trips import Held
from tests.pytorch.test_sharded import in_pods


class LocalMomentum(torch.optim.Optimizer):
    def __init__(self, parameters, mark=0):
        super().__init__(parameters, {"lr": 0.05})
        self.mark = mark

    @torch.no_grad()
    def step(self):
        for each in self.param_groups[0]["params"]:
            state = self.state[each]
            momentum = state.setdefault("momentum", torch.zeros_like(local(each)))
            state.setdefault("whole", torch.zeros(each.shape)).add_(torch.tensor([self.mark]))
            local(each).sub_(momentum.mul_(0.9).add_(local(each.grad)), alpha=0.05)


class Average:
    def __init__(self, model, view):
        self.now = lambda: [view(it.detach()) for it in model.parameters()]
        self.values = [it.clone() for it in self.now()]

    def state_dict(self):
        return {"values": self.values[:2], "rest": tuple(self.values[2:])}

    def load_state_dict(self, state):
        for value, saved in zip(self.values, (*state["values"], *state["rest"]), strict=True):
            value.copy_(saved)


def train(session, optimizer, averages, export):
    for step in session.steps():
        for _ in step:
            (loss := session.model(torch.eye(8)).square().mean()).backward()
            step.record(loss)
        with step.update():
            as_one(optimizer).step()
        for each in averages:
            for value, now in zip(each.values, each.now(), strict=True):
                value.lerp_(now, 0.5)
    if export:
        session.export(export)


def launch(kind, steps, view=None, shards=True, export=None, **options):
    """This worker's weights and average."""
    mesh, model = sharded.mesh_of_pods(), sharded.network()
    os.environ["COTUNE_PORT"] = agreed_port()
    parameters = [*(sharded.shard(model, mesh) if shards else model).parameters()]
    optimizer = torch.optim.SGD(parameters, 0.05, 0.9)
    if kind == "zero":
        optimizer = ZeroRedundancyOptimizer(parameters, torch.optim.Adam, mesh.get_group("inside"))
    elif kind != "stock":
        optimizer = LocalMomentum(parameters, dist.get_rank() * (kind == "by rank"))
    shared = {"average": Average(model, view)} if view else {}
    session = Session(model, optimizer, max_steps=steps, shared=shared, pin=(32, 1), **options)
    train(session, optimizer, shared.values(), export)
    held = *model.parameters(), *(shared["average"].values if view else ())
    return torch.cat([local(it.detach()).flatten() for it in held]).numpy()


def test_it_resumes_as_an_unbroken_run(issue_ticket, tmp_path):
    unbroken = in_pods(Launcher(tmp_path, "ddp"), 2, 2).run(launch, "local", 6, local)
    launcher = in_pods(on_cluster(issue_ticket, tmp_path), 4, 2)
    launcher.run(launch, "local", 3, local)
    for found, right in zip(launcher.run(launch, "local", 6, local), 2 * unbroken, strict=True):
        np.testing.assert_allclose(found, right, atol=1e-6)


def on_another_mesh(folder):
    launch("local", 2, export=folder)
    os.environ["POD_SIZE"] = "1"
    try:
        launch("local", 4, resume=folder)
    except InputError as error:
        return str(error)


def test_another_mesh_is_refused(tmp_path):
    for error in in_pods(Launcher(tmp_path, "cotune"), 2, 2).run(on_another_mesh, tmp_path):
        assert "only the same sharding" in error


def test_state_that_differs_between_pods_is_refused(tmp_path):
    with pytest.raises(RuntimeError, match="its state differs by rank"):
        in_pods(Launcher(tmp_path, "cotune"), 2, 1).run(launch, "by rank", 4)


def across_shardings(folder):
    launch("zero", 2, shards=False, export=folder / "zero")
    options = {"stage": "second", "resume": folder / "zero"}
    unbroken = launch("stock", 4, **options)
    launch("stock", 2, shards=False, export=folder / "plain", **options)
    resumed = launch("stock", 4, stage="second", resume=folder / "plain")
    np.testing.assert_allclose(resumed, unbroken, atol=1e-6)


def with_a_list(folder):
    launch("stock", 2, torch.detach, shards=False, export=folder)
    resumed = launch("stock", 4, torch.detach, resume=folder)
    np.testing.assert_allclose(resumed, launch("stock", 4, torch.detach), atol=1e-6)


@pytest.mark.parametrize("script", [across_shardings, with_a_list])
def test_what_fits_another_sharding_goes_on(tmp_path, script):
    in_pods(Launcher(tmp_path, "cotune"), 2, 2).run(script, tmp_path)


def with_a_late_whole_copy(folder):
    mesh, held, model = sharded.mesh_of_pods(), Held(), sharded.network()
    held.value = [it.detach().clone() for it in model.parameters()]
    Session(model, torch.optim.SGD(model.parameters()), shared={"it": held}).export(folder)
    dist.barrier()
    held.value, model = None, sharded.shard(sharded.network(), mesh)
    Session(model, torch.optim.SGD(model.parameters()), shared={"it": held}, resume=folder)
    return {type(it).__name__ for it in held.value}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sharded one would look the same")
def test_a_whole_average_that_is_made_late_stays_whole(tmp_path):
    launcher = in_pods(Launcher(tmp_path, "cotune"), 2, 2)
    assert launcher.run(with_a_late_whole_copy, tmp_path / "export") == [{"Tensor"}] * 2


def under_lightning(steps, folder):
    import lightning

    from cotune.lightning import Trainer
    from tests.pytorch.test_lightning_like_stock import QUIET

    class Module(lightning.LightningModule):
        def training_step(self, rows):
            return self.model(rows).square().mean()

        def configure_optimizers(self):
            return ZeroRedundancyOptimizer(self.parameters(), torch.optim.Adam, lr=0.01)

    os.environ |= {"LOCAL_RANK": os.environ["RANK"], "LOCAL_WORLD_SIZE": "2", "GROUP_RANK": "0"}
    os.environ["TORCHELASTIC_RUN_ID"] = "test"
    (module := Module()).model = sharded.network()
    options = QUIET | {"devices": 2, "max_steps": steps, "default_root_dir": folder}
    Trainer(**options).fit(module, torch.utils.data.DataLoader(torch.eye(8)))
    return sharded.whole_weights(module)


def test_lightning_resumes_a_sharded_optimizer(issue_ticket, tmp_path):
    pytest.importorskip("lightning.pytorch")
    launcher, unbroken = (in_pods(on_cluster(issue_ticket, tmp_path), 2, 2) for _ in range(2))
    launcher.run(under_lightning, 3, tmp_path)
    np.testing.assert_array_equal(
        *(it.run(under_lightning, 6, tmp_path) for it in (launcher, unbroken))
    )

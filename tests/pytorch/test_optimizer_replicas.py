"""An optimizer whose state differs by rank is refused, and that state is never acknowledged."""

import os
from contextlib import suppress

import pytest
import torch
import torch.distributed as dist

from cotune.core.errors import CotuneError
from cotune.torch import Job
from tests.pytorch import toys
from tests.pytorch.hosting import Crash, on_cluster
from tests.pytorch.launching import Launcher


class Halves(torch.optim.Optimizer):
    """Each of two ranks has the momentum of half of every tensor's rows."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.02})

    @torch.no_grad()
    def step(self):
        for weight in self.param_groups[0]["params"]:
            gradient = weight.grad.chunk(2)[dist.get_rank()]
            speed = self.state[weight].setdefault("speed", torch.zeros_like(gradient))
            weight.chunk(2)[dist.get_rank()].sub_(speed.mul_(0.9).add_(gradient), alpha=0.02)
            for owner, rows in enumerate(weight.chunk(2)):
                dist.broadcast(rows, owner)


class Parting(torch.optim.SGD):
    """From step `parts_at` on, it keeps something of its rank's. It makes no exchange."""

    def __init__(self, parameters, parts_at=1000):
        super().__init__(parameters, 0.02, momentum=0.9)
        self.parts_at = parts_at

    def step(self):
        super().step()
        state = self.state[self.param_groups[0]["params"][0]]
        state["steps"] = state.get("steps", 0) + 1
        state["own"] = torch.tensor(float(os.environ["RANK"]) * (state["steps"] >= self.parts_at))


class Momentum(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.02})

    @torch.no_grad()
    def step(self):
        for weight in self.param_groups[0]["params"]:
            speed = self.state[weight].setdefault("speed", torch.zeros_like(weight))
            weight.sub_(speed.mul_(0.9).add_(weight.grad), alpha=self.param_groups[0]["lr"])


def train(kind, arguments=(), options=None, leaves_at=None):
    """The results of its steps, and the error that ended them."""
    model, results = toys.classifier(), []
    optimizer = kind(model.parameters(), *arguments)

    def after_step(result):
        results.append(result)
        if result.step == leaves_at:
            job.step_done()
            raise Crash

    try:
        job = Job(model, optimizer, toys.points(400), **{"max_steps": 14, **(options or {})})
        with suppress(Crash):
            toys.train(job, model, after_step)
    except CotuneError as error:
        return results, str(error)
    return results, ""


def with_a_group():
    dist.init_process_group("gloo")
    return train(Halves)


@pytest.mark.parametrize("engine", ["cotune", "ddp"])
def test_one_that_shards_its_state_is_refused_within_its_first_step(engine, tmp_path):
    for results, error in Launcher(tmp_path, engine).run(with_a_group):
        assert not results and "Halves is not supported: its state differs by rank" in error


@pytest.mark.parametrize(("parts_at", "steps"), [(1, 1), (3, 4)])
def test_state_that_differs_is_found_without_a_process_group(parts_at, steps, tmp_path):
    for results, error in Launcher(tmp_path, "cotune").run(train, Parting, [parts_at]):
        assert len(results) == steps and "Parting is not supported" in error


def parting_late(folder):
    dist.init_process_group("gloo")
    first_steps = {}
    for job, parts_at, leaves_at in ("end", 10, None), ("exit", 10, 12), ("sound", 1000, 12):
        with on_cluster(folder, f"parting-{job}"):
            _, error = train(Parting, [parts_at], leaves_at=leaves_at)
            assert leaves_at or "Parting is not supported" in error
        with on_cluster(folder, f"parting-{job}"):
            first_steps[job] = train(Parting)[0][0].step
    return first_steps


def test_state_that_begins_to_differ_between_two_votes_on_it_is_not_saved(on_two_workers):
    first_steps, _ = on_two_workers("parting-", ["end", "exit", "sound"], parting_late)
    assert first_steps == {"end": 1, "exit": 1, "sound": 13}


def test_streaming_pods_have_states_of_their_own(issue_ticket, tmp_path):
    launcher = Launcher(tmp_path, "cotune", workers=4)
    issue_ticket("own-momentum", launcher.environment["COTUNE_TICKET"])
    launcher._pods = 2
    for steps in 14, 20:
        options = {"pin": (4, 1, "split"), "max_steps": steps}
        for results, error in launcher.run(train, Momentum, (), options):
            assert not error and results[-1].setting.streams
            assert len(results) == (14 if steps == 14 else 6)

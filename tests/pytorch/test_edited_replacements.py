"""A replacement comes from a script that was edited meanwhile, or from another kind of machine."""

import os
import time

import pytest
import torch
from torch.utils.data import DataLoader, DistributedSampler

from cotune.torch import Job
from tests.pytorch.test_resume import Holder
from tests.pytorch.test_ways_out import launch  # noqa: F401
from tests.pytorch.toys import classifier, points, train


class Remembering(torch.optim.Optimizer):
    """As under Lion, its state can differ for long before its weights do."""

    def __init__(self, parameters, nudge):
        super().__init__(parameters, {"lr": 0.01})
        self._nudge = nudge

    @torch.no_grad()
    def step(self):
        for weight in self.param_groups[0]["params"]:
            self.state[weight].setdefault("sum", torch.zeros(())).add_(1 + self._nudge)
            weight.sub_(weight.grad, alpha=0.01)


def script(folder, batch=4, nudge=0.0, options=None):
    model, options = classifier(), {"max_steps": 10**5, "pin": (32, 1)} | (options or {})
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    optimizer.register_step_post_hook(lambda *_: model[0].bias.data.add_(nudge))
    job = Job(model, optimizer, DataLoader(points().dataset, batch), **options)
    return steps_until_stopped(folder, job, model)


def sampled_script(folder, seed=0, nudge=0.0, options=None, by_rank=0):
    model, data, rank = classifier(), points().dataset, int(os.environ["RANK"])
    loader = DataLoader(
        data, 4, sampler=DistributedSampler(data, 2, rank, seed=seed + by_rank * rank)
    )
    options = {"held_out_target": 0.3, "pin": (32, 1)} | (options or {})
    job = Job(model, Remembering(model.parameters(), nudge), loader, **options)
    return steps_until_stopped(folder, job, model)


def steps_until_stopped(folder, job, model):
    def after_step(_):
        if job.own_steps > 3:
            (folder / "trains").touch()
        time.sleep(0.02)
        if (folder / "stop").exists():
            job.stop()

    return [it.step for it in train(job, model, after_step) if it.applied]


EDITS = {"max_steps": 10**6}, {"max_grad_norm": 0.1}, {"accumulation": 2}
CASES = {
    "options": (script, 1, [(8,), *((4, 0.0, each) for each in EDITS), (4, 1e-6)]),
    "stage": (sampled_script, 0, [(0, 0.0, {"stage": "two"})]),
    "target": (sampled_script, 1, [(0, 0.0, {"held_out_target": 0.7})]),
    "order": (sampled_script, 1, [(1,)]),
    "order of rank 0": (sampled_script, 0, [(1,)]),
    "moments": (sampled_script, 1, [(0, 0.5)]),
    "moments of rank 0": (sampled_script, 0, [(0, 0.5)]),
}
REFUSALS = r"another model, settings|round differently|another seed"


@pytest.mark.parametrize("case", CASES)
def test_it_ends_only_itself(launch, tmp_path, case):  # noqa: F811
    script, odd, misfits = CASES[case]
    workers = [launch.start(rank, script, tmp_path) for rank in (1 - odd, odd)]
    try:
        while not (tmp_path / "trains").exists():
            time.sleep(0.05)
        for arguments in misfits:
            workers[-1].kill()
            workers.append(launch.start(odd, script, tmp_path, *arguments))
            workers[-1].process.join(40)
            assert not workers[-1].process.is_alive()
            with pytest.raises(RuntimeError, match=REFUSALS):
                workers[-1].result()
        (tmp_path / "stop").touch()
        steps = workers[0].result()
    finally:
        for worker in workers:
            worker.kill()
    assert steps == list(range(1, len(steps) + 1))


def steps_of_replacement(launch, folder, script, first, second, asked=-1):  # noqa: F811
    (later := folder / "later").mkdir()
    workers = [launch.start(rank, script, folder, *first) for rank in (0, 1)]
    try:
        while not (folder / "trains").exists():
            time.sleep(0.05)
        workers[1].kill()
        (later / "stop").touch()
        workers.append(launch.start(1, script, later, *second))
        return workers[asked].result()
    finally:
        for worker in workers:
            worker.kill()


def test_ranks_that_always_had_seeds_of_their_own_are_still_replaced(launch, tmp_path):  # noqa: F811
    apart = 0, 0.0, None, 1
    assert steps_of_replacement(launch, tmp_path, sampled_script, apart, apart)


def script_with_state(folder, seed):
    """A kill takes that with it. With only a generator there, the job would not go back."""
    return sampled_script(folder, seed, options={"state": {"own": Holder(1)}})


def test_another_order_is_refused_though_the_job_goes_back_to_its_start(launch, tmp_path):  # noqa: F811
    """It ends only itself, and the job goes on with the next replacement."""
    workers = [launch.start(rank, script_with_state, tmp_path, 0) for rank in (0, 1)]
    try:
        while not (tmp_path / "trains").exists():
            time.sleep(0.05)
        workers[1].kill()
        workers.append(launch.start(1, script_with_state, tmp_path, 1))
        with pytest.raises(RuntimeError, match="another seed"):
            workers[2].result()
        (later := tmp_path / "later").mkdir()
        (later / "stop").touch()
        workers.append(launch.start(1, script_with_state, later, 0))
        again, steps = workers[3].result(), workers[0].result()
    finally:
        for worker in workers:
            worker.kill()
    assert again[0] == 1 and steps[-len(again) :] == again


class Passes:
    count = 0

    def state_dict(self):
        return {"count": self.count}

    def load_state_dict(self, state):
        self.count = state["count"]

    def add(self, *_):
        self.count += 1


def script_with_state_on_rank_0(folder):
    passes, has_state = Passes(), os.environ["RANK"] == "0"
    torch.nn.modules.module.register_module_forward_hook(passes.add)
    steps = sampled_script(folder, options={"state": {"passes": passes}} if has_state else {})
    return steps, passes.count


def test_one_rank_alone_may_pass_state_and_the_others_do_not_go_on_without_it(launch, tmp_path):  # noqa: F811
    workers = [launch.start(rank, script_with_state_on_rank_0, tmp_path) for rank in (0, 1)]
    try:
        deadline = time.monotonic() + 60
        while not (tmp_path / "trains").exists():
            assert time.monotonic() < deadline
            time.sleep(0.05)
        workers[0].kill()
        (later := tmp_path / "later").mkdir()
        (later / "stop").touch()
        workers.append(launch.start(0, script_with_state_on_rank_0, later))
        (again, _), (steps, _) = workers[2].result(), workers[1].result()
    finally:
        for worker in workers:
            worker.kill()
    assert again[0] == 1 and steps[-len(again) :] == again

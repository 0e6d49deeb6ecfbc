"""A mirrored or rested step is tallied by one pod, and must be judged as a summed one is."""

import math
import os
import time

import pytest
import torch
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, Subset

from cotune.torch import Job, Resumable, Session
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.sharded import mesh_of_pods
from tests.pytorch.test_edited_replacements import (
    Holder,
    sampled_script,
    steps_of_replacement,
)
from tests.pytorch.test_mirroring import MIRRORS, Counting, launch, train
from tests.pytorch.toys import classifier, points
from tests.pytorch.toys import train as loop

MIRROR, REST = (32, 1, "mirror"), (32, 1, "rest")


def own_rows(pin):
    rank, model = int(os.environ["RANK"]), classifier()
    loader = DataLoader(Subset(points(96).dataset, range(48 * rank, 48 * rank + 48)), 4)
    job = Job(model, torch.optim.SGD(model.parameters(), 0.1), loader, epochs=2, pin=pin)
    with pytest.raises(Exception, match="hold different data"):
        loop(job, model)
    return job.own_steps


def test_a_job_whose_ranks_hold_different_data_does_not_rest(issue_ticket, tmp_path):
    assert on_cluster(issue_ticket, tmp_path).run(own_rows, REST) == [0, 0]


def meets_nan(pin, bad):
    """`bad` are the steps and ranks whose batches have no finite loss."""
    model, (inputs, labels) = classifier(), points(64).dataset.tensors
    spoiled = torch.zeros(8, 2, 4)
    for step, rank in bad:
        spoiled[step - 1, rank] = math.nan
    loader = DataLoader([*zip(inputs, labels, spoiled.flatten(), strict=True)], 4)
    job = Job(model, torch.optim.SGD(model.parameters(), 0.1), loader, epochs=1, pin=pin)
    result = None
    for step in job.steps():
        for inputs, labels, terms in step:
            step.backward(cross_entropy(model(inputs), labels) + terms.sum(), count=1)
        result = step.commit()
    return job.outcome, result and result.non_finite_ranks


@pytest.mark.parametrize("pin", [MIRROR, REST])
def test_a_last_step_in_which_every_loss_is_nan_is_not_saved(issue_ticket, tmp_path, pin):
    with pytest.raises(RuntimeError, match="step 8 is not saved"):
        on_cluster(issue_ticket, tmp_path).run(meets_nan, pin, [(8, 0), (8, 1)])


@pytest.mark.parametrize(("pin", "named"), [(MIRROR, (1,)), (REST, (0,))])
def test_a_bad_batch_beside_a_good_one_spoils_no_last_step(issue_ticket, tmp_path, pin, named):
    ends = on_cluster(issue_ticket, tmp_path).run(meets_nan, pin, [(7, 1), (8, 1)])
    assert ends[0] == ("finished", named)


def sampled(folder, seed, pin, has_state):
    options = {"pin": pin} | ({"state": {"own": Holder(1)}} if has_state else {})
    return sampled_script(folder, seed, options=options)


@pytest.mark.parametrize("has_state", [False, True])
def test_a_replacement_with_another_order_is_refused(issue_ticket, tmp_path, has_state):
    first, second = ((seed, MIRROR, has_state) for seed in (0, 1))
    with pytest.raises(RuntimeError, match="another seed"):
        steps_of_replacement(on_cluster(issue_ticket, tmp_path), tmp_path, sampled, first, second)


def reports_at_the_end():
    model = classifier()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    job = Job(model, optimizer, points(), max_steps=8, held_out_target=1.0, pin=MIRROR)

    def after_step(_):
        if job.own_steps == 8 and job.rank == 1:
            job.report(0.0)

    return [it.outcome for it in loop(job, model, after_step)], job.outcome


def test_a_last_report_from_outside_the_leads_pod_counts(tmp_path):
    assert launch(tmp_path, reports_at_the_end) == [((["applied"] * 8, "reached"),) * 2]


def moves_a_teacher():
    model = classifier()
    model.teacher = nn.Parameter(torch.ones(8), requires_grad=False)
    job = Job(model, torch.optim.SGD(model[0].parameters(), 0.1), points(), max_steps=8, pin=MIRROR)
    replicas = 0
    for step in job.steps():
        for inputs, labels in step:
            step.backward(cross_entropy(model(inputs * model.teacher), labels), count=1)
            replicas += step.is_replica
        if step.commit().applied:
            model.teacher.data.mul_(0.9)
    return replicas, job._learner.mirror.refusal


def test_a_write_between_steps_is_not_blamed_on_the_passes(tmp_path):
    assert launch(tmp_path, moves_a_teacher) == [((8, ""), (8, ""))]


def on_machines(machines, run, *given):
    os.environ["COTUNE_MACHINE"] = machines[int(os.environ["RANK"])]
    return run(*given)


def test_buffers_come_from_the_first_place_whichever_worker_has_it(tmp_path):
    launcher = Launcher(tmp_path, "cotune", 6)
    launcher.environment["POD_SIZE"] = 3
    ranks = launcher.run(on_machines, "abbccd", train, MIRRORS, Counting, even_points)
    assert all(it["replicas"] == it["passes"] == 8 for it in ranks)


def even_points():
    return points(96)


class Dropping(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers, self.head = nn.ModuleList(nn.Linear(8, 8) for _ in range(4)), nn.Linear(8, 3)
        self.noise, self.drawn = torch.Generator(), []

    def forward(self, inputs):
        used = torch.randperm(4)[:3].tolist()
        self.drawn = used, torch.rand((), generator=self.noise).item()
        for number in used:
            inputs = inputs + self.layers[number](inputs).tanh()
        return self.head(inputs)


def drops_layers():
    mesh = mesh_of_pods()
    torch.manual_seed(0)
    model, drawn = Dropping(), []
    model.noise.manual_seed(int(os.environ["RANK"]))
    for part in *model.layers, model:
        fully_shard(part, mesh=mesh)
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    session = Session(model, optimizer, Resumable(points(192)), max_steps=6, pin=MIRROR)
    for step in session.steps():
        for inputs, labels in step:
            (loss := cross_entropy(model(inputs), labels)).backward()
            step.record(loss)
            drawn.append(model.drawn)
        with step.update():
            optimizer.step()
    return drawn


@pytest.mark.parametrize("machines", ["aabb", "aabcdd"])
def test_a_sharded_pods_workers_draw_alike_where_their_script_does(tmp_path, machines):
    launcher = Launcher(tmp_path, "cotune", len(machines))
    launcher.environment["POD_SIZE"] = len(machines) // 2
    first, second, *_ = launcher.run(on_machines, machines, drops_layers)
    assert len(first) == 12
    assert [used for used, _ in first] == [used for used, _ in second]
    assert len({tuple(used) for used, _ in first}) > 1
    assert len({noise for _, noise in first + second}) == 24


def minds_its_rank(folder):
    """It can have no twins, so its script's own terms offer no step that repeats passes."""
    model, replicas = classifier(), 0
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    job = Job(model, optimizer, points(), max_steps=10**5, resize_batches=True)
    since_first = 0
    for step in job.steps():
        for inputs, labels in step:
            step.backward(cross_entropy(model(inputs), labels) * (1 + job.rank), count=1)
            replicas += step.is_replica
        step.commit()
        (folder / "trains").touch()
        time.sleep(0.01)
        if (since_first := since_first + bool(replicas)) == 60:
            job.stop()
    return replicas


def test_mirroring_that_an_operator_has_allowed_ends_when_its_checks_fail(
    cotune, issue_ticket, tmp_path
):
    launcher = on_cluster(issue_ticket, tmp_path)
    workers = [launcher.start(rank, minds_its_rank, tmp_path) for rank in (0, 1)]
    try:
        while not (tmp_path / "trains").exists():
            time.sleep(0.05)
        cotune("terms", launcher.job, "mirror=true")
        cotune("pin", launcher.job, "--bits", "32", "--landing", "mirror")
        assert all(0 < worker.result() < 10 for worker in workers)
    finally:
        for worker in workers:
            worker.kill()

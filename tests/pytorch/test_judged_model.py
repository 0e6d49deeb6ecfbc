"""A job that has reached its target ends with the very weights and buffers that were judged."""

from copy import deepcopy

import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from torch.nn.functional import cross_entropy

from cotune.core.configuration import Setting
from cotune.torch import Job
from cotune.torch.checkpoint.snapshots import bundle
from tests.pytorch.emulating import STREAMED, SUMMED, trained
from tests.pytorch.launching import Launcher
from tests.pytorch.sharded import mesh_of_pods, network, shard, whole_weights
from tests.pytorch.test_aborted_updates import checkpoint, take_up
from tests.pytorch.test_average import job_of, path
from tests.pytorch.toys import classifier, points, train, weights

LOSSY = Setting(0.35, 1, landing="split")
LATEST = {"average_weights": False}


class Counting(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("seen", torch.zeros(()))

    def forward(self, inputs):
        self.seen += len(inputs)
        return inputs


def normalised():
    return nn.Sequential(nn.BatchNorm1d(8), classifier())


def counting():
    return nn.Sequential(Counting(), normalised())


def judge(job):
    job.pods[1].script.job.report(0.0)
    return deepcopy(job.model.state_dict())


def assert_ends_with(job, judged, folder):
    trained(job, 1)
    for pod in job.pods:
        assert pod.learner.has_ended and pod.learner.reached_target
        torch.testing.assert_close(pod.script.model.state_dict(), judged, rtol=0, atol=0)
        pod.script.job.export(folder)
    torch.testing.assert_close(load_file(folder / "model.safetensors"), judged, rtol=0, atol=0)


@pytest.mark.parametrize("before", [LOSSY, SUMMED], ids=str)
@pytest.mark.parametrize("after", [LOSSY, SUMMED], ids=str)
@pytest.mark.parametrize(
    "options",
    [{"model_of": counting}, {"model_of": normalised, **LATEST}, {"max_steps": 99}],
    ids=["a buffer changes", "no average", "a budget"],
)
def test_whatever_step_comes_next(tmp_path, before, after, options):
    path(job := job_of(before, **options), 20)
    judged, job.setting = judge(job), after
    assert_ends_with(job, judged, tmp_path)


@pytest.mark.parametrize("is_judged_first", [True, False])
@pytest.mark.parametrize("after", [LOSSY, SUMMED], ids=str)
def test_a_checkpoints_settling_comes_between(tmp_path, is_judged_first, after):
    unsettled = path(job := job_of(LOSSY, **LATEST), 20)[-1]
    judged = is_judged_first and judge(job)
    job.finish()
    assert (weights(job.model) != unsettled).any()
    judged, job.setting = judged or judge(job), after
    assert_ends_with(job, judged, tmp_path)


@pytest.mark.parametrize("settles", [True, False])
def test_a_relaunch_comes_between(tmp_path, settles):
    path(job := job_of(LOSSY, **LATEST), 20)
    judged, again = judge(job), job_of(LOSSY, **LATEST)
    if settles:
        job.finish()
    for pod, new in zip(job.pods, again.pods, strict=True):
        own = pod.script.job.boundary.own_part()
        take_up(new, [*checkpoint(job)[:-1], bundle(20, {pod.learner.rank: own})])
    assert_ends_with(again, judged, tmp_path)


def test_the_last_evaluation_of_a_budget_is_of_the_final_model(tmp_path):
    path(job := job_of(LOSSY, max_steps=20), 20)
    assert_ends_with(job, judge(job), tmp_path)


def test_a_job_that_trains_on_to_a_lower_target_has_lost_no_step(tmp_path):
    def job_for(target, **options):
        torch.manual_seed(0)
        optimizer = torch.optim.SGD((model := classifier()).parameters(), 0.1, momentum=0.9)
        return Job(model, optimizer, points(), held_out_target=target, **options), model

    job, model = job_for(1.0)
    train(job, model, lambda result: result.step == 2 and job.report(1.0))
    job.export(tmp_path)
    ends = [job_for(0.5, max_steps=6, resume=tmp_path), job_for(0.5, max_steps=6)]
    assert [len(train(*each)) for each in ends] == [3, 6]
    assert (weights(ends[0][1]) == weights(ends[1][1])).all()


def test_a_job_whose_only_streamed_step_is_its_last_ends_with_that_step():
    def ends(**options):
        path(job := job_of(SUMMED, **options), 5)
        job.setting = Setting(1, 1, landing="late")
        job.pods[0].script.job.stop()
        return weights(trained(job, 1))

    assert (ends() == ends(**LATEST)).all()


def mirroring_after_a_judged_average(folder):
    model = classifier()
    options = {"held_out_target": 0.0, "mirror": True, "pin": (32, 1, "mirror"), "resume": folder}
    job = Job(model, torch.optim.SGD(model.parameters(), 0.5, 0.5), points(400), **options)
    job._learner.claims_target = job.rank == 1
    train(job, model)
    return job.outcome, weights(model).tolist()


def test_a_move_to_mirroring_keeps_the_average_that_another_pod_has_judged(tmp_path):
    path(job := job_of(STREAMED))
    job.finish()
    for pod in job.pods:
        pod.script.job.export(tmp_path / "export")
    ends = Launcher(tmp_path, "cotune").run(mirroring_after_a_judged_average, tmp_path / "export")
    assert ends == [("reached", weights(job.model).tolist())] * 2


def evaluating_before_a_pass(calls_modules):
    from tests.pytorch.accelerate_scripts import make_accelerator

    accelerator = make_accelerator({"pin": (0.35, 1, "split"), "held_out_target": 0.0})
    torch.manual_seed(0)
    model = nn.Linear(8, 4)
    given = accelerator.prepare(model, torch.optim.Adam(model.parameters(), 0.05), points(400))
    prepared, optimizer, loader = given
    for number, (inputs, labels) in enumerate(loader):
        if number == 12:
            with torch.no_grad():
                model(inputs)
            judged = weights(model).tolist()
            accelerator.job.report(0.0)
        scores = prepared(inputs) if calls_modules else inputs @ model.weight.T + model.bias
        accelerator.backward(cross_entropy(scores, labels))
        optimizer.step()
        optimizer.zero_grad()
    streams = accelerator.job.metrics()["cotune/streaming"]
    accelerator.end_training()
    return judged, weights(model).tolist(), bool(streams)


@pytest.mark.parametrize("calls_modules", [True, False])
def test_accelerate_shows_the_agreed_model_before_a_steps_first_pass(tmp_path, calls_modules):
    pytest.importorskip("accelerate")
    first, second = Launcher(tmp_path, "cotune").run(evaluating_before_a_pass, calls_modules)
    assert first == second and first[0] == first[1] and first[2] == calls_modules


def judging_outside_the_leads_pod():
    model, judged = classifier(), []
    options = {"held_out_target": 0.0, "mirror": True, "pin": (32, 1, "mirror")}
    job = Job(model, torch.optim.SGD(model.parameters(), 0.5), points(400), **options)

    def judge_once(result):
        if (job.rank, result.step) == (1, 12):
            judged.extend(weights(model).tolist())
            job.report(0.0)

    train(job, model, judge_once)
    return judged == weights(model).tolist()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no mirrored step carries that word")
def test_so_does_a_mirroring_job_that_only_another_pod_judges(tmp_path):
    assert Launcher(tmp_path, "cotune").run(judging_outside_the_leads_pod)[1]


def judging_a_sharded_model():
    shard(model := network(), mesh_of_pods()["inside"])
    job = Job(model, torch.optim.SGD(model.parameters(), 0.1), points(96), held_out_target=0.0)
    seen = []
    train(job, model, lambda _: seen.append(whole_weights(model)) or job.report(0.0))
    return bool((seen[0] == whole_weights(model)).all())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no slice holds a second set")
def test_so_does_a_sharded_job(tmp_path):
    (launcher := Launcher(tmp_path, "cotune")).environment["POD_SIZE"] = 2
    assert all(launcher.run(judging_a_sharded_model))

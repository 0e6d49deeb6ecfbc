"""A streaming job that ends only at a target that its script judges shows it averaged weights."""

import os
import signal
import time
from copy import deepcopy
from itertools import count
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from torch.utils.data import DataLoader

from cotune.core.configuration import Setting
from cotune.history.check import check
from cotune.history.files import read_history
from cotune.torch import Job
from cotune.torch.checkpoint.average import gain_at
from cotune.torch.checkpoint.snapshots import read_folder
from cotune.torch.sharding import update
from cotune.torch.sharding.group import MachineGroup
from tests.pytorch.emulating import STREAMED, SUMMED, Script, emulated, trained
from tests.pytorch.killing import KILLED_AT, kill, on_cluster, signal_and_wait
from tests.pytorch.test_aborted_updates import abort, checkpoint, lend, reopen, take_up
from tests.pytorch.test_losses import once
from tests.pytorch.test_pod_weights import loss_of
from tests.pytorch.test_sharded_updates import assert_no_step_was_lost, on_one_machine
from tests.pytorch.toys import classifier, points, weights

STEPS = 40
# Coding then leaves almost nothing out.
ON_TIME = Setting(32, 1, landing="on-time")


def job_of(setting=STREAMED, model_of=classifier, rate=None, **options):
    def script(_):
        optimizer = torch.optim.SGD((model := model_of()).parameters(), 0.5, momentum=0.5)
        given = {"epochs": None, "held_out_target": 0.0, "steady_rate": True} | options
        given["lr"] = rate and (lambda _: 0.5 * rate(made.job.progress.step))
        return (made := Script(model, optimizer, points(400), loss_of, **given))

    job = emulated(script, setting)
    for pod in job.pods:
        pod.learner.batches.keeps_marks = True
    return job


def path(job, steps=STEPS):
    return np.array([(job.step(), weights(job.model))[1] for _ in range(steps)])


def averaged(values):
    averages = [*values[:2].astype(float)]
    for step, latest in enumerate(values[2:], 3):
        averages.append(averages[-1] + gain_at(step) * (latest - averages[-1]))
    return np.array(averages)


def test_the_script_sees_the_average_and_the_training_is_the_same():
    plain = path(job_of(average_weights=False))
    assert np.abs(plain[-1] - averaged(plain)[-1]).max() > 0.01
    np.testing.assert_allclose(path(job_of()), averaged(plain), atol=1e-5)


@pytest.mark.parametrize(
    "options", [{"max_steps": 1000}, {"held_out_target": None, "target_loss": 0.0}]
)
def test_no_other_job_averages(options):
    assert (path(job_of(**options)) == path(job_of(average_weights=False))).all()


def test_it_ends_once_the_rate_has_fallen():
    def rate(step):
        return 1 if step < 20 else 0.5

    shown, plain = path(job_of(rate=rate)), path(job_of(rate=rate, average_weights=False))
    assert (shown[19] != plain[19]).any() and (shown[20:] == plain[20:]).all()


def test_running_statistics_span_as_many_steps_as_the_weights():
    class Drifting(nn.BatchNorm1d):
        """Its batches' mean is their number."""

        def forward(self, inputs):
            return super().forward(inputs - inputs.mean(0) + self.num_batches_tracked)

    job = job_of(model_of=lambda: nn.Sequential(Drifting(8, momentum=1.0), classifier()))
    mean = trained(job, 100)[0].running_mean
    np.testing.assert_allclose(mean, averaged(np.arange(100))[-1], atol=0.5)


@pytest.mark.parametrize("setting", [STREAMED, SUMMED], ids=["streams on", "unites"])
@pytest.mark.parametrize("cut", [1, 0.5])
def test_the_job_ends_with_the_model_that_met_the_target(setting, cut):
    def model():
        return nn.Sequential(nn.BatchNorm1d(8), classifier())

    path(job := job_of(model_of=model, rate=lambda step: 1 if step < STEPS else cut))
    judged = deepcopy(job.model.state_dict())
    job.pods[1].script.job.report(0.0)
    job.setting = setting
    trained(job, 1)
    assert job.pods[0].learner.has_ended
    for pod in job.pods:
        torch.testing.assert_close(pod.script.model.state_dict(), judged, rtol=0, atol=0)


def test_one_model_trains_on_from_the_latest_weights():
    def ends(**options):
        path(job := job_of(**options))
        job.setting = SUMMED
        return path(job, 3)

    assert (ends() == ends(average_weights=False)).all()


def restarted(shards, **options):
    for pod in (job := job_of(**options)).pods:
        take_up(pod, shards)
    return job


@pytest.mark.parametrize("settles", [False, True], ids=["export", "checkpoint"])
def test_a_save_holds_the_average_as_its_model_and_loses_neither_set(tmp_path, settles):
    def resumed(**options):
        before = path(job := job_of(**options))
        if settles:
            job.finish()
        for pod in job.pods:
            pod.script.job.export(tmp_path)
        saved = load_file(tmp_path / "model.safetensors")
        assert all(torch.equal(saved[name], it) for name, it in job.model.state_dict().items())
        shards = checkpoint(job) if settles else read_folder(tmp_path)
        return np.concatenate([before, path(restarted(shards, **options), 5)])

    np.testing.assert_allclose(resumed(), averaged(resumed(average_weights=False)), atol=1e-5)


@pytest.mark.parametrize("setting", [STREAMED, SUMMED], ids=["streams on", "unites"])
@pytest.mark.parametrize("loads_again", [False, True])
def test_a_target_met_just_after_a_relaunch_keeps_the_model_that_met_it(setting, loads_again):
    path(job := job_of())
    job = restarted(shards := checkpoint(job), setting=setting)
    judged = weights(job.model)
    job.pods[1].script.job.report(0.0)
    for pod in job.pods * loads_again:
        take_up(pod, shards)
    trained(job, 1)
    assert job.pods[0].learner.has_ended
    assert all((weights(pod.script.model) == judged).all() for pod in job.pods)


@pytest.mark.parametrize("meets_target", [False, True])
def test_an_evaluation_that_a_relaunch_repeats_is_of_the_average(meets_target):
    path(job := job_of())
    job.finish()
    average, shards, seen = weights(job.model), checkpoint(job), []
    for pod in (again := restarted(shards)).pods:

        def evaluate(script=pod.script):
            seen.append(weights(script.model))
            script.job.report(0.0 if meets_target else 1.0)

        pod.script.job._evaluate(evaluate)
    assert all((each == average).all() for each in seen)
    expected = [average] if meets_target else path(restarted(shards), 3)
    assert (path(again, len(expected)) == expected).all()


def test_a_finished_job_comes_back_with_the_average_and_trains_on_from_the_latest():
    def ends(**options):
        path(job := job_of(**options))
        job.pods[0].script.job.stop(reached_target=True)
        trained(job, 1)
        again = restarted(checkpoint(job), **options)
        assert (weights(again.model) == weights(job.model)).all()
        saved_again = again.pods[0].learner.state.pack()
        return path(restarted(saved_again, setting=SUMMED, held_out_target=-1.0, **options), 2)

    assert (ends() == ends(average_weights=False)).all()


@pytest.mark.parametrize("is_updated", [False, True])
def test_a_worker_that_joins_takes_both_sets(is_updated):
    def ends(is_replaced):
        path(job := job_of(ON_TIME))
        for pod in job.pods:
            abort(pod, ON_TIME, is_updated)
        if is_replaced:
            lend(job.pods[0], job.pods[0])
        reopen(job)
        path(job, 3)
        return [weights(pod.script.model) for pod in job.pods]

    first, second = ends(is_replaced=True)
    assert (first == second).all()
    np.testing.assert_allclose(first, ends(is_replaced=False)[0], atol=1e-3)


@pytest.mark.parametrize("resumes", [False, True])
@pytest.mark.parametrize("setting", [STREAMED, SUMMED])
def test_what_the_script_writes_is_kept(resumes, setting):
    path(job := job_of(rate=lambda _: 0.001))
    if resumes:
        job = restarted(checkpoint(job), rate=lambda _: 0.001)
    for pod in job.pods:
        pod.script.model[0].bias.data.fill_(5)
        pod.script.job.stop(reached_target=True)
    job.setting = setting
    np.testing.assert_allclose(trained(job, 1)[0].bias.detach(), 5, atol=0.01)


def test_an_average_begins_at_the_very_weights_of_its_first_two_steps():
    assert (path(job_of(), 2) == path(job_of(average_weights=False), 2)).all()


@pytest.mark.parametrize("settles", [False, True])
def test_a_job_that_meets_its_target_in_its_first_step_ends_with_that_model(settles):
    (judged,) = path(job := job_of(), 1)
    if settles:
        job.finish()
    for pod in job.pods:
        pod.script.job.stop(reached_target=True)
    assert (weights(trained(job, 1)) == judged).all()


def rising(folder, dies_at=(), after_step=lambda step: None):
    """Every step raises each weight by 1. Rank 3 dies as its machine averages, in these steps."""
    update.LEAST_VALUES, rank, seen = 0, int(os.environ["RANK"]), SimpleNamespace(shown={}, step=0)

    def gather(group, phase, content=b"", wait=MachineGroup.gather):
        is_due = (rank, phase) == (3, "average") and seen.step + 1 in dies_at
        if is_due and once(folder, f"died in {seen.step}"):
            os.kill(os.getpid(), signal.SIGKILL)
        return wait(group, phase, content)

    MachineGroup.gather, model = gather, nn.ParameterList([torch.zeros(3000), torch.zeros(70_000)])
    options = {"pin": (32, 1, "on-time"), "held_out_target": 0.0, "quorum": 1.0}
    options["checkpoint_every"] = 600 if dies_at else 0.01
    job = Job(model, torch.optim.SGD(model.parameters(), 1), DataLoader(range(4096)), **options)
    for step in job.steps():
        seen.step = job.progress.step
        for _ in step:
            step.backward(-sum(each.sum() for each in model), count=1)
        if (result := step.commit()).applied:
            seen.shown[result.step] = weights(model)
            job.report(STEPS - result.step)
            time.sleep(0.01)
            after_step(result.step)
    return seen.shown, weights(model)


def assert_averages(ends):
    expected = averaged(np.arange(1, STEPS + 1))
    for shown, last in ends:
        assert (last == ends[0][0][STEPS]).all()
        for step in shown.keys() - {STEPS + 1}:
            np.testing.assert_allclose(shown[step], expected[step - 1], atol=0.01)


def giving_up(folder, at):
    """Rank 3's wait fails, as for a paused worker, though the others find its note and go on."""
    turns, Job.script_steps = count(), at == "step"  # As in a session.

    def gather(group, phase, content=b"", wait=MachineGroup.gather):
        notes = wait(group, phase, content)
        if (os.environ["RANK"], phase) == ("3", at) and next(turns) == 23:
            time.sleep(0.3)
            (folder / "gave up").touch()
            return group.leave()
        return notes

    MachineGroup.gather = gather
    return rising(folder)


@pytest.mark.parametrize("phase", ["move", "step"])
def test_no_worker_writes_over_what_a_neighbour_goes_on_from(tmp_path, phase):
    assert_averages(on_one_machine(tmp_path, 4).run(giving_up, tmp_path, phase))
    assert (tmp_path / "gave up").exists()


def test_workers_that_share_the_average_keep_it_through_kills(tmp_path):
    launcher, dies_at = on_one_machine(tmp_path, 4), (2, 20)
    workers = [launcher.start(rank, rising, tmp_path, dies_at) for rank in range(4)]
    try:
        for _ in dies_at:
            workers[3].process.join(90)
            assert workers[3].process.exitcode == -signal.SIGKILL
            workers[3] = launcher.start(3, rising, tmp_path, dies_at)
        ends = [worker.result() for worker in workers]
    finally:
        for worker in workers:
            worker.kill()
    assert_averages(ends)
    assert_no_step_was_lost(tmp_path)


def preempt(step):
    if step == KILLED_AT:
        signal_and_wait()


@pytest.mark.parametrize("fault", ["killed", "pre-empted"])
def test_the_average_goes_on_in_the_next_launch(tmp_path, issue_ticket, fault):
    launcher = on_cluster(issue_ticket, tmp_path)
    if fault == "killed":
        kill(launcher, rising, tmp_path, ())
    else:
        for worker in [launcher.start(rank, rising, tmp_path, (), preempt) for rank in (0, 1)]:
            worker.process.join()
    assert_averages(ends := launcher.run(rising, tmp_path))
    assert 2 < min(ends[0][0]) < STEPS
    again = launcher.run(rising, tmp_path)
    assert all(not shown and (last == ends[0][1]).all() for shown, last in again)
    assert check(read_history(next(tmp_path.glob("job-*/history")))).violations == []

"""A streaming pod has updated for a step that is aborted, and its state is then taken up."""

import math

import pytest

from cotune.core.configuration import Setting
from cotune.lab.workloads.emulation import EmulatedJob
from cotune.worker.trainer import Commit
from tests.lab.workloads.test_emulation import WORKLOAD
from tests.pytorch.toys import weights

STREAMED, SUMMED = Setting(1, 1, landing="split"), Setting(32, 1)


def aborted(updated):
    job = EmulatedJob(WORKLOAD, STREAMED, seed=0)
    for _ in range(4):
        job.step()
    for rank, pod in enumerate(job.pods):
        pod.learner.batches.keeps_marks = True
        own = pod.contribute(STREAMED)
        if rank in updated:
            pod.streamed.update(Commit(own.tally), STREAMED, pod.sending(*STREAMED.parts()))
        pod.streamed.drop_step()
        pod.learner.resume()
    return job


def restarted(pod, setting, pods):
    with pod.streamed.pod_weights():
        shards = pod.learner.state.pack()
    job = EmulatedJob(WORKLOAD, setting, seed=0, pods=pods)
    for each in job.pods:
        with each.turn():
            each.learner.restore(shards)
    return job


def adders(job):
    """The ranks that add a gradient to the next step."""
    result = job.step()
    assert result.applied and math.isfinite(result.loss + result.grad_norm)
    return [rank for rank, pod in enumerate(job.pods) if pod.learner.gradients.used.any()]


@pytest.mark.parametrize("setting", [STREAMED, SUMMED])
@pytest.mark.parametrize(
    ("updated", "pods", "left"), [([0], 2, [1]), ([1], 4, [0, 1]), ([0, 1], 2, [])]
)
def test_once_pods_have_settled_only_the_rest_of_the_step_counts(setting, updated, pods, left):
    first = aborted(updated)
    first.finish()
    job = restarted(first.pods[0], setting, pods)
    assert adders(job) == left
    assert adders(job) == list(range(pods))
    assert job.pods[0].learner.state.progress.samples == 6 * WORKLOAD.batch_size


@pytest.mark.parametrize(("giver", "left"), [(0, []), (1, [0, 1])])
def test_one_pods_own_state_stands_for_the_whole_step_or_for_none_of_it(giver, left):
    first = aborted(updated=[0])
    job = restarted(first.pods[giver], SUMMED, pods=2)
    before = weights(job.model)
    assert adders(job) == left
    assert (weights(job.model) == before).all() == (not left)
    assert {state["step"].item() for state in job.optimizer.state.values()} == {5}
    assert first.pods[giver].learner.state.progress.spent == ()


def test_a_first_streamed_step_that_is_aborted_early_does_not_keep_the_job_from_streaming():
    job = EmulatedJob(WORKLOAD, SUMMED, seed=0)
    for pod in job.pods:
        pod.learner.batches.keeps_marks = True
        pod.contribute(STREAMED)
        pod.streamed.drop_step()
        pod.learner.resume()
    job.step()
    job.setting = STREAMED
    job.step()
    assert not any(pod.streamed._needs_one_model for pod in job.pods)

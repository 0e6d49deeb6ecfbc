"""Streaming pods are saved, aborted, left behind and taken back, and no sample counts twice.

The model has a weight for each sample, which training on that sample raises by 1.
"""

import math

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from cotune.core.configuration import Setting
from cotune.lab.workloads.emulation import EmulatedJob
from cotune.worker.trainer import Arrivals, Commit
from tests.lab.workloads.test_emulation import WORKLOAD
from tests.pytorch.emulating import SUMMED, Script, emulated, trained

SAMPLES, BATCH, STEPS = 64, 8, 4
# Each step's last pieces are still in flight when it ends.
LATE, ON_TIME = Setting(8, 1, landing="late"), Setting(8, 1, landing="on-time")
SPLIT = Setting(8, 1, landing="split")


def tallying(setting, pods=2, momentum=0.0):
    def script(_):
        model = nn.ParameterList([torch.zeros(SAMPLES)])
        optimizer = torch.optim.SGD(model.parameters(), BATCH * (1 - momentum), momentum)
        loader = DataLoader(range(SAMPLES), BATCH // pods)
        return Script(model, optimizer, loader, lambda it, batch: (-it[0][batch].sum(), len(batch)))

    job = emulated(script, setting, pods)
    for pod in job.pods:
        pod.learner.batches.keeps_marks = True
    return job


def counts(pod):
    return pod.script.model[0].round().int().tolist()


def once(samples):
    return [int(sample in samples) for sample in range(SAMPLES)]


def progress(pod):
    return pod.learner.state.progress


def abort(pod, setting, is_updated):
    own = pod.contribute(setting)
    if is_updated:
        pod.streamed.update(Commit(own.tally), setting, pod.sending(*setting.parts()))
    pod.streamed.drop_step()
    pod.learner.resume()


def aborted(updated, setting=LATE):
    job = tallying(setting)
    for _ in range(STEPS):
        job.step()
    for rank, pod in enumerate(job.pods):
        abort(pod, setting, rank in updated)
    return job


def restarted(pod, setting, pods, momentum=0.0):
    with pod.streamed.pod_weights():
        shards = pod.learner.state.pack()
    job = tallying(setting, pods, momentum)
    for each in job.pods:
        take_up(each, shards)
    return job


def take_up(pod, shards):
    pod.streamed.reset()
    with pod.turn():
        pod.streamed.load(pod.learner.restore(shards))


def settle(pods, shares):
    rests = [piece for pod in pods for piece in pod.streamed.send_rest(pod.sending(8))]
    assert len({pod.streamed.settle(Arrivals(rests, shares)) for pod in pods}) == 1


def lend(giver, taker):
    shared = b"".join(giver.learner.state.lend(0, 1, giver.streamed.state()))
    take_up(taker, [shared, giver.learner.state.pack()[1]])


@pytest.mark.parametrize(
    ("before", "setting"), [(LATE, LATE), (LATE, SUMMED), (SPLIT, SPLIT), (SPLIT, SUMMED)]
)
@pytest.mark.parametrize("pods", [1, 2, 4])
@pytest.mark.parametrize("updated", [[0], [1], [0, 1]])
def test_once_pods_have_settled_each_sample_counts_once_at_any_size(before, setting, pods, updated):
    first = aborted(updated, before)
    first.finish()
    trained(job := restarted(first.pods[0], setting, pods), SAMPLES // BATCH - STEPS)
    assert counts(job.pods[0]) == once(range(SAMPLES))
    assert progress(job.pods[0]).dropped_distances == 0


@pytest.mark.parametrize("setting", [SPLIT, SUMMED])
@pytest.mark.parametrize("settles", [False, True])
@pytest.mark.parametrize("giver", [0, 1])
def test_adamw_counts_an_aborted_step_once(setting, settles, giver):
    first = EmulatedJob(WORKLOAD, SPLIT, seed=0)
    for _ in range(STEPS):
        first.step()
    for rank, pod in enumerate(first.pods):
        pod.learner.batches.keeps_marks = True
        abort(pod, SPLIT, is_updated=rank == 0)
    if settles:
        first.finish()
    with first.pods[giver].streamed.pod_weights():
        shards = first.pods[giver].learner.state.pack()
    job = EmulatedJob(WORKLOAD, setting, seed=0)
    for pod in job.pods:
        take_up(pod, shards)
    result = job.step()
    assert result.applied and math.isfinite(result.loss + result.grad_norm)
    assert progress(job.pods[0]).samples == (STEPS + 1) * WORKLOAD.batch_size
    assert {state["step"].item() for state in job.optimizer.state.values()} == {STEPS + 1}


def momentum_of(pod):
    return next(iter(pod.script.optimizer.state.values()))["momentum_buffer"].tolist()


@pytest.mark.parametrize("is_lent", [False, True])
def test_settling_takes_an_aborted_update_out_of_the_momentum(is_lent):
    job = tallying(LATE, momentum=0.5)
    for _ in range(STEPS):
        job.step()
    pod, before = job.pods[0], momentum_of(job.pods[0])
    abort(pod, LATE, is_updated=True)
    updated = momentum_of(pod)
    if is_lent:  # To a worker that joins the pod.
        lend(pod, pod := tallying(LATE, momentum=0.5).pods[0])
    assert momentum_of(pod) == updated != before
    settle([pod, job.pods[1]], {0: 0.5, 1: 0.5})
    assert momentum_of(pod) == before


@pytest.mark.xfail(strict=True, reason="one pod's optimizer state stands for all")
def test_a_restart_keeps_what_every_pods_momentum_holds():
    trained(first := tallying(LATE, momentum=0.8), STEPS)
    trained(whole := tallying(LATE, momentum=0.8), SAMPLES // BATCH)
    trained(job := restarted(first.pods[0], LATE, 2, 0.8), SAMPLES // BATCH - STEPS)
    torch.testing.assert_close(job.model[0], whole.model[0], atol=0.1, rtol=0)


def test_a_settling_that_is_cut_short_leaves_the_update_in_place():
    job = aborted(updated=[0])
    job.pods[0].streamed.send_rest(job.pods[0].sending(8))
    job._late = []
    trained(job, 1)
    assert counts(job.pods[0]) == once(range((STEPS + 1) * BATCH))


@pytest.mark.parametrize("giver", [0, 1])
def test_a_save_with_no_settling_counts_no_sample_twice_and_says_what_it_lacks(giver, caplog):
    first = aborted(updated=[0])
    trained(job := restarted(first.pods[giver], SUMMED, pods=2), SAMPLES // BATCH - STEPS)
    lost = (STEPS - 1) * BATCH + (1 - giver) * BATCH // 2
    assert counts(job.pods[0]) == once({*range(SAMPLES)} - {*range(lost, lost + BATCH // 2)})
    assert (progress(job.pods[0]).dropped_distances, "1 lost in all" in caplog.text) == (1, True)
    assert progress(first.pods[giver]).dropped_distances == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a distance lives only in its pod")
@pytest.mark.parametrize("fault", ["a save with no settling", "a pod's last worker is killed"])
def test_what_a_pod_had_not_landed_is_not_lost(fault):
    stayer = aborted(updated=[]).pods[0]
    if "killed" in fault:
        settle([stayer], {0: 0.5})
    trained(job := restarted(stayer, SUMMED, pods=2), SAMPLES // BATCH - STEPS)
    assert counts(job.pods[0]) == once(range(SAMPLES))


@pytest.mark.parametrize("setting", [LATE, ON_TIME])
@pytest.mark.parametrize("paused", ["between steps", "after an update", "before a landing"])
def test_a_pod_that_was_only_paused_loses_nothing(setting, paused):
    job = tallying(setting)
    stayer, absentee = job.pods
    for step in range(1, STEPS + 1):
        if (step, paused) == (STEPS, "before a landing"):
            absentee.streamed.land = lambda *_: (None, None)
        job.step()
    if paused == "after an update":
        abort(absentee, setting, is_updated=True)
    abort(stayer, setting, is_updated=True)
    settle([stayer], {0: 0.5})
    assert progress(stayer).dropped_distances == 1
    lend(stayer, absentee)
    settle(job.pods, {0: 1.0, 1: 0.0})
    for pod in job.pods:
        assert counts(pod) == once(range(STEPS * BATCH))
        assert progress(pod).dropped_distances == 0


def test_what_a_pod_has_settled_already_does_not_land_again_when_it_is_back():
    stayer, absentee = aborted(updated=[]).pods
    rests = [it for pod in (stayer, absentee) for it in pod.streamed.send_rest(pod.sending(8))]
    stayer.streamed.settle(Arrivals(rests, {0: 0.5, 1: 0.5}))
    settle([stayer], {0: 0.5})
    lend(stayer, absentee)
    settle([stayer, absentee], {0: 1.0, 1: 0.0})
    assert counts(stayer) == once(range(STEPS * BATCH))


def test_a_pod_that_is_replaced_before_it_is_missed_counts_as_lost():
    job = aborted(updated=[])
    lend(*job.pods)
    job._late = []
    trained(job, 2)
    assert [progress(pod).dropped_distances for pod in job.pods] == [1, 1]
    assert job.signals.dropped_distances == 1


@pytest.mark.parametrize("setting", [LATE, SPLIT])
def test_a_first_streamed_step_that_is_aborted_early_does_not_keep_the_job_from_streaming(setting):
    job = tallying(SUMMED)
    for pod in job.pods:
        abort(pod, setting, is_updated=False)
    job.step()
    job.setting = setting
    job.step()
    assert not any(pod.streamed._will_unite for pod in job.pods)

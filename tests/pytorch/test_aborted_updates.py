"""Streaming pods are saved, aborted and taken back, and each sample counts once.

The model has a weight for each sample, which training on that sample raises by 1.
"""

import asyncio
import math

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from cotune.core.configuration import Setting
from cotune.core.errors import InputError
from cotune.lab.workloads.emulation import EmulatedJob
from cotune.storage.checkpoints.wholeness import whole_shards
from cotune.torch.checkpoint.snapshots import read_folder
from cotune.worker.core.quotas import Quotas
from cotune.worker.trainer import Arrivals, Assignment, Commit
from tests.lab.workloads.test_emulation import WORKLOAD
from tests.pytorch.emulating import SUMMED, InlineTrainer, Script, emulated, trained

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
        pod.drive(pod.streamed.update(Commit(own.tally), setting, pod.sending(*setting.parts())))
    pod.streamed.drop_step()
    pod.learner.resume()


def aborted(updated, setting=LATE):
    job = tallying(setting)
    for _ in range(STEPS):
        job.step()
    for rank, pod in enumerate(job.pods):
        abort(pod, setting, rank in updated)
    return job


def checkpoint(job, first=0):
    """Pods that have not settled each add a shard, as they do to an export."""
    states = [pod.learner.state for pod in job.pods]
    shared, own = states[first].pack(apart=True)
    return [
        shared,
        *(states[n].pod_shard() for n in states[first].pod_shards.pods().with_shard),
        own,
    ]


def restarted(shards, setting, pods, momentum=0.0):
    job = tallying(setting, pods, momentum)
    for number, pod in enumerate(job.pods):
        saved = pod.learner.state.pod_shards
        unneeded = saved.choose(shards[0], number, set(range(pods))) if setting.streams else ()
        take_up(pod, [shard for index, shard in enumerate(shards) if index not in unneeded])
    return job


def take_up(pod, shards):
    pod.streamed.reset()
    with pod.turn():
        pod.streamed.load(pod.learner.restore(shards))


def settle(pods, shares):
    rests = [piece for pod in pods for piece in pod.streamed.send_rest(pod.sending(8))]
    assert len({pod.streamed.settle(Arrivals(rests, shares)) for pod in pods}) == 1


def lend(giver, taker):
    shared = b"".join(giver.learner.state.lend([0], 1, giver.streamed.state())[0])
    take_up(taker, [shared, giver.learner.state.pack()[1]])


@pytest.mark.parametrize(
    ("before", "setting"), [(LATE, LATE), (LATE, SUMMED), (SPLIT, SPLIT), (SPLIT, SUMMED)]
)
@pytest.mark.parametrize("pods", [1, 2, 4])
@pytest.mark.parametrize("updated", [[0], [1], [0, 1]])
def test_once_pods_have_settled_each_sample_counts_once_at_any_size(before, setting, pods, updated):
    first = aborted(updated, before)
    first.finish()
    trained(job := restarted(checkpoint(first), setting, pods), SAMPLES // BATCH - STEPS)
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
    shards = checkpoint(first, giver)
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
    assert momentum_of(pod) != before
    if is_lent:  # To a worker that joins the pod.
        lend(pod, pod := tallying(LATE, momentum=0.5).pods[0])
        assert momentum_of(pod) == before
    settle([pod, job.pods[1]], {0: 0.5, 1: 0.5})
    assert momentum_of(pod) == before


@pytest.mark.parametrize(("setting", "pods"), [(LATE, 2), (LATE, 4), (SUMMED, 2), (SUMMED, 1)])
def test_a_restart_keeps_what_every_pods_momentum_holds(setting, pods):
    trained(first := tallying(LATE, momentum=0.8), STEPS)
    trained(whole := tallying(LATE, momentum=0.8), SAMPLES // BATCH)
    trained(job := restarted(checkpoint(first), setting, pods, 0.8), SAMPLES // BATCH - STEPS)
    # The weights would show it less sharply: coding alone moves so few by 0.2.
    means = (torch.tensor([*map(momentum_of, each.pods)]).mean(0) for each in (job, whole))
    torch.testing.assert_close(*(mean[: STEPS * BATCH] for mean in means))


@pytest.mark.parametrize("giver", [0, 2])
def test_pods_that_stream_on_each_take_their_own_optimizer_and_fetch_no_others(giver):
    trained(first := tallying(LATE, 4, momentum=0.8), STEPS)
    job = restarted(checkpoint(first, giver), LATE, 4, 0.8)
    assert list(map(momentum_of, job.pods)) == list(map(momentum_of, first.pods))


def test_a_stored_snapshot_is_whole_only_with_every_pods_shard():
    trained(job := tallying(LATE, 4, momentum=0.8), STEPS)
    shards = checkpoint(job)

    async def read(key, start, stop):
        return shards[int(key)][start:stop]

    def found(keys):
        whole = asyncio.run(whole_shards(dict.fromkeys(keys, ""), read))
        return whole and "".join(shard.key for shard in whole)

    assert (found("43210"), found("4310")) == ("01234", None)


def reopen(job, quotas=()):
    """A new generation goes on from the last step."""
    trainers = [InlineTrainer(pod) for pod in job.pods]
    offer = asyncio.run(trainers[0].offer_start())
    for trainer in trainers:
        trainer.assign(Assignment((0, 1), quotas))
        asyncio.run(trainer.adopt_start(offer))
    job._late = []


@pytest.mark.parametrize("updated", [[0], [1], [0, 1]])
@pytest.mark.parametrize("quotas", [(2, 2), (2, 0), (0, 2), (3, 1)])
def test_a_redone_step_keeps_no_update_of_samples_that_are_now_dealt_otherwise(updated, quotas):
    job = tallying(ON_TIME)
    for _ in range(STEPS):
        job.step()
    reopen(job, quotas)
    for rank, pod in enumerate(job.pods):
        abort(pod, Setting(8, sum(quotas) // 2, landing="on-time"), rank in updated)
    reopen(job)
    trained(job, SAMPLES // BATCH - STEPS)
    assert job.model[0].tolist() == pytest.approx([1] * SAMPLES, abs=0.2)


def test_a_pods_workers_lend_the_same_shards_whether_or_not_they_have_taken_an_update_back():
    job = tallying(LATE, momentum=0.5)
    for _ in range(STEPS):
        job.step()
    abort(pod := job.pods[0], LATE, is_updated=True)

    def lent():
        return b"".join(pod.learner.state.lend([0], 1, pod.streamed.state())[0])

    before = lent()
    pod.streamed.take_update_back()
    assert lent() == before


def test_a_redone_step_with_all_ranks_has_no_quotas_and_so_keeps_its_extra_micro_batches():
    assert Quotas(4, range(4), True, (0, 0, 1, 1)).of_redone(8) == ()
    assert Quotas(4, range(3), True, (0, 0, 1, 1)).of_redone(8) == (2, 2, 4, 0)


def test_a_step_counts_once_if_it_is_redone_after_a_settling_that_was_cut_short():
    job = aborted(updated=[0])
    job.pods[0].streamed.send_rest(job.pods[0].sending(8))
    reopen(job)
    trained(job, 1)
    assert counts(job.pods[0]) == once(range((STEPS + 1) * BATCH))


def exported(folder):
    for pod in aborted(updated=[0]).pods:
        pod.learner.state.export(folder)
    return folder


@pytest.mark.parametrize("pods", [1, 2])
def test_an_export_holds_what_the_pods_had_not_landed(tmp_path, pods):
    job = restarted(read_folder(exported(tmp_path)), SUMMED, pods)
    trained(job, SAMPLES // BATCH - STEPS)
    assert counts(job.pods[0]) == once(range(SAMPLES))


def test_an_export_that_lacks_a_pod_is_refused_until_its_owner_gives_up_all(tmp_path, caplog):
    first, second = sorted(exported(tmp_path).glob("pod-*.shard"))
    second.unlink()
    with pytest.raises(InputError, match=r"lacks what the streaming pods \[1\] held"):
        restarted(read_folder(tmp_path), SUMMED, 2)
    first.unlink()
    restarted(read_folder(tmp_path), SUMMED, 2)
    assert "2 lost in all" in caplog.text


@pytest.mark.parametrize("updated", [[], [0], [0, 1]])
@pytest.mark.parametrize("setting", [LATE, ON_TIME])
def test_pods_that_stash_with_no_settling_lose_nothing(updated, setting):
    job = tallying(setting)
    for giver, taker in zip(aborted(updated).pods, job.pods, strict=True):
        lend(giver, taker)
    assert not any(pod.streamed._update for pod in job.pods)
    trained(job, SAMPLES // BATCH - STEPS)
    assert counts(job.pods[0]) == once(range(SAMPLES))


def test_distances_that_a_scripts_write_replaces_are_counted_and_logged(caplog):
    job = tallying(LATE)
    job.step()
    for pod in job.pods:
        pod.script.model[0].data.add_(1)
    job.step()
    assert job.signals.dropped_distances == 2 and "2 lost in all" in caplog.text


@pytest.mark.parametrize("setting", [LATE, SPLIT])
def test_a_first_streamed_step_that_is_aborted_early_does_not_keep_the_job_from_streaming(setting):
    job = tallying(SUMMED)
    for pod in job.pods:
        abort(pod, setting, is_updated=False)
    job.step()
    job.setting = setting
    job.step()
    assert not any(pod.streamed._will_unite for pod in job.pods)

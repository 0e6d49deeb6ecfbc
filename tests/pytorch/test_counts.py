"""A streaming job weighs a token as a sum would, though its pods' counts differ."""

import os
from random import Random

import pytest
import torch
from torch import nn

from cotune.torch import Job
from cotune.torch.streaming.counts import Counts
from tests.pytorch.emulating import Script, emulated, trained
from tests.pytorch.launching import Launcher

SHARES = {0: 0.5, 1: 0.5}


def job_of(counts_of):
    """The first weight adds up the steps' means of tokens in long batches, the second of all."""

    def loss_of(model, count):
        return -count * (model[0][0] * (count > 10) + model[0][1]), count

    def script(rank):
        model = nn.ParameterList([torch.zeros(2)])
        optimizer = torch.optim.SGD(model.parameters(), 1)
        return Script(model, optimizer, counts_of(rank), loss_of, sharded=True)

    return emulated(script)


def test_tokens_of_long_batches_weigh_about_as_much_as_in_a_sum():
    random = Random(0)
    by_rank = [[random.choice([4, 4, 4, 60]) for _ in range(300)] for _ in range(2)]
    steps = list(zip(*by_rank, strict=True))
    summed = sum(sum(it for it in step if it > 10) / sum(step) for step in steps) / len(steps)
    own_means = sum(it > 10 for step in steps for it in step) / 2 / len(steps)
    long, every = trained(job := job_of(by_rank.__getitem__), 300)[0].tolist()
    assert long / every > summed - (summed - own_means) / 4
    assert not any(pod.streamed._counters.counts.are_uneven for pod in job.pods)


def last_steps_weights(last, epochs):
    """How much each pod's part of the epochs' last steps has weighed, given their counts."""

    def loss_of(model, batch):
        place, count = batch
        return -count * model[0][place], count

    def script(rank):
        model = nn.ParameterList([torch.zeros(3)])
        batches = [(2, 16)] * 2 + [(rank, last[rank])] * bool(last[rank])
        return Script(model, torch.optim.SGD(model.parameters(), 1), batches, loss_of, sharded=True)

    return trained(emulated(script), 3 * epochs)[0].tolist()[:2]


def test_the_first_epochs_short_last_step_weighs_its_samples_as_a_sum_does():
    assert last_steps_weights((16, 1), 1) == pytest.approx([16 / 17, 1 / 17], abs=0.1)


@pytest.mark.parametrize("last", [(16, 1), (16, 0), (3, 3)])
def test_each_epochs_short_last_step_weighs_its_samples_as_a_sum_does(last):
    wanted = [5 * count / sum(last) for count in last]
    assert last_steps_weights(last, 5) == pytest.approx(wanted, abs=0.1)


# Each rank's count in the last step of each epoch. Ranks 0 and 1 share a pod, as do 2 and 3.
LAST_STEPS = [(9, 7, 1, 0, 3), (1, 1, 0, 0, 8), (9, 7, 8, 8, 0)]


def end_each_epoch_otherwise():
    rank, model = int(os.environ["RANK"]), nn.ParameterList([torch.zeros(len(LAST_STEPS), 6)])

    class Shard:
        def __iter__(self):
            last = LAST_STEPS[epoch := job.progress.epoch][rank]
            return iter([(epoch, 5, 16)] * 2 + [(epoch, rank, last)] * bool(last))

    optimizer, options = torch.optim.SGD(model.parameters(), 1), {"pin": (8, 1, "split")}
    job = Job(model, optimizer, Shard(), sharded=True, epochs=len(LAST_STEPS), **options)
    for step in job.steps():
        for epoch, place, count in step:
            step.backward(-count * model[0][epoch, place], count=count)
        assert step.commit().setting.streams
    return model[0][:, :5].tolist()


def test_real_pods_weigh_each_last_step_as_a_sum_does_however_it_is_split(tmp_path):
    weights, *_ = Launcher(tmp_path, "cotune", 5).run(end_each_epoch_otherwise)
    for weighed, counts in zip(weights, LAST_STEPS, strict=True):
        assert weighed == pytest.approx([each / sum(counts) for each in counts], abs=0.02)


def test_counts_that_vary_alike_in_all_pods_need_no_guess():
    counts, random = Counts(), Random(0)
    for _ in range(50):
        count = random.randrange(1, 100)
        assert counts.divisor(count, 0.5, 2) == count
        counts.observe({0: count, 1: count}, SHARES, 2)


@pytest.mark.parametrize("other", [[8] * 5, [2] * 40], ids=["runs out", "is shorter"])
def test_a_pod_with_far_less_data_sends_the_job_back_to_one_model(other, caplog):
    job = job_of([[8] * 40, other].__getitem__)
    trained(job, 30)
    assert all(pod.streamed._will_unite for pod in job.pods)
    assert caplog.text.count("its pods' counts differ") == 1


def test_a_loss_with_no_count_sends_the_job_back_to_one_model():
    def script(rank):
        model, counts = nn.ParameterList([torch.ones(2)]), [1, 1, rank, 1]
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        return Script(model, optimizer, counts, lambda it, n: (it[0].sum(), n), sharded=True)

    job, unites = emulated(script), []
    trained(job, 4, lambda _: unites.append(job.pods[1].streamed._will_unite))
    assert unites == [False, False, True, True]

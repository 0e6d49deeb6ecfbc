"""A job whose smaller pod rests."""

import os
from itertools import chain

import numpy as np
import pytest
import torch
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, DistributedSampler

from cotune.core.configuration import Setting
from cotune.core.errors import InputError
from cotune.core.jobs import JobSpec
from cotune.core.terms import Limits, decide_terms
from cotune.torch import Job
from tests.pytorch.killing import on_cluster
from tests.pytorch.test_growth import BATCH, RANKS, parts, plain
from tests.pytorch.toys import weights

STEPS = 30


def work(is_split, breaks_at=None):
    (model, optimizer, data), rank = parts(), int(os.environ["RANK"])
    sampler = DistributedSampler(data, RANKS, rank) if is_split else None
    loader, taken = DataLoader(data, BATCH, sampler=sampler), []
    job = Job(model, optimizer, loader, max_steps=STEPS, pin=(32, 1, "rest"))
    for step in job.steps():
        taken.append([])
        for inputs, labels, numbers in step:
            step.backward(cross_entropy(model(inputs), labels, reduction="sum"), count=len(labels))
            taken[-1] += numbers.tolist()
        if step.commit().step == breaks_at:
            break
    return weights(model), taken


@pytest.mark.parametrize(
    ("given", "rests"),
    [({}, False), ({"mirror": True}, False), ({"rest": True}, True)],
)
def test_only_its_owners_word_lets_a_job_rest(given, rests):
    own, limits = Setting(32, 1), Limits(can_mirror=True, **given)
    spec = JobSpec(name="job", offered=(own,), default=own, gradient_bytes=4)
    assert any(it.kind.rests for it in decide_terms(spec, limits).harmless) == rests
    assert not any(it.kind.rests for it in decide_terms(spec.without_rest(), limits).offered)


@pytest.mark.parametrize("given", [{"quorum": 1}, {"state": {"it": torch.nn.Linear(1, 1)}}])
def test_a_job_that_needs_all_its_ranks_is_refused(given):
    model, optimizer, data = parts()
    with pytest.raises(InputError, match="no pod can rest"):
        Job(model, optimizer, DataLoader(data), rest=True, **given)


@pytest.fixture
def launcher(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path, RANKS)
    launcher.environment["POD_SIZE"] = 3
    return launcher


@pytest.mark.parametrize("is_split", [True, False], ids=["sampler", "dealt"])
def test_it_equals_plain_pytorch_and_all_ranks_end_with_its_weights(launcher, is_split):
    found, taken = zip(*launcher.run(work, is_split), strict=True)
    expected, batches = plain(STEPS, is_split)
    assert taken[3] == []
    assert [sorted(chain(*step)) for step in zip(*taken[:3], strict=True)] == batches
    for each in found:
        np.testing.assert_array_equal(each, found[0])
        np.testing.assert_allclose(each, expected, atol=1e-5)


@pytest.mark.parametrize("breaks_at", [2, 9], ids=["unsaved", "saved"])
def test_after_a_break_a_resting_rank_exits_and_never_has_stale_weights(launcher, breaks_at):
    *awake, resting = (launcher.start(rank, work, True, breaks_at) for rank in range(RANKS))
    for worker in awake:
        np.testing.assert_allclose(worker.result()[0], plain(breaks_at, True)[0], atol=1e-5)
    with pytest.raises(EOFError):
        resting.result()
    resting.process.join()
    assert resting.process.exitcode == 0

"""No sample is lost or repeated, whatever the loader, the switches and the restarts."""

import os
import random

import numpy as np
import pytest
import torch
from hypothesis import given
from hypothesis import strategies as st
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset, Subset

from cotune.core.errors import InputError
from cotune.torch import Job
from cotune.torch.data import Batches
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, train, weights

SAMPLES = 60


class OwnPart(IterableDataset):
    def __init__(self, rank, workers):
        self.mine = range(rank, SAMPLES, workers)

    def __iter__(self):
        return (self.mine[i] for i in torch.randperm(len(self.mine)))


class OwnBatchSampler:
    def __iter__(self):
        order = random.sample(range(SAMPLES), SAMPLES)
        yield from (order[i : i + 7] for i in range(0, SAMPLES, 7))


def loader(kind, rank, workers):
    data = range(SAMPLES)
    options = {
        "shuffled": {"batch_size": 4, "shuffle": True},
        "generator": {"batch_size": 4, "shuffle": True, "generator": torch.Generator()},
        "distributed": {"batch_size": 4, "sampler": DistributedSampler(data, workers, rank)},
        "batch-sampler": {"batch_sampler": OwnBatchSampler()},
        "iterable": {"batch_size": 4},
    }[kind]
    return DataLoader(
        OwnPart(rank, workers) if kind == "iterable" else data, **options, collate_fn=list
    )


def epoch_order(kind, workers, epoch, plan):
    """`plan` gives each step's accumulation, and which ranks restart before it."""
    ranks, taken, position = [None] * workers, [], 0
    for accumulation, restarted in [*plan, (SAMPLES, ())]:
        for rank in range(workers):
            if ranks[rank] is None or rank in restarted:
                ranks[rank] = Batches(loader(kind, rank, workers), rank, workers, 0, None)
            ranks[rank].seek(epoch, position)
        taken += [s for _ in range(accumulation) for r in ranks if r.more for s in r.take()]
        position += accumulation * workers
    return taken


@given(
    kind=st.sampled_from(["shuffled", "generator", "distributed", "batch-sampler", "iterable"]),
    workers=st.integers(1, 4),
    plan=st.lists(st.tuples(st.integers(1, 4), st.sets(st.integers(0, 3))), max_size=4),
)
def test_each_sample_comes_once_in_one_order(kind, workers, plan):
    second = epoch_order(kind, workers, 1, plan)
    assert sorted(second) == list(range(SAMPLES))
    assert second == epoch_order(kind, workers, 1, [])
    assert second != epoch_order(kind, workers, 0, [])


def test_going_back_offers_the_same_samples_again():
    batches = Batches(loader("shuffled", 0, 1), 0, 1, 0, None)
    batches.seek(0, 0)
    first = [batches.take() for _ in range(SAMPLES // 4)]
    batches.seek(0, 12)
    assert [batches.take() for _ in range(3)] == first[12:]


def resumable(folder, resume, loader_workers=0):
    model = classifier(dropout=0.2)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    scheduler = torch.optim.lr_scheduler.MultiStepLR(optimizer, [5, 20])
    data = points(shuffle=True, num_workers=loader_workers)
    job = Job(model, optimizer, data, epochs=2, scheduler=scheduler, resume=resume and folder)

    def export(result):
        if result.step == 16 and job.rank == 0 and not resume:
            job.export(folder)

    return [result.step for result in train(job, model, export)], weights(model)


def test_plain_ddp_resumes_an_export_from_the_second_epoch(tmp_path):
    [(_, whole), _] = Launcher(tmp_path, "cotune").run(resumable, tmp_path / "export", None)
    [(steps, resumed), _] = Launcher(tmp_path, "ddp").run(resumable, tmp_path / "export", True, 1)
    assert steps == list(range(17, 27))
    np.testing.assert_allclose(resumed, whole, atol=1e-6)


def test_a_damaged_or_foreign_export_is_refused(tmp_path):
    resumable(tmp_path, None)
    model = torch.nn.Linear(2, 2)
    with pytest.raises(InputError, match="does not fit the model"):
        Job(model, torch.optim.AdamW(model.parameters()), [1], resume=tmp_path)
    shard = tmp_path / "0.shard"
    shard.write_bytes(shard.read_bytes()[:-9])
    with pytest.raises(InputError, match="damaged"):
        resumable(tmp_path, True)


def train_on_own_half(sharded):
    model = classifier()
    half = Subset(points().dataset, range(int(os.environ["RANK"]), 100, 2))
    job = Job(
        model, torch.optim.SGD(model.parameters()), DataLoader(half, 5), epochs=1, sharded=sharded
    )
    return train(job, model)[-1].samples_seen


def test_data_that_is_already_split_is_never_split_again(tmp_path):
    with pytest.raises(RuntimeError, match="pass sharded=True"):
        Launcher(tmp_path, "cotune").run(train_on_own_half, None)
    assert Launcher(tmp_path, "cotune").run(train_on_own_half, True) == [100, 100]

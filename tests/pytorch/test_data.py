"""No sample is lost or repeated, whatever the loader, the switches and the restarts."""

import os
import random
from dataclasses import dataclass

import numpy as np
import pytest
import torch
import torch.distributed as dist
from hypothesis import given, settings
from hypothesis import strategies as st
from torch.utils.data import (
    DataLoader,
    DistributedSampler,
    IterableDataset,
    SubsetRandomSampler,
    WeightedRandomSampler,
)

from cotune.core.errors import CotuneError, InputError
from cotune.torch import Job
from cotune.torch.data.batches import Batches
from tests.pytorch.launching import Launcher, agreed_port
from tests.pytorch.toys import classifier, line_job, line_updates, points, train, weights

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


def loader(kind, rank, workers, size=4):
    data = range(SAMPLES)
    options = {
        "shuffled": {"batch_size": size, "shuffle": True},
        "generator": {"batch_size": size, "shuffle": True, "generator": torch.Generator()},
        "distributed": {"batch_size": size, "sampler": DistributedSampler(data, workers, rank)},
        "batch-sampler": {"batch_sampler": OwnBatchSampler()},
        "iterable": {"batch_size": size},
    }[kind]
    return DataLoader(
        OwnPart(rank, workers) if kind == "iterable" else data, **options, collate_fn=list
    )


def epoch_order(kind, plan, restarts=True):
    """The second epoch. With `restarts`, each step of `plan` has its own workers and batch."""
    torch.manual_seed(0), random.seed(0)
    saved, taken, epoch, position = [], [], 0, 0
    for workers, size, accumulation in [(*plan[0][:2], SAMPLES), *plan, (*plan[-1][:2], SAMPLES)]:
        if restarts or not saved:
            ranks = [
                Batches(loader(kind, r, workers, size), r, workers, None, None)
                for r in range(workers)
            ]
            for rank, batches in enumerate(ranks if saved else ()):
                batches.load_state_dict(saved[rank if rank < len(saved) else 0])
        offer = ranks[0].offer()
        for batches in ranks:
            batches.adopt(offer)
            batches.seek(epoch, position)
        samples = [s for _ in range(accumulation) for r in ranks if r.more for s in r.take()[0]]
        taken.append(samples)
        position += ranks[0].span(accumulation)
        if epoch == 0:
            epoch, position = 1, 0
            ranks[0].adopt(ranks[0].offer())
        saved = [batches.state_dict() for batches in ranks]
    second = [sample for samples in taken[1:] for sample in samples]
    assert second != taken[0]
    return second


@settings(max_examples=40)
@given(
    kind=st.sampled_from(["shuffled", "generator", "distributed", "batch-sampler", "iterable"]),
    workers=st.integers(1, 4),
    accumulations=st.lists(st.integers(1, 4), min_size=1, max_size=4),
)
def test_each_sample_comes_once_in_one_order(kind, workers, accumulations):
    plan = [(workers, 4, accumulation) for accumulation in accumulations]
    # The ranks here share one global generator, so each kind of run is compared with its own kind.
    for restarts in True, False:
        second = epoch_order(kind, plan, restarts)
        assert sorted(second) == list(range(SAMPLES))
        assert second == epoch_order(kind, [(workers, 4, SAMPLES)], restarts)


@settings(max_examples=60)
@given(
    kind=st.sampled_from(["shuffled", "generator", "distributed", "batch-sampler"]),
    plan=st.lists(
        st.tuples(st.integers(1, 4), st.integers(1, 7), st.integers(1, 2)), min_size=2, max_size=4
    ),
)
def test_each_sample_comes_once_under_other_batch_sizes_and_numbers_of_workers(kind, plan):
    assert sorted(epoch_order(kind, plan)) == list(range(SAMPLES))


@pytest.mark.parametrize(
    ("then", "why"), [((2, 5, 1), "batch size was 4, not 5"), ((3, 4, 1), "2 ways, not 3")]
)
def test_a_stream_cannot_be_cut_anew_in_mid_epoch(then, why):
    with pytest.raises(InputError, match=why):
        epoch_order("iterable", [(2, 4, 1), then])


def test_ranks_deal_one_new_order_after_an_epoch_that_ended_with_no_offer():
    ranks = [Batches(loader("shuffled", rank, 2), rank, 2, None, None) for rank in range(2)]
    offers, orders = (ranks[0].offer(), {}, {}), set()
    for epoch, offer in enumerate(offers):
        order = []
        for rank, batches in enumerate(ranks):
            torch.manual_seed(rank)
            batches.adopt(offer)
            batches.seek(epoch, 0)
            while batches.more:
                order += batches.take()[0]
        assert sorted(order) == list(range(SAMPLES))
        orders.add(tuple(order))
    assert len(orders) == len(offers)


def test_going_back_offers_the_same_samples_again():
    batches = Batches(loader("shuffled", 0, 1), 0, 1, None, None)
    batches.seek(0, 0)
    assert batches.more and batches.take()
    saved = batches.state_dict()
    rest = [batches.take() for _ in range(SAMPLES) if batches.more]
    batches.load_state_dict(saved)
    batches.seek(0, 4)
    assert [batches.take() for _ in range(SAMPLES) if batches.more] == rest


def test_an_epoch_that_the_first_release_began_goes_on_in_its_order():
    batches = Batches(DataLoader(range(40), 4, shuffle=True, collate_fn=list), 0, 1, None, None)
    batches.load_state_dict(None)
    assert batches.seek(1, 3) == 12
    assert [batches.take()[0] for _ in range(2) if batches.more] == [
        [14, 33, 32, 17],
        [19, 10, 29, 4],
    ]


class Unrepeatable(IterableDataset):
    def __iter__(self):
        return iter(random.SystemRandom().sample(range(SAMPLES), SAMPLES))


@pytest.mark.parametrize(
    "data", [DataLoader(range(SAMPLES), 8, sampler=Unrepeatable()), DataLoader(Unrepeatable(), 8)]
)
def test_an_order_that_cannot_be_repeated_is_refused(data):
    batches = Batches(data, 0, 1, None, None)
    batches.seek(0, 0)
    assert batches.more and batches.take()
    relaunched = Batches(data, 0, 1, None, None)
    relaunched.load_state_dict(batches.state_dict())
    with pytest.raises(InputError, match="does not repeat the order"):
        relaunched.seek(0, 8)


def resumable(folder, resume, loader_workers=0):
    model = classifier(dropout=0.2)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    scheduler = torch.optim.lr_scheduler.MultiStepLR(optimizer, [5, 20])
    data = points(shuffle=True, num_workers=loader_workers)
    job = Job(model, optimizer, data, epochs=2, scheduler=scheduler, resume=resume and folder)

    def export(result):
        if result.step == 16 and not resume:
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


def resume_a_stream(folder):
    dist.init_process_group("gloo")
    for size, resume in (2, None), (2 + dist.get_rank(), folder):
        os.environ["COTUNE_PORT"] = agreed_port()
        _, job = line_job(DataLoader(OwnPart(0, 1), size), sharded=True, resume=resume)
        try:
            for step in job.steps():
                list(step)
                step.commit()
                job.stop()
        except CotuneError as error:
            return "batch size was 2, not 3" in str(error)
        job.export(folder)


def test_a_refusal_on_one_rank_ends_the_job_on_all(tmp_path):
    assert Launcher(tmp_path, "cotune").run(resume_a_stream, tmp_path / "export") == [True, True]


@dataclass
class Record:
    number: torch.Tensor


class Sealed(Record):
    def __reduce__(self):
        raise TypeError


def train_on_own_half(kind, sharded):
    rank, whole = int(os.environ["RANK"]), torch.arange(100.0)
    mine, sampler = whole[rank::2], None
    if kind in ("records", "sealed"):
        mine = list(map(Record if kind == "records" else Sealed, mine))
    elif kind == "same start":
        mine = torch.cat([torch.zeros(40), mine[:10]])
    elif kind == "sampler":
        mine, sampler = whole, SubsetRandomSampler(range(rank, 100, 2))
    elif kind == "generator":
        generator = torch.Generator().manual_seed(rank)
        mine, sampler = whole, WeightedRandomSampler([1] * 100, 50, generator=generator)
    loader = DataLoader(mine, 5, sampler=sampler, collate_fn=lambda samples: [1] * len(samples))
    try:
        return line_updates(loader, {"sharded": sharded})[-1][0].samples_seen
    except CotuneError as error:  # A rank may hear of the other's refusal before it gets there.
        return "pass sharded=True" in str(error) and "refused"


def train_on_own_halves():
    dist.init_process_group("gloo")
    outcomes = set()
    for kind in "tensors", "records", "sealed", "same start", "sampler", "generator":
        for sharded in None, True:
            os.environ["COTUNE_PORT"] = agreed_port()
            outcomes.add((sharded, train_on_own_half(kind, sharded)))
    return outcomes


@pytest.mark.parametrize("engine", ["cotune", "ddp"])
def test_data_that_is_already_split_is_never_split_again(tmp_path, engine):
    assert (
        Launcher(tmp_path, engine).run(train_on_own_halves)
        == [{(None, "refused"), (True, 100)}] * 2
    )

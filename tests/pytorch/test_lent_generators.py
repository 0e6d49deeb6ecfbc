"""A rank that takes up another's bookmark draws neither that rank's numbers, nor its own again."""

import os
import random
import signal
from functools import partial
from itertools import chain

import numpy as np
import pytest
import torch
from lightning.fabric.utilities.seed import pl_worker_init_function
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset, get_worker_info
from transformers.trainer_utils import seed_worker

from cotune.torch import Job
from cotune.torch.data.batches import Batches
from cotune.torch.source import OwnData, Worker
from tests.pytorch.launching import Launcher
from tests.pytorch.test_generators import seed_all
from tests.pytorch.test_losses import once
from tests.pytorch.toys import Line

STEPS = 6
FORKED = {"num_workers": 2, "multiprocessing_context": "fork"}


class Windows:
    def __init__(self, make=None, is_lazy=False):
        self.make, self.generator = make, make() if make and not is_lazy else None

    def __len__(self):
        return 2 * STEPS

    def __getitem__(self, _):
        if self.make and not self.generator:
            self.generator = self.make()
        return self.generator.random() if self.generator else np.random.random()


def by_process(rank, process=None):
    return 100 * rank + (get_worker_info().id if process is None else process)


def give_generator(rank, process):
    get_worker_info().dataset.generator = random.Random(by_process(rank, process))


# How each rank comes by its own numbers: its seed, its dataset and its `worker_init_fn`.
WAYS = {
    "seeds": lambda rank: (rank, Windows(), None),
    "worker_init_fn": lambda rank: (0, Windows(), lambda n: np.random.seed(by_process(rank, n))),
    "made by worker_init_fn": lambda rank: (0, Windows(), partial(give_generator, rank)),
    "lazy": lambda rank: (0, Windows(lambda: random.Random(by_process(rank)), True), None),
    "lightning": lambda rank: (0, Windows(), partial(pl_worker_init_function, rank=rank)),
    "transformers": lambda rank: (0, Windows(), partial(seed_worker, num_workers=2, rank=rank)),
    "alike": lambda rank: (0, Windows(), None),
}


class Rank:
    """Ranks take turns in one process, each with its own global generators."""

    def __init__(self, rank, way, lasts, sharded=None):
        seed, data, start = WAYS[way](rank)
        seed_all(seed)
        sampler = range(STEPS) if sharded else DistributedSampler(data, 2, rank)
        options = {"worker_init_fn": start, "persistent_workers": lasts, **FORKED}
        loader = DataLoader(data, sampler=sampler, **options)
        self.batches = Batches(loader, rank, 2, None, sharded)

    def draw(self, start, stop):
        drawn = []
        for epoch, step in (divmod(number, STEPS) for number in range(start, stop)):
            self.batches.seek(epoch, 2 * step)
            assert self.batches.more
            drawn.append(self.batches.take()[0].item())
            self.batches.step_done()
        self.state = self.batches.state_dict()
        self.batches.close()
        return drawn


def replaced(way, lasts, step, stop):
    """What the lender, the dead rank and its replacement drew."""
    (lender := Rank(0, way, lasts)).draw(0, step)
    lenders, dead = Rank(0, way, lasts).draw(0, stop), Rank(1, way, lasts).draw(0, step)
    (new := Rank(1, way, lasts)).batches.load_state_dict(lender.state)
    return lenders, dead, new.draw(step, stop)


@pytest.mark.parametrize("step", [1, 3, STEPS])
@pytest.mark.parametrize("way", [it for it in WAYS if it != "alike"])
def test_a_replacements_lasting_processes_draw_new_numbers(way, step):
    drawn = [*chain(*replaced(way, True, step, 2 * STEPS))]
    assert len(set(drawn)) == len(drawn)


@pytest.mark.parametrize("way", ["seeds", "lightning", "transformers"])
def test_the_next_epoch_does_not_repeat_what_a_replacement_drew(way):
    drawn = [*chain(*replaced(way, False, 3, 2 * STEPS))]
    assert len(set(drawn)) == len(drawn)


@pytest.mark.parametrize("lasts", [False, True])
def test_processes_that_were_seeded_alike_stay_alike(lasts):
    lenders, dead, new = replaced("alike", lasts, 3, 2 * STEPS)
    assert dead + new == lenders


@pytest.mark.parametrize("way", ["seeds", "worker_init_fn"])
def test_a_second_replacement_does_not_repeat_the_first(way):
    drawn = []
    for step in 1, 3:
        (lender := Rank(0, way, True)).draw(0, step)
        (new := Rank(1, way, True)).batches.load_state_dict(lender.state)
        drawn += new.draw(step, step + 2 + STEPS)
    assert len(set(drawn)) == len(drawn)


@pytest.mark.parametrize("way", ["seeds", "worker_init_fn"])
def test_a_backups_processes_draw_new_numbers(way):
    drawn = (dead := Rank(1, way, True, sharded=True)).draw(0, 1)
    drawn += Rank(1, way, True, sharded=True).draw(0, 3)[1:]
    drawn += (other := Rank(0, way, True, sharded=True)).draw(0, 3)
    new = Rank(1, way, True, sharded=True)
    new.batches.load_state_dict({**dead.state, "later": other.state, "step": 3})
    drawn += new.draw(3, 2 * STEPS)
    assert len(set(drawn)) == len(drawn)


class Stream(IterableDataset):
    def __iter__(self):
        return (np.random.random() for _ in range(2))


def test_a_new_ranks_stream_is_its_own():
    def read(rank, epoch, state=None):
        seed_all(0)
        start = partial(seed_worker, num_workers=2, rank=rank)
        loader = DataLoader(Stream(), worker_init_fn=start, persistent_workers=True, **FORKED)
        batches, drawn = Batches(loader, rank, 2, None, True, data_order="any"), []
        if state:
            batches.load_state_dict(state)
        batches.seek(epoch, 0)
        while batches.more:
            drawn.append(batches.take()[0].item())
        state = batches.state_dict()
        batches.close()
        return drawn, state

    first, state = read(0, 0)
    assert len({*first, *read(0, 1, state)[0], *read(1, 1, state)[0]}) == 12


def compared(sources):
    votes = sum(it.comparison.vote() for it in sources)
    for source in sources:
        source.comparison.count(votes, len(sources))


@pytest.mark.parametrize("has_loader", [True, False])
def test_a_new_rank_shares_only_the_generators_that_the_ranks_have_seen_alike(has_loader):
    def made(rank, workers):
        held = [random.Random(7), random.Random(7)]
        if has_loader:
            return Batches(DataLoader(range(24)), rank, workers, 0, None, [held]), held
        return OwnData(None, Worker(rank, workers, 0, [held])), held

    (first, theirs), (second, others), (new, own) = made(0, 2), made(1, 2), made(2, 3)
    for rank, (source, held) in enumerate([(first, theirs), (second, others)]):
        source.seek(0, 0), source.step_done(), held[0].random(), held[1].seed(rank)
    compared([first, second])
    new.load_state_dict(first.state_dict())
    new.seek(0, 2)
    assert [a.random() == b.random() for a, b in zip(own, theirs, strict=True)] == [True, False]


def seeds_late(folder, when):
    rank, model = int(os.environ["RANK"]), Line()
    torch.manual_seed(0)
    loader = DataLoader(range(40), generator=torch.Generator())
    job = Job(model, torch.optim.SGD(model.parameters()), loader, epochs=1, pin=(32, 1))

    def seed():
        torch.manual_seed(1337 + rank), random.seed(5)

    if when == "before its loop":
        seed()
    for step in job.steps():
        if when == "in its first step" and not job.progress.step:
            seed()
        drawn = random.random(), torch.rand(()).item()
        for _ in step:
            step.backward(model(1), count=1)
        if (result := step.commit()).applied:
            with (folder / f"drawn-{rank}").open("a") as file:
                print(*drawn, file=file)
            if (rank, result.step) == (1, 5) and once(folder, "killed"):
                signal.raise_signal(signal.SIGKILL)


@pytest.mark.parametrize("when", ["before its loop", "in its first step"])
def test_seeds_that_are_set_after_the_job_is_made_hold_through_a_kill(tmp_path, when):
    launch = Launcher(tmp_path, "cotune")
    workers = [launch.start(rank, seeds_late, tmp_path, when) for rank in (0, 1)]
    try:
        workers[1].process.join(120)
        workers[1] = launch.start(1, seeds_late, tmp_path, when)
        for worker in workers:
            worker.result()
    finally:
        for worker in workers:
            worker.kill()
    lines = ((tmp_path / f"drawn-{rank}").read_text().splitlines() for rank in (0, 1))
    (shared, first), (also, second) = (zip(*map(str.split, its), strict=True) for its in lines)
    assert shared == also
    assert len({*first, *second}) == 40

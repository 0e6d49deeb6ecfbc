"""The job reads the samples that a plain loop would, from loaders of every build."""

import os
import random
from array import array
from functools import partial
from itertools import chain, islice, repeat
from queue import Queue
from threading import Event, Thread
from unittest.mock import Mock

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch.nn.utils.rnn import pad_sequence
from torch.utils.data import (
    BatchSampler,
    ConcatDataset,
    DataLoader,
    DistributedSampler,
    IterableDataset,
    Subset,
    SubsetRandomSampler,
)

from cotune.core.errors import InputError
from cotune.torch import Job
from cotune.torch.data import reader
from cotune.torch.data.batches import Batches
from cotune.torch.data.lasting import LastingLoaders
from cotune.torch.data.tape import Tape
from cotune.torch.generators import Generators
from tests.pytorch.launching import Launcher, agreed_port
from tests.pytorch.toys import Line, line_updates

SAMPLES = 96


def rest(batches, epoch=0, position=0):
    batches.seek(epoch, position)
    taken = []
    while batches.more:
        taken.append(batches.take())
    return taken


class OpensLazily:
    opened_in = None

    def __len__(self):
        return SAMPLES

    def __getitem__(self, index):
        self.opened_in = self.opened_in or os.getpid()
        return self.opened_in == os.getpid()


def test_a_loader_with_processes_has_no_sample_read_outside_them():
    loader = DataLoader(data := OpensLazily(), 8, num_workers=1, multiprocessing_context="fork")
    assert all(batch.all() for batch, _ in rest(Batches(loader, 0, 2, None, None)))
    assert data.opened_in is None


class Blocks(DistributedSampler):
    def __iter__(self):
        return iter(range(SAMPLES)[self.rank * self.num_samples :][: self.num_samples])


class Reversed(DistributedSampler):
    def __iter__(self):
        return (SAMPLES - 1 - index for index in super().__iter__())


class Advancing(DistributedSampler):
    def __iter__(self):
        order, self.epoch = super().__iter__(), self.epoch + 1
        return order


class Grouped:
    def __init__(self, size):
        self.size = size

    def __iter__(self):
        groups = torch.randperm(SAMPLES).split(4 * self.size)
        return iter(torch.cat([group.sort().values for group in groups]).tolist())


SAMPLERS = {
    "blocks": lambda rank, workers, size: Blocks(range(SAMPLES), workers, rank),
    "reversed": lambda rank, workers, size: Reversed(range(SAMPLES), workers, rank),
    "advancing": lambda rank, workers, size: Advancing(range(SAMPLES), workers, rank),
    "dropping": lambda rank, workers, size: DistributedSampler(
        range(SAMPLES - 1), workers, rank, drop_last=True
    ),
    "grouped": lambda rank, workers, size: Grouped(size),
    "if distributed": lambda rank, workers, size: (
        DistributedSampler(range(SAMPLES), workers, rank) if workers > 1 else None
    ),
}


def resumed_samples(kind, first, then):
    def launch(rank, workers, size):
        torch.manual_seed(5)
        sampler = SAMPLERS[kind](rank, workers, size)
        loader = DataLoader(range(SAMPLES), size, not sampler, sampler, collate_fn=list)
        return Batches(loader, rank, workers, None, None)

    seen, saved = [], []
    for rank in range(first[0]):
        (batches := launch(rank, *first)).seek(0, 0)
        seen += [each for _ in range(3) if batches.more for each in batches.take()[0]]
        saved.append(batches.state_dict())
    for rank in range(then[0]):
        (batches := launch(rank, *then)).load_state_dict(saved[rank if rank < first[0] else 0])
        seen += [each for batch, _ in rest(batches, 0, 3 * first[0] * first[1]) for each in batch]
    return sorted(seen)


@pytest.mark.parametrize(
    ("kind", "first", "then"),
    [("if distributed", (1, 4), (2, 4)), ("grouped", (2, 4), (2, 5)), ("blocks", (2, 4), (3, 4))],
)
def test_a_resume_at_a_size_that_has_another_order_is_refused(kind, first, then):
    with pytest.raises(InputError, match="middle of an epoch"):
        resumed_samples(kind, first, then)


@pytest.mark.parametrize(
    ("kind", "first", "then"),
    [
        ("reversed", (2, 4), (3, 5)),
        ("blocks", (2, 4), (2, 5)),
        ("grouped", (2, 4), (3, 4)),
        ("advancing", (2, 4), (3, 4)),
    ],
)
def test_a_resume_at_a_size_that_keeps_the_order_has_each_sample_once(kind, first, then):
    assert resumed_samples(kind, first, then) == list(range(SAMPLES))


def test_a_sampler_that_drops_its_tail_resumes_on_other_workers_near_its_end():
    assert len(set(resumed_samples("dropping", (2, 15), (4, 15)))) == 92


class Wrapped:
    def __init__(self, loader):
        self.loader = loader

    def __iter__(self):
        return iter(self.loader)


class Prefetching(DataLoader):
    def __iter__(self):
        yield from super().__iter__()


@pytest.mark.parametrize(
    "build",
    [
        lambda it: DataLoader(range(SAMPLES), None, sampler=BatchSampler(it, 8, False)),
        lambda it: Wrapped(DataLoader(range(SAMPLES), 8, sampler=it)),
    ],
)
def test_a_sampler_further_in_is_told_the_epoch(build):
    sampler = DistributedSampler(range(SAMPLES), 2, 0)
    Batches(build(sampler), 0, 2, None, True).seek(3, 0)
    assert sampler.epoch == 3


class Noisy:
    def __init__(self):
        self.generator, self.told = None, []

    def set_epoch(self, epoch):
        self.generator = np.random.default_rng(epoch)
        self.told.append(epoch)

    def __len__(self):
        return SAMPLES

    def __getitem__(self, index):
        return self.generator.random()


class PassesOn(Subset):
    def set_epoch(self, epoch):
        self.dataset.set_epoch(epoch + 10)


@pytest.mark.parametrize(("holder", "told"), [(Subset, [3]), (PassesOn, [13])])
def test_a_dataset_further_in_is_told_the_epoch_once(holder, told):
    Batches(DataLoader(holder(data := Noisy(), range(8))), 0, 1, None, None).seek(3, 0)
    assert data.told == told


def test_each_of_very_many_datasets_is_told_the_epoch():
    shards = [Noisy() for _ in range(100)]
    Batches(DataLoader(ConcatDataset(shards)), 0, 1, None, None).seek(3, 0)
    assert [shard.told for shard in shards] == [[3]] * 100


@pytest.mark.parametrize("saved_after", [2, 4, 6])
def test_a_wrapped_loader_whose_processes_last_resumes_with_the_same_samples(tmp_path, saved_after):
    def augment(indices):
        return indices, torch.rand(())

    def samples(resume):
        model = Line()
        loader = DataLoader(
            range(16), 4, True, num_workers=1, collate_fn=augment, persistent_workers=True
        )
        optimizer = torch.optim.SGD(model.parameters())
        job, seen = Job(model, optimizer, Wrapped(loader), epochs=3, seed=0, resume=resume), []
        for step in job.steps():
            for indices, _ in step:
                seen.append(indices)
                step.backward(sum(each.sum() for each in model.parameters()), count=1)
            step.commit()
            if not resume and len(seen) == saved_after:
                job.export(tmp_path / "export")
        return seen

    assert samples(None)[saved_after:] == samples(tmp_path / "export")


class Four(IterableDataset):
    def __iter__(self):
        return iter(range(4))


class Cycling(Wrapped):
    """Its epochs end in the middle of the loader's."""

    def __init__(self, loader):
        self.loader, self.batches = loader, chain.from_iterable(repeat(loader))

    def __iter__(self):
        return islice(self.batches, 3)


class Threaded(Wrapped):
    """A thread reads the loader, and begins its next epoch unasked."""

    def __init__(self, loader):
        self.loader, self.queue = loader, Queue()
        self.thread, self.goes_on = Thread(target=self.read), Event()

    def read(self):
        for _ in range(3):
            for batch in self.loader:
                self.queue.put(batch)
            self.queue.put(None)
        self.goes_on.wait()

    def __iter__(self):
        if self.thread.ident is None:
            self.thread.start()
        while (batch := self.queue.get()) is not None:
            yield batch


def lasting(data=range(8)):
    options = {"num_workers": 2, "persistent_workers": True, "timeout": 60}
    return DataLoader(data, 2, collate_fn=lambda _: torch.rand(4), **options)


def drawn(wrapped, folder, saved_after=None, resume=None):
    optimizer = torch.optim.SGD((model := Line()).parameters())
    job, seen = Job(model, optimizer, wrapped, epochs=3, seed=0, resume=resume), []
    for step in job.steps():
        for batch in step:
            seen.append(batch.tolist())
            step.backward(sum(each.sum() for each in model.parameters()), count=1)
        if step.commit().step == saved_after:
            job.export(folder)
    wrapped.loader._iterator._shutdown_workers()
    return seen


@pytest.mark.parametrize("saved_after", [2, 4, 9])
@pytest.mark.parametrize("data", [range(8), Four()], ids=["indexed", "stream"])
def test_a_wrapped_loaders_lasting_processes_draw_on(tmp_path, data, saved_after):
    unbroken = drawn(Wrapped(lasting(data)), tmp_path, saved_after)
    assert unbroken[saved_after:] == drawn(Wrapped(lasting(data)), None, resume=tmp_path)
    torch.manual_seed(0)
    plain = lasting(data)
    assert unbroken == [batch.tolist() for _ in range(3) for batch in plain]
    plain._iterator._shutdown_workers()


class Eager(Wrapped):
    """Each epoch's thread begins to read only after the loader has been opened."""

    def __iter__(self):
        queue, self.may_read = Queue(), Event()

        def read():
            self.may_read.wait()
            for batch in chain(self.loader, [None]):
                queue.put(batch)

        def get():
            self.may_read.set()
            return queue.get()

        self.thread = Thread(target=read)
        self.thread.start()
        return iter(get, None)


def test_a_thread_draws_its_shuffle_from_the_generator_as_the_epoch_found_it(tmp_path, monkeypatch):
    def make_tape(*parts):
        """The job has opened the loader, and the thread is quicker than its first read."""
        wrapped.may_read.set(), wrapped.thread.join()
        return Tape(*parts)

    monkeypatch.setattr(reader, "Tape", make_tape)
    options = {"num_workers": 1, "persistent_workers": True, "collate_fn": partial(array, "i")}
    runs = []
    for given in {"saved_after": 6}, {"resume": tmp_path}:
        wrapped = Eager(DataLoader(range(16), 4, True, **options))
        runs.append(drawn(wrapped, tmp_path, **given))
    assert runs[0][6:] == runs[1]


def test_so_do_they_in_a_process_that_goes_back():
    batches = Batches(wrapped := Wrapped(lasting(range(40))), 0, 1, 0, None)
    rest(batches)
    saved, opened = batches.state_dict(), wrapped.loader._iterator

    def first_of_next_epoch():
        batches.seek(1, 0)
        return batches.more and batches.take()[0].tolist()

    first = first_of_next_epoch()
    batches.load_state_dict(saved)
    assert first == first_of_next_epoch()
    for iterator in opened, wrapped.loader._iterator:
        iterator._shutdown_workers()


def test_processes_that_are_still_being_read_are_asked_nothing(monkeypatch):
    monkeypatch.setattr("cotune.torch.data.lasting.states_of", asked := Mock(return_value=b""))
    assert len(drawn(Cycling(lasting(range(40))), None)) == 9
    threaded = Threaded(lasting())
    try:
        assert len(drawn(threaded, None)) == 12
    finally:
        threaded.goes_on.set()
    assert not asked.called


def test_a_resume_is_refused_if_a_wrapper_has_kept_them_from_being_asked(tmp_path, caplog):
    class Cutting(Wrapped):
        def __iter__(self):
            return islice(self.loader, 3)

    drawn(Cutting(lasting(range(40))), tmp_path, 3)
    assert "A resume is refused" in caplog.text
    with pytest.raises(InputError, match="persistent_workers=False"):
        drawn(Cutting(lasting(range(40))), None, resume=tmp_path)


def test_opening_lasting_processes_for_a_resume_leaves_the_sampler_alone():
    sampler = Mock(__iter__=Mock(side_effect=lambda: iter(range(8))))
    loader = Prefetching(range(8), 4, sampler=sampler, num_workers=1, persistent_workers=True)
    LastingLoaders({"loader": loader}).resume(1, Generators({}), 0)
    assert loader._iterator is not None and not sampler.__iter__.called
    assert [batch.tolist() for batch in loader] == [[0, 1, 2, 3], [4, 5, 6, 7]]


class Helper:
    def __init__(self):
        self.generator = random.Random(1)


def test_generators_made_in_set_epoch_or_held_by_a_helper_are_resumed(tmp_path):
    def draws(resume):
        model = Line()
        model.helpers = [Helper()]
        optimizer = torch.optim.SGD(model.parameters())
        job = Job(model, optimizer, DataLoader(Noisy(), 24), epochs=1, resume=resume)
        for step in job.steps():
            yield [(batch.tolist(), model.helpers[0].generator.random()) for batch in step]
            if step.commit().step == 1:
                job.export(tmp_path)

    assert list(draws(None))[1:] == list(draws(tmp_path))


def test_a_generator_that_many_modules_share_is_saved_once():
    helper, layers = Helper(), [Line() for _ in range(9)]
    for layer in layers:
        layer.helper = helper
    assert len(Batches([1], 0, 1, None, None, layers).bookmark().generators) == 3 + 1


def with_loops_of_their_own():
    dist.init_process_group("gloo")
    outcomes = []
    for data in range(8), range(dist.get_rank(), 16, 2):
        subset = DataLoader(range(16), 4, sampler=SubsetRandomSampler(data))
        for loader in (
            Prefetching(data, 4, shuffle=True),
            Wrapped(DataLoader(data, 4)),
            Wrapped(subset),
        ):
            os.environ["COTUNE_PORT"] = agreed_port()
            try:
                outcomes.append(line_updates(loader, {"sharded": None})[-1][0].samples_seen)
            except InputError as error:
                outcomes.append("hold the same data" in str(error) and "refused")
    return outcomes


@pytest.mark.parametrize("engine", ["cotune", "ddp"])
def test_a_loader_with_its_own_loop_is_refused_if_nothing_splits_it(tmp_path, engine):
    outcomes = Launcher(tmp_path, engine).run(with_loops_of_their_own)
    assert outcomes == [["refused"] * 3 + [16] * 3] * 2


class Sequences(IterableDataset):
    def __iter__(self):
        return iter(torch.ones(20, 40, 4))


@pytest.mark.parametrize("collate", [pad_sequence, list, lambda rows: torch.cat(rows)[None]])
def test_a_streams_samples_are_counted_before_they_are_collated(collate):
    batches = Batches(DataLoader(Sequences(), 8, collate_fn=collate), 0, 1, None, None)
    assert [samples for _, samples in rest(batches)] == [8, 8, 4]


class Shards(IterableDataset):
    def __init__(self):
        self.names = [random.Random(number).randbytes(54).hex() for number in range(10_000)]

    def __iter__(self):
        return iter(self.names[:8])

    def state_dict(self):
        return {"names": self.names}

    def load_state_dict(self, state):
        self.names = state["names"]


def test_a_state_that_would_not_fit_in_a_message_is_refused_at_the_start():
    with pytest.raises(InputError, match=r"loader\.dataset takes 1,"):
        Batches(DataLoader(Shards(), 4), 0, 1, None, None)
    declared = Batches(DataLoader(Shards(), 4), 0, 1, None, None, data_order="epoch")
    assert len(declared.state_dict()["bookmark"]) < 100_000

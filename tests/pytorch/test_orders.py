"""Datasets and samplers that carry their order, or a generator, from one epoch to the next."""

import random
from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.utils.data import (
    DataLoader,
    DistributedSampler,
    IterableDataset,
    Subset,
    get_worker_info,
)

from cotune.core.errors import InputError
from cotune.torch import Job
from cotune.torch.data.batches import Batches
from tests.pytorch.test_loaders import rest
from tests.pytorch.toys import Line, line_job

pytestmark = pytest.mark.filterwarnings("ignore:.*fork")


def assert_resumes(folder, make_loader, saved_after, epochs=4, **options):
    """Returns the unbroken run's batches, each with a number that the script drew."""

    def samples(resume):
        model = Line()
        optimizer = torch.optim.SGD(model.parameters())
        given = {"epochs": epochs, "seed": 0, "resume": resume, **options}
        job, seen = Job(model, optimizer, make_loader(), **given), []
        for step in job.steps():
            for batch in step:
                seen.append((batch.tolist(), random.random()))
                step.backward(model(batch), count=1)
            step.commit()
            if not resume and len(seen) == saved_after:
                job.export(folder)
        return seen

    unbroken = samples(None)
    assert unbroken[saved_after:] == samples(folder)
    return unbroken


class Reordered:
    def __init__(self, how):
        self.how, self.told = how, 0
        self.items = [SimpleNamespace(number=number) for number in range(16)]
        self.labels = np.arange(16)

    def set_epoch(self, epoch):
        self.told += 1
        self.how(self, epoch)

    def __len__(self):
        return 16

    def __getitem__(self, index):
        return 100 * self.items[index].number + int(self.labels[index])


class Saved(Reordered):
    def state_dict(self):
        return {"numbers": [item.number for item in self.items], "labels": self.labels}

    def load_state_dict(self, state):
        self.items = [SimpleNamespace(number=number) for number in state["numbers"]]
        self.labels = state["labels"]


def anew(data, epoch):
    data.labels = np.random.permutation(16)


def in_place(data, epoch):
    random.shuffle(data.items)


def by_the_epoch(data, epoch):
    np.random.default_rng(epoch).shuffle(data.labels)


def together(data, epoch):
    if epoch:
        order = torch.randperm(16).tolist()
        data.items, data.labels = [data.items[at] for at in order], data.labels[order]


SHUFFLES = [anew, in_place, by_the_epoch, together]


@pytest.mark.parametrize("saved_after", [8, 10])
@pytest.mark.parametrize("how", SHUFFLES)
def test_set_epoch_gives_a_plain_loops_order_and_the_same_at_a_resume(tmp_path, how, saved_after):
    seen = assert_resumes(tmp_path, lambda: DataLoader(Saved(how), 4), saved_after)
    for seed in random.seed, np.random.seed, torch.manual_seed:
        seed(0)
    plain, loader = [], DataLoader(Reordered(how), 4)
    for epoch in range(4):
        loader.dataset.set_epoch(epoch)
        plain += [(batch.tolist(), random.random()) for batch in loader]
    assert seen == plain


def test_so_does_a_dataset_further_in(tmp_path):
    assert_resumes(tmp_path, lambda: DataLoader(Subset(Saved(in_place), range(16)), 4), 10)


@pytest.mark.parametrize("wrap", [lambda it: it, lambda it: Subset(it, range(16))])
def test_set_epoch_with_no_state_and_no_declaration_is_refused_before_any_step(wrap):
    _, job = line_job(DataLoader(wrap(data := Reordered(in_place)), 4), epochs=2)
    with pytest.raises(InputError, match=r'Reordered has a set_epoch.*data_order="epoch"'):
        next(job.steps())
    assert not data.told


def test_in_a_job_of_one_epoch_it_needs_neither(tmp_path):
    assert_resumes(tmp_path, lambda: DataLoader(Reordered(in_place), 4), 2, epochs=1)


def test_a_declared_dataset_does_not_hear_of_earlier_epochs_again(tmp_path):
    def loader():
        made.append(Reordered(anew))
        return DataLoader(made[-1], 4)

    made = []
    assert_resumes(tmp_path, loader, 10, data_order="epoch")
    assert [data.told for data in made] == [4, 2]


def test_an_unknown_declaration_is_refused():
    with pytest.raises(InputError, match='data_order is "epoch" or "any"'):
        line_job([1], data_order=True)


def by_numpy(data, epoch):
    np.random.shuffle(data.labels)


class Augmented(Saved):
    def __getitem__(self, index):
        random.gauss(), np.random.randn(index * 9 + 1), torch.randn(index * 9)
        return super().__getitem__(index)


@pytest.mark.parametrize("how", [in_place, by_numpy, together])
def test_a_shuffle_from_a_shared_generator_resumes_after_very_many_epochs(tmp_path, how):
    assert_resumes(tmp_path, lambda: DataLoader(Augmented(how), 8), 291, epochs=150)


@pytest.mark.parametrize("position", [0, 4])
def test_so_does_one_from_a_generator_that_is_seeded_in_each_epoch(position):
    first, second = (
        Batches(DataLoader(Saved(in_place), 4, collate_fn=list), 0, 1, 0, None) for _ in "12"
    )
    for epoch in range(99):
        rest(first, epoch)
        random.seed(epoch)
    if position:
        first.seek(99, 0)
        assert first.more and first.take()
    second.load_state_dict(first.state_dict())
    assert rest(first, 99, position) == rest(second, 99, position)


def gone_back(how, epoch):
    """The rest of epoch 1: at first, and from a later point of the same process."""
    batches = Batches(DataLoader(Saved(how), 4, collate_fn=list), 0, 1, 0, None)
    rest(batches)
    batches.seek(1, 0)
    assert batches.more and batches.take()
    saved, first = batches.state_dict(), rest(batches, 1, 4)
    for later in range(2, epoch + 1):
        rest(batches, later)
    batches.load_state_dict(saved)
    return first, rest(batches, 1, 4)


@pytest.mark.parametrize("epoch", [1, 3])
@pytest.mark.parametrize("how", SHUFFLES)
def test_a_process_that_goes_back_has_the_order_that_it_had(how, epoch):
    first, again = gone_back(how, epoch)
    assert first == again


class Shuffling:
    def __init__(self, order):
        self.order = order

    def __iter__(self):
        if isinstance(self.order, torch.Tensor):
            self.order = self.order[torch.randperm(len(self.order))]
        else:
            np.random.shuffle(self.order)
        return iter(list(self.order))


class SavedShuffling(Shuffling):
    def state_dict(self):
        return {"order": self.order}

    def load_state_dict(self, state):
        self.order = state["order"]


SAMPLERS = {
    "array": lambda kind: {"sampler": kind(np.arange(16)), "batch_size": 4},
    "tensor": lambda kind: {"sampler": kind(torch.arange(16)), "batch_size": 4},
    "batches": lambda kind: {"batch_sampler": kind(np.arange(16).reshape(4, 4).tolist())},
    "long list": lambda kind: {"sampler": kind([*range(12_000)]), "batch_size": 3000},
}


def shuffled_in_place(name, kind):
    return lambda: DataLoader(torch.arange(12_000), **SAMPLERS[name](kind))


@pytest.mark.parametrize("saved_after", [8, 10])
@pytest.mark.parametrize("name", SAMPLERS)
def test_a_sampler_that_shuffles_its_last_order_resumes_by_its_state(tmp_path, name, saved_after):
    assert_resumes(tmp_path, shuffled_in_place(name, SavedShuffling), saved_after)


@pytest.mark.parametrize("saved_after", [8, 10])
@pytest.mark.parametrize("name", SAMPLERS)
def test_without_one_it_is_refused_also_between_epochs(tmp_path, name, saved_after):
    with pytest.raises(InputError, match=r'does not repeat the order.*data_order="any"'):
        assert_resumes(tmp_path, shuffled_in_place(name, Shuffling), saved_after)


@pytest.mark.parametrize("saved_after", [2, 4])
def test_unless_reading_the_first_epoch_again_brings_it_there(tmp_path, saved_after):
    assert_resumes(tmp_path, shuffled_in_place("long list", Shuffling), saved_after)


@pytest.mark.parametrize("position", [0, 8])
def test_its_owner_may_accept_another_order(position):
    first, second = (
        Batches(shuffled_in_place("array", Shuffling)(), 0, 1, 0, None, data_order=word)
        for word in (None, "any")
    )
    rest(first), rest(first, 1)
    if position:
        first.seek(2, 0)
    second.load_state_dict(first.state_dict())
    samples = torch.cat([batch for batch, _ in rest(second, 2, position)]).tolist()
    assert len(set(samples)) == len(samples) == 16 - position


@pytest.mark.parametrize("kind", [Shuffling, SavedShuffling])
def test_a_process_goes_back_to_the_jobs_start_in_its_order_or_not_at_all(kind):
    batches = Batches(
        DataLoader(range(16), 4, False, kind([*range(16)]), collate_fn=list), 0, 1, 0, None
    )
    saved, first = batches.state_dict(), rest(batches)
    rest(batches, 1)
    batches.load_state_dict(saved)
    with pytest.raises(InputError, match="does not repeat") if kind is Shuffling else nullcontext():
        assert rest(batches) == first


def test_another_seed_for_a_stock_sampler_is_refused_between_epochs():
    samplers = (DistributedSampler(range(16), 1, 0, seed=seed) for seed in (0, 1))
    first, second = (Batches(DataLoader(range(16), 4, False, it), 0, 1, 0, None) for it in samplers)
    rest(first)
    second.load_state_dict(first.state_dict())
    with pytest.raises(InputError, match="does not repeat the order"):
        second.seek(1, 0)


class CountsPasses(IterableDataset):
    passes = 0

    def __iter__(self):
        yield from random.Random(self.passes).sample(range(16), 16)
        self.passes += 1


@pytest.mark.parametrize("saved_after", [4, 6, 8])
def test_a_stream_that_carries_its_order_resumes_in_it_or_not_at_all(tmp_path, saved_after):
    with pytest.raises(InputError, match="does not repeat") if saved_after > 4 else nullcontext():
        assert_resumes(tmp_path, lambda: DataLoader(CountsPasses(), 4), saved_after)


class Measuring:
    lengths = None

    def __iter__(self):
        self.lengths = np.arange(16) % 5 if self.lengths is None else self.lengths
        return iter(self.lengths.argsort().tolist())


def test_an_array_that_a_sampler_makes_late_is_left_to_it(tmp_path):
    assert_resumes(tmp_path, lambda: DataLoader(torch.arange(16), 4, sampler=Measuring()), 10)


class Labelled(IterableDataset):
    def __init__(self, kind):
        self.samples, self.labels = torch.arange(16.0), kind(range(16))

    def __iter__(self):
        order = torch.randperm(16)
        labels = [int(self.labels[at]) for at in order]
        self.samples, self.labels[:] = self.samples[order], labels
        return zip(self.samples.tolist(), labels, strict=True)


@pytest.mark.parametrize("kind", [list, np.array])
def test_a_resume_never_parts_a_streams_labels_from_its_samples(kind):
    first, second = (Batches(DataLoader(Labelled(kind), 4), 0, 1, None, None) for _ in range(2))
    rest(first)
    second.load_state_dict(first.state_dict())
    assert all(samples.tolist() == labels.tolist() for (samples, labels), _ in rest(second, 1))


class Late:
    """As a dataset or as a collate function, it makes its generator in the loader's process."""

    generator = None

    def __len__(self):
        return 24

    def __getitem__(self, index):
        self.generator = self.generator or np.random.default_rng(torch.initial_seed())
        return self.generator.random()

    def __call__(self, samples):
        return torch.tensor([self[index] for index in samples])


@pytest.mark.parametrize("saved_after", [1, 9])
@pytest.mark.parametrize("lasts", [False, True])
@pytest.mark.parametrize("holder", ["dataset", "collate_fn"])
def test_a_generator_that_a_loaders_process_makes_is_resumed(tmp_path, holder, lasts, saved_after):
    def loader():
        parts = {"dataset": range(24), holder: Late(), "multiprocessing_context": "fork"}
        return DataLoader(**parts, batch_size=4, num_workers=2, persistent_workers=lasts)

    assert_resumes(tmp_path, loader, saved_after, epochs=2)


class ByItsEpoch(IterableDataset):
    def __init__(self, counts):
        self.counts, self.epoch, self.passes = counts, 0, 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        order = random.Random(100 * self.epoch + self.passes).sample(range(24), 24)
        self.passes += self.counts == "first"
        yield from order[get_worker_info().id :: 2]
        self.passes += self.counts == "last"


@pytest.mark.parametrize("saved_after", [6, 9])
@pytest.mark.parametrize("counts", ["never", "first", "last"])
def test_a_process_that_lasts_resumes_with_its_own_count_of_epochs(tmp_path, counts, saved_after):
    options = {"num_workers": 2, "persistent_workers": True, "multiprocessing_context": "fork"}
    assert_resumes(tmp_path, lambda: DataLoader(ByItsEpoch(counts), 4, **options), saved_after, 3)


def test_so_does_one_that_is_spawned(tmp_path):
    options = {"num_workers": 1, "persistent_workers": True, "multiprocessing_context": "spawn"}
    assert_resumes(tmp_path, lambda: DataLoader(ByItsEpoch("last"), 4, **options), 3, 2)


class ItsOwnIterator(IterableDataset):
    def __iter__(self):
        self.left = iter(range(12))
        return self

    def __next__(self):
        return next(self.left)


def test_a_stream_in_such_a_process_may_be_its_own_iterator(tmp_path):
    options = {"num_workers": 1, "persistent_workers": True, "timeout": 60}
    options["multiprocessing_context"] = "fork"
    seen = assert_resumes(tmp_path, lambda: DataLoader(ItsOwnIterator(), 4, **options), 4, 2)
    assert len(seen) == 6

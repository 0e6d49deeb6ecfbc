"""Datasets and samplers that carry their order, or a generator, from one epoch to the next."""

import random
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader, IterableDataset, Subset, get_worker_info

from cotune.core.errors import InputError
from cotune.torch import Job
from cotune.torch.data import telling, twists
from cotune.torch.data.batches import Batches
from tests.pytorch.test_loaders import rest
from tests.pytorch.toys import Line

pytestmark = pytest.mark.filterwarnings("ignore:.*fork")


def assert_resumes(folder, make_loader, saved_after, epochs=4):
    """Returns the unbroken run's batches, each with a number that the script drew."""

    def samples(resume):
        model = Line()
        optimizer = torch.optim.SGD(model.parameters())
        job, seen = Job(model, optimizer, make_loader(), epochs=epochs, seed=0, resume=resume), []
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
    seen = assert_resumes(tmp_path, lambda: DataLoader(Reordered(how), 4), saved_after)
    for seed in random.seed, np.random.seed, torch.manual_seed:
        seed(0)
    plain, loader = [], DataLoader(Reordered(how), 4)
    for epoch in range(4):
        loader.dataset.set_epoch(epoch)
        plain += [(batch.tolist(), random.random()) for batch in loader]
    assert seen == plain


def test_so_does_a_dataset_further_in(tmp_path):
    assert_resumes(tmp_path, lambda: DataLoader(Subset(Reordered(in_place), range(16)), 4), 10)


def test_a_dataset_that_forgets_earlier_epochs_does_not_hear_of_them_again(tmp_path):
    made = []
    assert_resumes(tmp_path, lambda: DataLoader(made.append(Reordered(anew)) or made[-1], 4), 10)
    assert [data.told for data in made] == [4, 2]


def by_numpy(data, epoch):
    np.random.shuffle(data.labels)


def test_a_generator_that_only_set_epoch_draws_from_is_logged_once(tmp_path):
    assert_resumes(tmp_path, lambda: DataLoader(Reordered(by_numpy), 8), 291, epochs=150)
    assert sum(it.stat().st_size for it in tmp_path.glob("rank-*")) < telling.MOST_BYTES / 4


def test_a_log_that_grows_too_long_is_dropped_and_changes_no_order(caplog, monkeypatch):
    monkeypatch.setattr(telling, "MOST_BYTES", 5000)
    batches = Batches(DataLoader(Reordered(in_place), 16, collate_fn=list), 0, 1, 0, None)
    seen = [(rest(batches, epoch)[0][0], random.random()) for epoch in range(99)]
    random.seed(0)
    plain = Reordered(in_place)
    for epoch, (batch, drawn) in enumerate(seen):
        plain.set_epoch(epoch)
        assert (batch, drawn) == ([plain[at] for at in range(16)], random.random())
    assert not batches.bookmark().told and "a resume cannot repeat" in caplog.text


class Augmented(Reordered):
    def __getitem__(self, index):
        random.gauss(), np.random.randn(index * 9 + 1), torch.randn(index * 9)
        return super().__getitem__(index)


@pytest.mark.parametrize("how", [in_place, by_numpy, together])
def test_a_shared_generator_is_logged_for_very_many_epochs(tmp_path, how):
    assert_resumes(tmp_path, lambda: DataLoader(Augmented(how), 8), 291, epochs=150)


def resumed_after_reseeding(monkeypatch, position):
    """The rest of epoch 99, in an unbroken run and in a resumed one."""
    monkeypatch.setattr(twists, "_MOST_TWISTS", 1)
    first, second = (
        Batches(DataLoader(Reordered(in_place), 4, collate_fn=list), 0, 1, 0, None) for _ in "12"
    )
    for epoch in range(99):
        rest(first, epoch)
        random.seed(epoch)
    if position:
        first.seek(99, 0)
        assert first.more and first.take()
    second.load_state_dict(first.state_dict())
    return rest(first, 99, position), rest(second, 99, position)


def test_a_resume_in_mid_epoch_is_refused_once_the_log_is_dropped(monkeypatch):
    with pytest.raises(InputError, match="cannot be had again"):
        resumed_after_reseeding(monkeypatch, 4)


def test_one_between_epochs_then_gives_each_sample_once(monkeypatch):
    items = (item for batch, _ in resumed_after_reseeding(monkeypatch, 0)[1] for item in batch)
    assert sorted(item // 100 for item in items) == [*range(16)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each seeding adds a state to the log"
)
def test_a_generator_that_is_seeded_in_each_epoch_is_logged_for_very_many(monkeypatch):
    unbroken, resumed = resumed_after_reseeding(monkeypatch, 0)
    assert unbroken == resumed


def gone_back(how, epoch):
    """The rest of epoch 1: at first, and from a later point of the same process."""
    batches = Batches(DataLoader(Reordered(how), 4, collate_fn=list), 0, 1, 0, None)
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


def test_one_that_cannot_says_so(monkeypatch):
    monkeypatch.setattr(telling, "_LARGEST_COPY", 8)
    with pytest.raises(InputError, match="cannot undo"):
        gone_back(by_the_epoch, 3)


class Shuffling:
    def __init__(self, order):
        self.order = order

    def __iter__(self):
        if isinstance(self.order, torch.Tensor):
            self.order = self.order[torch.randperm(16)]
        else:
            np.random.shuffle(self.order)
        return iter(list(self.order))


SAMPLERS = {
    "array": lambda: {"sampler": Shuffling(np.arange(16)), "batch_size": 4},
    "tensor": lambda: {"sampler": Shuffling(torch.arange(16)), "batch_size": 4},
    "batches": lambda: {"batch_sampler": Shuffling(np.arange(16).reshape(4, 4).tolist())},
}


@pytest.mark.parametrize("saved_after", [8, 10])
@pytest.mark.parametrize("kind", SAMPLERS)
def test_a_sampler_that_shuffles_its_last_order_resumes(tmp_path, kind, saved_after):
    assert_resumes(tmp_path, lambda: DataLoader(torch.arange(16), **SAMPLERS[kind]()), saved_after)


@pytest.mark.parametrize("first", [np.arange, torch.arange])
def test_a_samplers_array_is_restored_in_place_only_if_it_was_changed_so(first):
    def launch():
        sampler = Shuffling(held := first(16))
        return Batches(DataLoader(range(16), 4, sampler=sampler), 0, 1, 0, None), sampler, held

    (before, old, old_array), (after, new, new_array) = launch(), launch()
    rest(before)
    after.load_state_dict(before.state_dict())
    rest(after, 1)
    assert (new.order is new_array) == (old.order is old_array)
    assert (new_array.tolist() == [*range(16)]) == (old_array.tolist() == [*range(16)])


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


def test_a_log_without_twists_loads():
    told = msgspec.msgpack.decode(
        msgspec.msgpack.encode([[3, {"own": b""}]]), type=list[telling.Told]
    )
    assert told == [(3, {"own": b""}, {})]

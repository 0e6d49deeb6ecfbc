"""A relaunch in mid-epoch under Lightning repeats what the hooks told the data."""

import random
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from lightning.fabric.utilities.distributed import DistributedSamplerWrapper
from torch.utils.data import ConcatDataset, DataLoader, Dataset, Subset

from cotune.lightning.told import Told
from cotune.torch.saving import snapshots


class Staged(Dataset):
    def __init__(self, every=1):
        self.every, self.stage = every, None

    def __len__(self):
        return 4

    def set_epoch(self, epoch, total=None):
        if epoch % self.every == 0:
            self.stage = epoch, total


class Shuffled(Staged):
    def __init__(self):
        self.stage, self.generator = list(range(20)), torch.Generator().manual_seed(0)

    def set_epoch(self, epoch):
        self.stage = [self.stage[i] for i in torch.randperm(20, generator=self.generator)]


class Wrapper(Dataset):
    def __init__(self, rows):
        self.subset = Subset(rows, [0])


def saved(told):
    return snapshots.unpack([snapshots.pack({"told": told.state_dict()})])[0]["told"]


def launch(rows, epochs, *more, after=None, wrap=lambda it: it, **named):
    told = Told([DataLoader(wrap(rows))])
    if after:
        told.load_state_dict(saved(after))
    told.begin()
    for epoch in epochs:
        with told.listening(epoch):
            rows.set_epoch(epoch, *more, **named)
        torch.rand(1)
    return told


def is_told_again(make, epochs, *more, **named):
    first, second = make(), make()
    launch(second, (), after=launch(first, range(epochs), *more, **named), **named)
    return second.stage == first.stage


@pytest.mark.parametrize(
    "wrap", [lambda it: Subset(it, [0]), lambda it: Subset(ConcatDataset([[1], it]), [0]), Wrapper]
)
def test_a_dataset_inside_another_is_told_again(wrap):
    assert is_told_again(Staged, 3, wrap=wrap)


def test_further_arguments_are_given_again():
    assert is_told_again(Staged, 3, 10)
    assert is_told_again(Staged, 3, total=10)


def test_a_dataset_that_changes_only_in_some_epochs_is_told_of_the_last_of_them():
    assert is_told_again(lambda: Staged(every=4), 7)


class Seldom(Staged):
    """It notes every epoch, and does `act` in some."""

    def __init__(self, act, epochs=(1, 3)):
        self.act, self.epochs, self.epoch = act, epochs, 0
        self.inner = SimpleNamespace(level=0.0, order=list(range(999)))
        self.array, self.tensor = np.zeros(999), torch.zeros(999)

    def set_epoch(self, epoch):
        self.epoch = epoch
        if epoch in self.epochs:
            self.act(self, epoch)

    def __getitem__(self, index):
        return self.stage

    @property
    def stage(self):
        return [self.inner.level, self.inner.order, self.array.sum(), float(self.tensor.sum())]


ACTS = {
    "sets": lambda it, epoch: setattr(it.inner, "level", epoch),
    "adds": lambda it, epoch: setattr(it.inner, "level", it.inner.level + 1),
    "shuffles": lambda it, epoch: random.Random(epoch).shuffle(it.inner.order),
    "fills an array": lambda it, epoch: it.array.fill(epoch),
    "writes a row": lambda it, epoch: it.tensor[5].fill_(epoch),
}


@pytest.mark.parametrize("epochs", [4, 5, 8])
@pytest.mark.parametrize("act", ACTS)
def test_what_only_some_epochs_have_done_is_done_again(act, epochs):
    assert is_told_again(lambda: Seldom(ACTS[act]), epochs)


@pytest.mark.xfail(strict=True, reason="a later call seems to have outdone it")
def test_what_only_some_epochs_have_done_outside_the_dataset_is_done_again():
    done = []
    told = launch(Seldom(lambda _, epoch: done.append(epoch)), range(6))
    done.clear()
    launch(Seldom(lambda _, epoch: done.append(epoch)), (), after=told)
    assert done


class Filed(Staged):
    """Only the files of `epochs` are left. Every fourth one is of another size."""

    def __init__(self, epochs, every=1):
        self.epochs, self.every, self.stage, self.size = epochs, every, None, 0

    def set_epoch(self, epoch):
        if epoch % self.every == 0:
            self.epochs.index(epoch)
            self.stage, self.size = epoch, 1 + epoch // 4


def test_a_file_that_is_gone_stops_a_relaunch_only_if_it_is_needed():
    launch(rows := Filed([6]), (), after=launch(Filed(range(7)), range(7)))
    assert (rows.stage, rows.size) == (6, 2)
    with pytest.raises(ValueError, match=r"needs what set_epoch\(4\) has done"):
        launch(Filed([6], every=4), (), after=launch(Filed(range(7), every=4), range(7)))


class Drawn(Shuffled):
    def set_epoch(self, epoch):
        self.stage = torch.randperm(20, generator=self.generator).tolist()


@pytest.mark.parametrize("kind", [Shuffled, Drawn])
def test_draws_from_the_datasets_own_generator_are_repeated_by_every_relaunch(kind):
    launch(unbroken := kind(), range(60))
    told = launch(first := kind(), range(30))
    second = kind()
    later = launch(second, (), after=told)
    second.generator.set_state(first.generator.get_state())  # As the job does.
    for epoch in range(30, 60):
        with later.listening(epoch):
            second.set_epoch(epoch)
    launch(third := kind(), (), after=later)
    assert third.stage == unbroken.stage


def test_a_call_that_later_ones_have_outdone_is_not_repeated(monkeypatch):
    told, heard = launch(Drawn(), range(40)), []
    monkeypatch.setattr(Drawn, "set_epoch", lambda _, epoch: heard.append(epoch))
    launch(Drawn(), (), after=told)
    assert heard == [39]


class Shared(Shuffled):
    def set_epoch(self, epoch):
        self.stage = [self.stage[i] for i in torch.randperm(20)]


@pytest.mark.parametrize("epochs", [5, 40])
def test_a_shuffle_from_a_generator_that_others_draw_from_is_repeated(epochs):
    assert is_told_again(Shared, epochs)


def shuffled_after_seeding():
    told = launch(first := Shared(), ())
    for epoch in range(40):
        with told.listening(epoch):
            torch.manual_seed(1000 + epoch)
            first.set_epoch(epoch)
    launch(second := Shared(), (), after=told)
    return first.stage, second.stage


@pytest.mark.xfail(strict=True, reason="only the latest states of such a generator are kept")
def test_a_shuffle_from_a_generator_that_the_hook_seeds_is_repeated():
    first, second = shuffled_after_seeding()
    assert first == second


def test_a_relaunch_warns_if_it_cannot_repeat_such_a_shuffle(caplog):
    shuffled_after_seeding()
    assert "give it a generator of its own" in caplog.text


def test_a_shuffle_that_needs_a_further_argument_is_repeated():
    class Seeded(Shuffled):
        def set_epoch(self, epoch, seed):
            random.Random(epoch + seed).shuffle(self.stage)

    assert is_told_again(Seeded, 4, 7)


@pytest.mark.parametrize("named", [{"epoch": 2}, {"total": 9, "epoch": 2}, {"epoch": np.int64(2)}])
def test_an_epoch_that_is_given_by_name_is_told_again(named):
    told = launch(first := Staged(), ())
    with told.listening(2):
        first.set_epoch(**named)
    launch(second := Staged(), (), after=told)
    assert second.stage == first.stage == (2, named.get("total"))


def test_a_collate_function_is_told_again():
    first, second = Staged(), Staged()
    told, relaunched = (Told([DataLoader([0], collate_fn=each)]) for each in (first, second))
    with told.listening(2):
        first.set_epoch(2)
    relaunched.load_state_dict(saved(told))
    relaunched.begin()
    assert second.stage == (2, None)


class Decaying:
    share = 1.0

    def set_epoch(self, epoch):
        self.share *= 0.5


@pytest.mark.parametrize("is_restored_by_the_script", [False, True])
def test_a_collate_function_decays_once_for_each_epoch(is_restored_by_the_script):
    first, second = Decaying(), Decaying()
    told, relaunched = (Told([DataLoader([0], collate_fn=each)]) for each in (first, second))
    for epoch in range(3):
        with told.listening(epoch):
            first.set_epoch(epoch)
    if is_restored_by_the_script:
        second.share = first.share
    relaunched.load_state_dict(saved(told))
    relaunched.begin()
    assert second.share == 0.125


@pytest.mark.xfail(
    strict=True, reason="a restored value is known only if no hook has moved it since"
)
def test_a_collate_function_keeps_what_the_script_has_moved_on_and_restored():
    first, second = Decaying(), Decaying()
    told, relaunched = (Told([DataLoader([0], collate_fn=each)]) for each in (first, second))
    with told.listening(0):
        first.set_epoch(0)
    second.share = 0.4
    relaunched.load_state_dict(saved(told))
    relaunched.begin()
    assert second.share == 0.4


@pytest.mark.parametrize("kind", [classmethod, staticmethod])
def test_a_helper_may_be_told_through_its_class(kind):
    heard = []
    helper = type("Helper", (), {"set_epoch": kind(lambda *given: heard.append(given[-1]))})
    with Told([DataLoader([0], collate_fn=helper())]).listening(2):
        helper.set_epoch(2)
    assert heard == [2]


@pytest.mark.parametrize("is_overruled", [False, True])
def test_a_hook_has_the_last_word_to_a_sampler_that_lightning_has_wrapped(is_overruled):
    wrapper = DistributedSamplerWrapper(own := Staged(), 2, 0)
    told = Told([DataLoader(range(4), sampler=wrapper)])
    with told.listening(1):
        own.set_epoch(6)
        if is_overruled:
            wrapper.set_epoch(1)
    as_under_stock = own.stage
    wrapper.set_epoch(1)  # As the job does.
    told.set_epoch(1)
    assert own.stage == as_under_stock

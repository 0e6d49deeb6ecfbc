"""A relaunch in mid-epoch under Lightning repeats what the hooks told the data."""

import pytest
import torch
from torch.utils.data import ConcatDataset, DataLoader, Dataset, Subset

from cotune.lightning.told import Told

NO_ROOM = pytest.mark.xfail(strict=True, reason="only the latest states of generators are kept")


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


def is_told_again(make, epochs, *more, wrap=lambda it: it, **named):
    first, second = make(), make()
    told, relaunched = (Told([DataLoader(wrap(each))]) for each in (first, second))
    for epoch in range(epochs):
        with told.listening(epoch):
            first.set_epoch(epoch, *more, **named)
    relaunched.load_state_dict(told.state_dict())
    relaunched.begin()
    return second.stage == first.stage


@pytest.mark.parametrize(
    "wrap", [lambda it: Subset(it, [0]), lambda it: Subset(ConcatDataset([[1], it]), [0])]
)
def test_a_dataset_inside_another_is_told_again(wrap):
    assert is_told_again(Staged, 3, wrap=wrap)


def test_further_arguments_are_given_again():
    assert is_told_again(Staged, 3, 10)
    assert is_told_again(Staged, 3, total=10)


@pytest.mark.xfail(strict=True, reason="only the last call is repeated")
def test_a_dataset_that_changes_only_in_some_epochs_is_told_of_the_last_of_them():
    assert is_told_again(lambda: Staged(every=4), 7)


@pytest.mark.parametrize("epochs", [5, pytest.param(40, marks=NO_ROOM)])
def test_a_shuffle_from_the_datasets_own_generator_is_repeated(epochs):
    assert is_told_again(Shuffled, epochs)

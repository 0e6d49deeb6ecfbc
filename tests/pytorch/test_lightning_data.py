"""A relaunch under Lightning has the data as the script's hooks have left it, or is refused."""

from contextlib import nullcontext

import lightning.pytorch as pl
import pytest
import torch
from torch.utils.data import DataLoader, IterableDataset, Subset, TensorDataset, default_collate

from cotune.core.errors import InputError
from cotune.lightning import Trainer
from tests.pytorch import hosting
from tests.pytorch.test_lightning_like_stock import GoesOn, Module
from tests.pytorch.test_trainer_relaunches import ROWS, Saves, fit
from tests.pytorch.test_trainer_relaunches import twice as twice
from tests.pytorch.toys import weights

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
# Between two epochs, and in one.
PLACES = [("on_before_backward", 16), ("on_before_backward", 18)]


class Scaled(TensorDataset):
    scale = 1

    def set_epoch(self, epoch):
        self.scale = 1 + epoch

    def __getitem__(self, index):
        inputs, label = super().__getitem__(index)
        return inputs * self.scale, label


class Decaying:
    share = 1.0

    def set_epoch(self, epoch):
        self.share *= float(torch.rand(()))

    def __call__(self, samples):
        inputs, labels = default_collate(samples)
        return inputs * self.share, labels


class SavedDecaying(Saves, Decaying):
    saved = ("share",)


def assert_relaunch_ends_as_stock(twice, at, make, **options):
    """`make(module)` gives it its hooks, and returns the loader."""

    def launch(leaves, kind=Trainer):
        given = {"cotune": options} if kind is Trainer else {}
        return weights(fit(module := Module(), make(module), leaves, kind, at, **given)).tolist()

    stock = launch(None, pl.Trainer)
    assert twice(launch) == pytest.approx(stock, abs=1e-6)


@pytest.mark.parametrize(
    "loader",
    [
        DataLoader(Scaled(*ROWS.tensors)),
        DataLoader(Subset(Scaled(*ROWS.tensors), range(8))),
        DataLoader(ROWS, collate_fn=Decaying()),
        [DataLoader(ROWS), DataLoader(Scaled(*ROWS.tensors))],
    ],
    ids=["dataset", "further in", "collate function", "combined"],
)
def test_set_epoch_with_no_state_and_no_declaration_is_refused_before_any_step(tmp_path, loader):
    with hosting.ticket(tmp_path), pytest.raises(InputError, match="has a set_epoch"):
        fit(module := Module(), loader, max_epochs=1)
    assert not module.global_step


@pytest.mark.parametrize("at", PLACES)
@pytest.mark.parametrize("wrap", [lambda it: it, lambda it: Subset(it, range(32))])
def test_a_declared_dataset_is_told_the_epoch(twice, at, wrap):
    def make(module):
        rows = Scaled(*ROWS.tensors)
        module.on_train_epoch_start = lambda: rows.set_epoch(module.current_epoch)
        return DataLoader(wrap(rows), 4)

    assert_relaunch_ends_as_stock(twice, at, make, data_order="epoch")


@pytest.mark.parametrize("at", PLACES)
def test_a_collate_function_keeps_what_the_hooks_have_made_of_its_state(twice, at):
    def make(module):
        def tell():
            torch.manual_seed(module.current_epoch)
            collate.set_epoch(module.current_epoch + 1)

        collate, module.on_train_epoch_end = SavedDecaying(), tell
        module.on_train_batch_end = lambda *_: setattr(collate, "share", collate.share + 0.1)
        return DataLoader(ROWS, 4, collate_fn=collate)

    assert_relaunch_ends_as_stock(twice, at, make)


class ByEpoch(IterableDataset):
    epoch = 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        return (ROWS[place] for place in torch.arange(32).roll(3 * self.epoch).tolist())


@pytest.mark.parametrize("at", PLACES)
@pytest.mark.parametrize("factor", [None, 1, 2])
def test_a_stream_is_told_the_number_that_a_hook_gave_it_if_any(twice, at, factor):
    def make(module):
        rows = ByEpoch()
        if factor:
            module.on_train_epoch_start = lambda: rows.set_epoch(factor * module.current_epoch)
        return DataLoader(rows, 4)

    assert_relaunch_ends_as_stock(twice, at, make)


@pytest.mark.parametrize("at", PLACES)
@pytest.mark.parametrize("is_saved", [False, True])
def test_one_whose_calls_build_on_each_other_needs_a_state(twice, at, is_saved):
    class Turning(*[Saves] * is_saved, IterableDataset):
        turn, saved = 0, ("turn",)

        def set_epoch(self, epoch):
            self.turn += 5

        def __iter__(self):
            return (ROWS[place] for place in torch.arange(32).roll(self.turn).tolist())

    def make(module):
        rows = Turning()
        module.on_train_epoch_end = lambda: [rows.set_epoch(0) for _ in range(2)]
        return DataLoader(rows, 4)

    with nullcontext() if is_saved else pytest.raises(InputError, match="does not repeat"):
        assert_relaunch_ends_as_stock(twice, at, make)


@pytest.mark.parametrize("step", [16, 22])
def test_a_loader_with_a_state_does_not_read_its_epoch_again(twice, step):
    class Counted(GoesOn):
        def __iter__(self):
            for batch in super().__iter__():
                reads.append(self.place["batch"])
                yield batch

    def launch(leaves):
        reads.clear()
        fit(Module(), Counted(), leaves, at=("on_before_backward", step), limit_train_batches=8)

    reads = []
    twice(launch)
    assert [each for each in reads if each != step] == [*range(step + 1, 25)]


class Reshuffled:
    """As torchdata's, its state is a place, and its generator as the epoch's shuffle found it."""

    def __init__(self):
        self.generator, self.at, self.start = torch.Generator().manual_seed(0), 0, 0
        self.found = self.generator.get_state()

    def __iter__(self):
        self.found, self.at, self.start = self.generator.get_state(), self.start, 0
        for places in torch.randperm(32, generator=self.generator).split(4)[self.at :]:
            self.at += 1
            yield ROWS[places]

    def state_dict(self):
        return {"at": self.at, "found": self.found}

    def load_state_dict(self, state):
        self.at, self.start, self.found = state["at"], state["at"], state["found"]
        self.generator.set_state(self.found)
        torch.rand(())  # Opening a DataLoader draws a seed.


@pytest.mark.parametrize("at", PLACES)
def test_restoring_such_a_loader_moves_no_generator(twice, at):
    def make(module):
        module.on_train_end = lambda: drawn.append(torch.rand(()).item())
        return Reshuffled()

    drawn = []
    assert_relaunch_ends_as_stock(twice, at, make)
    assert drawn[0] == drawn[1]

"""Lightning's manual has a module gather its steps' outputs in a list, for the epoch's end."""

from collections import defaultdict
from types import SimpleNamespace

import lightning.pytorch as pl
import pytest
import torch
from torch.utils.data import DataLoader

from cotune.lightning import Trainer
from cotune.lightning.step_outputs import StepOutputs
from tests.pytorch import hosting
from tests.pytorch.test_lightning_like_stock import Module
from tests.pytorch.test_trainer_relaunches import ROWS, fit, twice  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class Gathering(Module):
    def __init__(self, width=1):
        super().__init__()
        self.width, self.losses, self.named = width, [], defaultdict(list)
        self.history, self.ends = [], {}

    def on_before_backward(self, loss):
        self.losses.append(loss.expand(self.width))
        self.named["rows"].append({"step": self.global_step, "loss": loss})
        self.history.append(self.global_step)

    def on_train_epoch_end(self):
        steps = [each["step"] for each in self.named.pop("rows")]
        self.ends[self.current_epoch] = torch.stack(self.losses)[:, 0].tolist(), steps
        self.losses.clear()


def launch(leaves, at, kind=Trainer, width=1, **options):
    return fit(Gathering(width), DataLoader(ROWS, 4), leaves, kind, at, max_epochs=2, **options)


@pytest.mark.parametrize(
    "at", [("on_validation_epoch_end", 8), ("on_train_epoch_end", 8), ("on_before_backward", 3)]
)
def test_a_relaunch_ends_the_epoch_with_all_of_its_outputs(twice, at):  # noqa: F811
    ours = twice(lambda leaves: launch(leaves, at))
    assert ours.ends == launch(None, at, pl.Trainer).ends
    assert ours.history == [*range(at[1], 16)]


@pytest.mark.parametrize(("saves_before", "aborts"), [(None, 4), (3, 6), (6, 11)])
def test_an_aborted_steps_outputs_are_taken_back(tmp_path, saves_before, aborts):
    at = "on_before_backward", 0
    with hosting.ticket(tmp_path), hosting.aborting(saves_before, aborts):
        ours = launch(None, at)
    assert ours.ends == launch(None, at, pl.Trainer).ends


def test_lists_that_do_not_all_fit_begin_empty(twice, caplog):  # noqa: F811
    ours = twice(lambda leaves: launch(leaves, ("on_before_backward", 7), width=10_000))
    assert ours.ends[0][1] == [7] and len(ours.ends[0][0]) == 1
    assert "begin empty" in caplog.text


@pytest.mark.parametrize(("saved_by", "others_have_theirs"), [(1, True), (0, False)])
def test_so_do_all_ranks_lists_if_one_was_given_anothers(saved_by, others_have_theirs):
    strategy = SimpleNamespace(reduce_boolean_decision=lambda own: own and others_have_theirs)
    given = {"callbacks": [], "lightning_module": Gathering(), "strategy": strategy}
    trainer = SimpleNamespace(global_rank=0, world_size=2, global_step=1, **given)
    lists = [["module.losses", None, [0.5]]]
    StepOutputs(trainer).restore({"lists": lists, "place": [saved_by, 2], "is whole": True})
    assert trainer.lightning_module.losses == []


def test_a_hook_that_fails_for_want_of_outputs_is_told_why(twice):  # noqa: F811
    with pytest.raises(KeyError, match="let it pass over an empty one"):
        twice(lambda leaves: launch(leaves, ("on_validation_epoch_end", 8), width=100_000))


@pytest.mark.xfail(strict=True, raises=KeyError, reason="the hook gets an empty list")
def test_such_a_hook_fails_no_relaunch(twice):  # noqa: F811
    assert twice(lambda leaves: launch(leaves, ("on_validation_epoch_end", 8), width=100_000)).ends


@pytest.mark.parametrize(
    ("at", "ends"), [(("on_validation_epoch_end", 8), [1]), (("on_before_backward", 7), [0, 1])]
)
def test_the_keyword_that_it_names_leaves_that_hook_out_as_stock_does(twice, at, ends):  # noqa: F811
    ours = twice(lambda leaves: launch(leaves, at, width=100_000, cotune={"keep": ["step"]}))
    assert [*ours.ends] == ends and ours.ends[1][1] == [*range(8, 16)]

"""A trainer's relaunch ends with the best model of an unbroken run, or is refused."""

import os
import shutil
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import lightning.pytorch as pl
import pytest
import torch
import transformers
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger

from cotune.core.errors import InputError
from cotune.lightning import Trainer
from tests.pytorch import hosting
from tests.pytorch.test_lightning_like_stock import QUIET, Module
from tests.pytorch.test_transformers import build
from tests.pytorch.toys import points, weights

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

# By step. The job is saved after the second evaluation.
EARLY = {2: 2.0, 4: 1.0, 6: 3.0, 8: 1.5, 10: 4.0, 12: 5.0}
LATE = EARLY | {8: 0.5}
SAVED_AT = 5


def faults(job, step, saved, ends_at):
    if step == SAVED_AT and ends_at:
        job.export(saved)
    if step == ends_at:
        raise hosting.Crash


def lightning(disk, scores, saved=None, ends_at=None, saving=(), is_stock=False, **options):
    """The best model's score and weights, and the steps of all files."""

    class Scored(Module):
        def on_before_backward(self, _):
            faults(ends_at and self.trainer.job, self.global_step, saved, ends_at)

        def validation_step(self, *_):
            self.log("val_loss", scores[self.global_step])

    saver = ModelCheckpoint(**{"dirpath": disk, "monitor": "val_loss", **dict(saving)})
    given = QUIET | {"enable_checkpointing": True, "logger": CSVLogger(disk), "max_steps": 12}
    given |= {"val_check_interval": 2, "check_val_every_n_epoch": None, "callbacks": [saver]}
    trainer = pl.Trainer(**given) if is_stock else Trainer(**given, cotune=options)
    trainer.fit(module := Scored(), points(32), points(8))
    trainer.strategy.load_model_state_dict(torch.load(saver.best_model_path))
    files = {it.name: torch.load(it)["global_step"] for it in Path(saver.dirpath).glob("*.ckpt")}
    return float(saver.best_model_score), pytest.approx(weights(module).tolist(), abs=1e-6), files


def hugging_face(disk, scores, saved=None, ends_at=None, saving=(), is_stock=False, **options):
    class Faulty(transformers.TrainerCallback):
        def on_step_begin(self, args, state, *_, **__):
            faults(ends_at and trainer.job, state.global_step, saved, ends_at)

    given = {"max_steps": 12, "eval_steps": 2, "save_steps": 2, "save_total_limit": 1}
    given |= {"load_best_model_at_end": True, "metric_for_best_model": "score"}
    given |= {"greater_is_better": False, "cotune": {"pin": (32, 2), **options}, **dict(saving)}
    trainer, _ = build(disk, "still", is_stock, **given)
    trainer.compute_metrics = lambda _: {"score": scores[trainer.state.global_step]}
    trainer.add_callback(Faulty())
    trainer.train()
    found = pytest.approx(weights(trainer.model).tolist(), abs=1e-5)
    return trainer.state.best_metric, found, sorted(it.name for it in disk.iterdir())


def assert_same(ours, stock):
    assert (ours[0], ours[1].expected, ours[2]) == stock


@pytest.fixture
def relaunch(tmp_path):
    """Runs a first launch, and gives a function for the next."""

    def first(train, scores, ends_at=SAVED_AT, **given):
        with hosting.ticket(tmp_path), suppress(hosting.Crash):
            train(tmp_path / "disk", scores, tmp_path / "export", ends_at, **given)

        def again(disk="disk", scores=scores, **options):
            resuming = patch.dict(os.environ, COTUNE_RESUME=str(tmp_path / "export"))
            with hosting.ticket(tmp_path), resuming:
                return train(tmp_path / disk, scores, **given, **options)

        return again

    return first


both = pytest.mark.parametrize("train", [lightning, hugging_face])


@both
def test_a_disk_that_lacks_the_best_is_refused_until_it_is_copied(relaunch, tmp_path, train):
    again = relaunch(train, EARLY)
    (tmp_path / "disk").rename(tmp_path / "old machine")
    with pytest.raises(InputError, match="Copy it into"):
        again()
    shutil.copytree(tmp_path / "old machine", tmp_path / "disk", dirs_exist_ok=True)
    assert_same(again(), train(tmp_path / "stock", EARLY, is_stock=True))


@both
def test_a_lost_best_is_forgotten_on_the_scripts_word(relaunch, tmp_path, train):
    again = relaunch(train, EARLY)
    shutil.rmtree(tmp_path / "disk")
    later = train(tmp_path / "stock", EARLY | {2: 9.0, 4: 9.0}, is_stock=True)
    assert_same(again(forget_lost_best=True), later)


@both
def test_another_runs_file_of_that_name_is_not_the_best(relaunch, tmp_path, train):
    again = relaunch(train, EARLY)
    shutil.rmtree(tmp_path / "disk")
    train(tmp_path / "disk", EARLY | {4: 1.1}, is_stock=True)
    with pytest.raises(InputError, match="Copy it into"):
        again()


@both
def test_the_best_moves_to_a_new_folder(relaunch, tmp_path, train):
    again = relaunch(train, EARLY)
    assert_same(again("new folder"), train(tmp_path / "stock", EARLY, is_stock=True))


@pytest.mark.parametrize(("scores", "ends_at"), [(EARLY, SAVED_AT), (LATE, 11)])
def test_so_it_does_when_the_logger_names_the_folder(relaunch, tmp_path, scores, ends_at):
    saving = {"dirpath": None}
    again = relaunch(lightning, scores, ends_at, saving=saving)
    assert_same(again(), lightning(tmp_path / "stock", scores, saving=saving, is_stock=True))


SAVINGS = [
    (hugging_face, {}),
    (hugging_face, {"save_strategy": "best"}),
    (lightning, {}),
    (lightning, {"filename": "best", "save_last": True}),
    (lightning, {"save_top_k": 2}),
]


@pytest.mark.parametrize("then", [LATE, EARLY], ids=["finds it again", "does not"])
@pytest.mark.parametrize(("train", "saving"), SAVINGS)
def test_going_back_behind_a_later_best(relaunch, tmp_path, train, saving, then):
    """A job that streams, or is resized, may score otherwise the second time."""
    ours = relaunch(train, LATE, 11, saving=saving)(scores=then)
    twice = then is EARLY and saving.get("save_top_k")  # The job has written over its later best.
    stock = train(tmp_path / "stock", then if twice else LATE, saving=saving, is_stock=True)
    if then is EARLY and "save_last" in saving:  # A launch that has saved nothing does at its end.
        stock[2]["last.ckpt"] = 12
    assert_same(ours, stock)


@pytest.mark.parametrize("name", ["best", "{val_loss}"])
def test_going_back_behind_the_first_files_leaves_no_stale_one(relaunch, tmp_path, name):
    saving = {"filename": name, "save_last": True}
    with patch(f"{__name__}.SAVED_AT", 1):
        again = relaunch(lightning, EARLY, 7, saving=saving)
    other = LATE | {4: 1.25}
    assert_same(again(scores=other), lightning(tmp_path / "a", other, saving=saving, is_stock=True))


def test_a_copy_of_a_file_is_the_scripts_own(relaunch, tmp_path):
    again = relaunch(lightning, EARLY)
    (copies := tmp_path / "disk" / "milestones").mkdir()
    shutil.copy(next((tmp_path / "disk").glob("*.ckpt")), copies / "2.ckpt")
    again()
    assert (copies / "2.ckpt").exists()

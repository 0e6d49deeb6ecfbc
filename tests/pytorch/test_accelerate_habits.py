"""Scripts for Accelerate are signalled and extended, and must end as on the stock library."""

import signal

import numpy as np
import pytest
from safetensors.numpy import load_file

from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher

pytest.importorskip("accelerate")

from tests.pytorch.accelerate_scripts import script, tidy, without_accumulate

BUDGET = {"epochs": 4}


class Runs:
    def __init__(self, issue_ticket, folder):
        self.launcher, self.stocks = on_cluster(issue_ticket, folder), folder / "stock"
        self.files = folder / "files"
        self.files.mkdir()
        self.stocks.mkdir()

    def stock(self, habits):
        return Launcher(self.stocks, "ddp").run(script, None, habits, self.stocks)

    def run(self, options, habits, epochs=4):
        return self.launcher.run(script, options, habits, self.files, epochs)

    def stop(self, options, habits, stop):
        arguments = script, options, habits, self.files, 4, stop
        for worker in [self.launcher.start(rank, *arguments) for rank in (0, 1)]:
            worker.process.join()
            assert worker.process.exitcode == -signal.SIGTERM, worker.result()

    def ends_as_stock(self, options, habits, compared=("weights", "delivered", "steps")):
        for ours, theirs in zip(self.run(options, habits), self.stock(habits), strict=True):
            for name in compared:
                if isinstance(theirs[name], dict):
                    assert ours[name] == theirs[name]
                else:
                    np.testing.assert_allclose(ours[name], theirs[name], atol=1e-5, err_msg=name)
        for path in self.stocks.rglob("*.safetensors"):
            saved = load_file(self.files / path.relative_to(self.stocks))
            for name, tensor in load_file(path).items():
                np.testing.assert_allclose(saved[name], tensor, atol=1e-5, err_msg=str(path))
        return ours


@pytest.fixture
def runs(issue_ticket, tmp_path):
    return Runs(issue_ticket, tmp_path)


@pytest.mark.parametrize("habits", [["windows"], ["samples batches", "seeds by rank"]], ids=str)
def test_an_unbroken_job_has_stocks_rows_and_first_weights(runs, habits):
    runs.ends_as_stock({}, habits, ["rows", "gathered", "first", "weights"])


@pytest.mark.parametrize(
    ("options", "habits", "stop"),
    [
        ({}, ["ends at 11"], 7),
        ({}, ["is impatient"], 8),
        (BUDGET, ["resets"], 7),
        ({}, ["resets"], "evaluation 1"),
        (BUDGET, [], "evaluation 3"),
        (BUDGET, ["by step"], 6),
        ({}, ["breaks at 4", "seeds by rank"], 4),
        (BUDGET, ["breaks at 4"], "evaluation 1"),
        (BUDGET, ["breaks at 4", "goes on by epoch"], 2),
    ],
    ids=str,
)
def test_a_signal_changes_nothing(runs, options, habits, stop):
    runs.stop(options, habits, stop)
    assert runs.ends_as_stock(options, habits)["resumed at"]


@pytest.mark.parametrize(
    ("first", "then"),
    [
        (["merges"], []),
        (["averages"], []),
        (["casts"], []),
        (["ends at 5"], ["ends at 10", "goes on by batch"]),
        (["breaks at 4"], ["breaks at 4"]),
    ],
    ids=str,
)
def test_a_finished_job_goes_on_from_its_trained_model(runs, first, then):
    [found, _] = runs.run({}, first, epochs=2)
    assert np.array_equal(found["weights"], found["delivered"]) == bool(then)
    assert runs.ends_as_stock({}, then)["resumed at"]


def test_a_larger_budget_keeps_what_closed_the_last_epoch(runs):
    runs.run({"epochs": 2}, ["resets"], epochs=2)
    runs.ends_as_stock(BUDGET, ["resets"])


def test_a_launch_that_ended_by_a_break_is_asked_how_to_go_on(runs):
    runs.run({}, ["ends at 5"])
    with pytest.raises(RuntimeError, match=r"InputError.*after_break="):
        runs.run({}, ["ends at 5"])


def test_so_is_one_that_a_signal_ended_as_it_may_have_caught_an_error(runs):
    runs.stop({}, ["breaks at 4"], "evaluation 0")
    for _ in range(2):
        with pytest.raises(RuntimeError, match=r"InputError.*after_break="):
            runs.launcher.run(tidy, {}, [], runs.files)


def test_a_break_between_micro_batches_drops_their_step(runs, issue_ticket, tmp_path):
    habits = ["breaks at 5"]
    [unbroken, _] = on_cluster(issue_ticket, tmp_path).run(script, {}, habits, runs.stocks)
    runs.stop({}, habits, "evaluation 1")
    [found, _] = runs.run({}, habits)
    assert found["steps"] == unbroken["steps"] == 8
    np.testing.assert_array_equal(found["weights"], unbroken["weights"])


@pytest.mark.parametrize(
    ("plugin", "name"),
    [({}, "with no accumulate"), ({"sync_with_dataloader": False}, "sync_with_dataloader=False")],
)
def test_an_accumulation_that_a_job_cannot_follow_is_refused(tmp_path, plugin, name):
    with pytest.raises(RuntimeError, match=f"{name} is not supported"):
        Launcher(tmp_path, "cotune").run(without_accumulate, {}, plugin)


def test_changing_the_accumulation_is_refused(tmp_path):
    with pytest.raises(RuntimeError, match="changing gradient_accumulation_steps"):
        Launcher(tmp_path, "cotune").run(script, {}, ["ramps"], tmp_path)


def test_stock_goes_on_from_the_loaders_place_in_save_state(tmp_path):
    pytest.importorskip("torchdata")
    habits = ["stateful loader"]
    [first, _] = Launcher(tmp_path, "cotune").run(script, {}, habits, tmp_path, 1)
    [then, _] = Launcher(tmp_path, "ddp").run(script, None, [*habits, "loads"], tmp_path, 1)
    assert then["rows"][0] == first["rows"][0][16:]


@pytest.mark.parametrize("habit", ["reads it again", "stateful loader"])
def test_the_loaders_other_uses_draw_what_stocks_do(runs, habit):
    if habit == "stateful loader":
        pytest.importorskip("torchdata")
    runs.ends_as_stock({}, [habit])

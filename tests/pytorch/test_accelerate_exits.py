"""However a script for Accelerate leaves its loop, a relaunch ends as the stock library does."""

import numpy as np
import pytest
from safetensors.numpy import load_file

from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher

pytest.importorskip("accelerate")

from tests.pytorch.accelerate_scripts import script, tidy, uncaught, with_kept_iterator
from tests.pytorch.test_accelerate_habits import BUDGET, Runs


@pytest.fixture
def runs(issue_ticket, tmp_path):
    return Runs(issue_ticket, tmp_path)


def launch(runs, *arguments):
    for worker in [runs.launcher.start(rank, *arguments) for rank in range(runs.launcher.workers)]:
        worker.process.join()


@pytest.mark.parametrize(
    ("first", "habits", "stop", "is_saved"),
    [
        (script, [], "error 4", True),
        (script, [], "error 4 on 1", True),
        (uncaught, [], "error 6", True),
        (uncaught, [], "done 4", True),
        (script, ["is quiet"], "exit 4 on 1", True),
        (script, [], "exit 4 on 1", True),
        (uncaught, [], "exit 6 on 0", True),
        (tidy, [], "torn 4", False),
        (script, ["leaves at 4", "averages"], None, True),
        (script, ["ends at 10"], None, True),
        (script, ["leaves at 4", "averages", "never ends"], None, True),
    ],
    ids=lambda it: getattr(it, "__name__", str(it)),
)
def test_a_relaunch_ends_as_stock(runs, first, habits, stop, is_saved):
    launch(runs, first, BUDGET, habits, runs.files, 4, stop)
    is_asked = "ends at 10" in habits  # It may have been that epoch's end.
    assert runs.ends_as_stock(BUDGET, ["goes on by batch"] * is_asked)["resumed at"] or not is_saved


@pytest.mark.parametrize(
    ("options", "habits"), [({}, ["leaves at 4"]), ({"pin": (1, 2, "split")}, [])], ids=str
)
def test_ending_leaves_what_the_script_has_loaded(tmp_path, options, habits):
    [found, _] = Launcher(tmp_path, "cotune").run(script, options, [*habits, "averages"], tmp_path)
    assert found["is untouched"]


def test_a_streaming_job_that_ends_in_an_open_step_saves_the_model_that_it_delivers(runs):
    first, again = (runs.run({"pin": (1, 2, "split")}, ["leaves at 7"])[0] for _ in range(2))
    np.testing.assert_array_equal(again["delivered"], first["delivered"])


def test_a_script_that_keeps_its_iterator_writes_its_last_model(runs):
    launch(runs, with_kept_iterator, runs.files, True)
    [weights, _] = runs.launcher.run(with_kept_iterator, runs.files, False)
    np.testing.assert_equal(load_file(runs.files / "model.safetensors"), weights)


@pytest.mark.parametrize("workers", [2, 4])
def test_a_streaming_job_is_saved_if_a_rank_exits_alone(issue_ticket, tmp_path, runs, workers):
    runs.launcher, options = on_cluster(issue_ticket, tmp_path, workers), {"pin": (1, 2, "split")}
    launch(runs, script, options, ["is quiet"], runs.files, 4, "exit 7 on 1")
    assert runs.run(options, ["is quiet"])[0]["resumed at"]


@pytest.mark.parametrize("habits", [[], ["is quiet", "has a group"]], ids=str)
def test_a_rank_that_exits_alone_does_not_wait_for_one_in_a_collective(tmp_path, habits):
    launcher = Launcher(tmp_path, "cotune")
    workers = [
        launcher.start(rank, script, {}, habits, tmp_path, 4, "exit 4 on 1") for rank in (0, 1)
    ]
    try:
        while workers[0].process.is_alive() and not (tmp_path / "best.safetensors").exists():
            workers[0].process.join(0.05)
        workers[1].process.join(10)
        assert not workers[1].process.is_alive()
    finally:
        for worker in workers:
            worker.kill()


@pytest.mark.parametrize("step", [4, 5])
def test_a_job_may_be_resized_where_its_epochs_rest_does_not_divide(runs, step):
    runs.stop(BUDGET, [], step)
    runs.launcher.workers = runs.launcher.environment["WORLD_SIZE"] = 3
    ours = runs.run(BUDGET | {"fitted_schedule": False}, [])[0]["gathered"]
    stocks = runs.stock([])[0]["gathered"]
    assert ours == {1: stocks[1][16 * (step - 3) :], 2: stocks[2], 3: stocks[3]}

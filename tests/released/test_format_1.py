"""All that the first release wrote still opens. `make.py` made the pack, with that release."""

import json

import pytest

from cotune.lab.scenario.recording_csv import read_recording
from tests.pytorch.launching import Launcher
from tests.released.commands import cotune
from tests.released.resuming import EXACT, LAST_STEP, assert_ends_as_an_unbroken_run
from tests.released.train import (
    EPOCHS,
    STEPS_AN_EPOCH,
    train,
    weights_in,
)

STOPPED_AFTER = 16
PACK = "format-1.tar.xz"


def test_a_stopped_job_resumes_from_its_checkpoint(cluster, tmp_path):
    told = json.loads(cluster("explain", "stopped", "--json"))
    assert told["job"]["checkpoints"] == [8, 12, STOPPED_AFTER]
    assert_ends_as_an_unbroken_run(
        cluster.launcher(tmp_path, "stopped").run(train, EXACT), STOPPED_AFTER
    )


def test_a_finished_job_keeps_its_weights_and_its_story_and_can_go_on(old, cluster, tmp_path):
    told = json.loads(cluster("explain", "finished", "--json"))
    assert told["steps"][-1]["last"] == LAST_STEP
    assert [entry["kind"] for entry in told["entries"]] == ["generation", "checkpoint", "finish"]

    cluster("export", "finished", tmp_path / "export")
    options = {"epochs": EPOCHS, "resume": tmp_path / "export"}
    exported, _ = Launcher(tmp_path, "ddp").run(train, options)
    assert exported["steps"] == []
    assert exported["weights"] == json.loads((old / "finished.json").read_text())["weights"]
    assert weights_in(tmp_path / "export") == exported["weights"]

    # The tuner takes up what it had learned about this job and its family.
    longer = {"epochs": EPOCHS + 1, "family": "toys"}
    lead, _ = cluster.launcher(tmp_path, "finished").run(train, longer)
    assert lead["steps"] == list(range(LAST_STEP + 1, LAST_STEP + STEPS_AN_EPOCH + 1))


def test_an_export_resumes_with_no_cluster(old, tmp_path):
    options = EXACT | {"resume": old / "export"}
    assert_ends_as_an_unbroken_run(Launcher(tmp_path, "ddp").run(train, options), STOPPED_AFTER)


@pytest.mark.parametrize(
    ("history", "promise", "least"),
    [("live", "one-version", 55), ("simulated", "never-guessed", 1000)],
)
def test_a_history_is_checked(old, history, promise, least):
    verdict = json.loads(cotune("check", old / f"{history}-history", "--json"))
    assert verdict["violations"] == []
    assert verdict["evidence"][promise] >= least


def test_a_history_is_reported(old):
    cotune("report", old / "simulated-history", "--out", old / "report.html")
    assert "wide-1" in (old / "report.html").read_text()


def test_a_recording_is_read_whole(old):
    runs = read_recording(old / "recording.csv").runs
    assert sorted((run.setting.bits, run.steps[-1]) for run in runs) == [(2, 40), (32, 40)]
    assert [run.losses[0] for run in runs] == pytest.approx([5.81707] * 2)

"""All that 0.2.0 wrote still opens. `make.py` made the pack, with that release."""

import json
import math
import shutil
import subprocess

import pytest

from tests.pytorch.launching import Launcher
from tests.released.commands import Commands, cotune, unpack
from tests.released.resuming import EXACT, LAST_STEP, assert_stopped_job_and_export_resume
from tests.released.train import EPOCHS, STEPS_AN_EPOCH, train, weights_in

PACK = "format-2.tar.xz"


@pytest.fixture
def restored(tmp_path):
    """Gives the old cluster with the ledger of a backup, and the last weights of the job "long"."""
    unpack(PACK, tmp_path / "old")
    cluster = Commands(tmp_path / "old" / "cluster")

    def restore(backup):
        cluster.restore(tmp_path / "old" / backup)
        return cluster, json.loads((tmp_path / "old" / "long.json").read_text())["weights"]

    yield restore
    cluster("down")
    shutil.rmtree(tmp_path / "old")


# First, as on two cores its own cluster would starve beside the one that the rest share.
@pytest.mark.parametrize("backup", ["before.backup", "midway.backup"])
def test_after_a_restore_its_checkpoints_wait_for_an_operator(restored, backup, tmp_path):
    cluster, end = restored(backup)
    assert cluster.export("long", tmp_path / "export") == (LAST_STEP, False, end)
    made = json.loads(cluster("fork", "long", "--out", tmp_path / "fork", "--json"))
    assert cluster.export(made["job"], tmp_path / "forked") == (LAST_STEP, True, end)
    with pytest.raises(subprocess.CalledProcessError):
        cluster("fork", "stopped", "--name", "long", "--out", tmp_path / "clash")

    launcher, longer = cluster.launcher(tmp_path, "long"), EXACT | {"epochs": EPOCHS + 1}
    with pytest.raises(RuntimeError, match=f"holds its step {LAST_STEP}.*cotune adopt"):
        launcher.run(train, longer)
    assert json.loads(cluster("adopt", "long", "--json"))["checkpoint"] == LAST_STEP
    lead, _ = launcher.run(train, longer)
    assert lead["steps"] == list(range(LAST_STEP + 1, LAST_STEP + STEPS_AN_EPOCH + 1))
    assert cluster.export("long", tmp_path / "again", "--step", LAST_STEP) == (LAST_STEP, True, end)


def test_a_stopped_job_and_its_export_resume(old, cluster, tmp_path):
    assert_stopped_job_and_export_resume(old, cluster, tmp_path)


@pytest.mark.parametrize(("job", "after"), [("low-rank", 16), ("local", 12)])
def test_a_job_that_stopped_under_a_coarse_setting_resumes(old, cluster, tmp_path, job, after):
    assert cluster.export(job, tmp_path / "export")[2] == weights_in(old / f"export-{job}")
    resumed = Launcher(tmp_path, "ddp").run(train, EXACT | {"resume": old / f"export-{job}"})[0]
    assert resumed["steps"] == list(range(after + 1, LAST_STEP + 1))
    lead, other = cluster.launcher(tmp_path, job).run(train, EXACT)
    assert lead["weights"] == other["weights"]
    assert lead["weights"] == pytest.approx(resumed["weights"], abs=1e-5)
    assert cluster.job(job)["state"] == "finished"


@pytest.mark.parametrize("job", ["finished", "steered"])
def test_a_tuned_job_keeps_its_story_and_goes_on(cluster, tmp_path, job):
    """An operator pinned "steered" at a low rank, and then at local steps, where it ended."""
    told = json.loads(cluster("explain", job, "--json"))
    assert told["job"]["state"] == "finished"
    assert told["entries"][-1]["kind"] == "finish"
    assert told["steps"][0]["first"] == 1
    assert job in cluster("explain", job) and job in cluster("status")
    epochs = 4 if job == "steered" else EPOCHS
    lead, other = cluster.launcher(tmp_path, job).run(
        train, {"epochs": epochs + 1, "family": "toys"}
    )
    assert 0 < len(lead["steps"]) <= STEPS_AN_EPOCH
    assert lead["weights"] == other["weights"] and all(map(math.isfinite, lead["weights"]))
    logs = "".join(path.read_text() for path in cluster.folder.glob("nodes/controller-*/*.log"))
    assert "entry_saved" in logs and "policy_failed" not in logs and "controller_failed" not in logs


@pytest.mark.parametrize(
    ("history", "promise", "least"),
    [("live", "one-version", 157), ("simulated", "never-guessed", 500)],
)
def test_a_history_is_checked_and_reported(old, history, promise, least):
    verdict = json.loads(cotune("check", old / f"{history}-history", "--json"))
    assert verdict["violations"] == []
    assert verdict["evidence"][promise] >= least
    cotune("report", old / f"{history}-history", "--out", page := old / f"{history}.html")
    assert ("steered" if history == "live" else "wide-1") in page.read_text()

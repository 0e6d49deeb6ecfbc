"""All that 0.5.1 wrote resumes as it does under 0.5.1, with which `make.py` made the pack."""

import json
import shutil

import pytest

from tests.released.commands import cotune_here
from tests.released.scripts_0_5_1 import JOBS, OVER, run, run_upgraded
from tests.released.test_release_0_4 import (  # noqa: F401
    assert_resumed_at_the_same_place,
    assert_same_end,
    ends,
)

PACK = "release-0.5.1.tar.xz"


def assert_streams_on(ranks, expected):
    """Its coding is lossy, so only its loss need be the same."""
    assert_resumed_at_the_same_place(ranks, expected)
    assert ranks[0]["weights"] == ranks[1]["weights"]
    assert ranks[0]["loss"] == pytest.approx(expected[0]["loss"], rel=0.02)


@pytest.mark.parametrize("job", [job for job in JOBS if job not in OVER])
def test_a_job_resumes_in_mid_epoch(old, cluster, ends, tmp_path, job):  # noqa: F811
    if job.endswith("stashed"):
        assert cluster.job(job)["checkpoints"] == []
        shutil.copytree(old / "stash", tmp_path / "stash")
    if job in ("failed", "killed"):
        assert cluster.job(job)["state"] == "failed"
    ranks = cluster.launcher(tmp_path, job).run(run_upgraded, job)
    (assert_streams_on if job.startswith("streamed") else assert_same_end)(ranks, ends[job])


@pytest.mark.parametrize(("job", "step"), [("finished", 36), ("cancelled", 17)])
def test_a_job_that_has_ended_keeps_its_end_and_its_checkpoint(cluster, tmp_path, job, step):
    assert cluster.job(job)["state"] == job
    told = json.loads(cluster("export", job, tmp_path / "export", "--json"))
    assert (told["step"], told["acknowledged"]) == (step, True)


@pytest.mark.parametrize(
    ("export", "job"), [("export", "stateful"), ("export-streamed", "streamed")]
)
def test_a_new_job_resumes_from_an_export(old, cluster, ends, tmp_path, export, job):  # noqa: F811
    launcher = cluster.launcher(tmp_path, export)
    launcher.environment["COTUNE_RESUME"] = old / export
    check = assert_streams_on if job == "streamed" else assert_same_end
    check(launcher.run(run, job), ends[export])


def test_a_history_is_checked_and_a_backup_restored(old, cluster):
    assert json.loads(cotune_here("check", old / "live-history", "--json"))["violations"] == []
    newest = cluster.job("finished")["checkpoints"]
    cluster.restore(old / "stopped.backup")
    cluster.await_job("finished", lambda told: told["checkpoints"] == newest)

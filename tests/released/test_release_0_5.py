"""All that 0.5.0 wrote resumes as it does under 0.5.0, with which `make.py` made the pack."""

import shutil

import pytest

from tests.released import test_release_0_4
from tests.released.scripts_0_5 import JOBS, SHARDED, run
from tests.released.test_release_0_4 import (  # noqa: F401
    assert_resumed_at_the_same_place,
    assert_same_end,
    ends,
    losses_of_example,
)

PACK = "release-0.5.0.tar.xz"


def launcher_for(cluster, folder, name, script):
    launcher = cluster.launcher(folder, name)
    if script in SHARDED:
        launcher.environment["POD_SIZE"] = 2
    return launcher


@pytest.mark.parametrize("job", [job for job in JOBS if job != "accelerate"])
def test_a_job_resumes_in_mid_epoch(old, cluster, ends, tmp_path, job):  # noqa: F811
    if job.endswith("stashed"):
        assert cluster.job(job)["checkpoints"] == []
        shutil.copytree(old / "stash", tmp_path / "stash")
    ranks = launcher_for(cluster, tmp_path, job, job).run(run, job)
    if job.startswith("streamed"):  # Its coding is lossy.
        assert_resumed_at_the_same_place(ranks, ends[job])
        assert ranks[0]["weights"] == ranks[1]["weights"]
        assert ranks[0]["loss"] == pytest.approx(ends[job][0]["loss"], rel=0.02)
    else:
        assert_same_end(ranks, ends[job])


def test_so_does_one_under_accelerate(cluster, ends, tmp_path):  # noqa: F811
    """Its later epochs have stock's order, which they had not under 0.5.0."""
    ranks = cluster.launcher(tmp_path, "accelerate").run(run, "accelerate")
    for rank, end in zip(ranks, ends["accelerate"], strict=True):
        assert rank["rows"][:-48] == end["rows"][:-48] != []
        assert rank["first_weights"] == end["first_weights"]
        assert rank["state"] == pytest.approx(end["state"], rel=1e-5)
    assert sorted(row for rank in ranks for row in rank["rows"][-48:]) == list(range(96))


@pytest.mark.parametrize(("export", "job"), [("export", "stateful"), ("export-sharded", "fsdp")])
def test_a_new_job_resumes_from_an_export(old, cluster, ends, tmp_path, export, job):  # noqa: F811
    launcher = launcher_for(cluster, tmp_path, export, job)
    launcher.environment["COTUNE_RESUME"] = old / export
    assert_same_end(launcher.run(run, job), ends[export])


@pytest.mark.parametrize("name", ["train_session", "train_accelerate"])
def test_an_example_runs_unchanged(old, cluster, tmp_path, name):
    script, launcher = old / "examples" / f"{name}.py", cluster.launcher(tmp_path, name)
    [loss], [other] = launcher.run(losses_of_example, script, (), tmp_path, "loss ")
    assert loss == other < 3  # It begins at 5.7.


def test_a_history_is_checked_and_a_backup_restored(old, cluster):
    test_release_0_4.test_a_history_is_checked_and_reported(old)
    test_release_0_4.test_a_backup_is_restored(old, cluster)

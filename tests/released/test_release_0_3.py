"""All that 0.3.0 wrote still opens. `make.py` made the pack, with that release."""

import json
import shutil

import pytest

from tests.pytorch.launching import Launcher
from tests.released.commands import Commands, unpack
from tests.released.test_format_1 import LAST_STEP, assert_ends_as_an_unbroken_run
from tests.released.train import EPOCHS, train

EXACT = {"epochs": EPOCHS, "pin": (32, 1)}


@pytest.fixture(scope="module")
def old(tmp_path_factory):
    unpack("release-0.3.0.tar.xz", folder := tmp_path_factory.mktemp("released"))
    yield folder
    shutil.rmtree(folder)


@pytest.fixture(scope="module")
def cluster(old):
    with Commands(old / "cluster") as cluster:
        yield cluster


def test_a_stopped_job_and_its_export_resume(old, cluster, tmp_path):
    after = cluster.job("stopped")["checkpoints"][-1]
    assert 13 <= after < LAST_STEP
    assert_ends_as_an_unbroken_run(cluster.launcher(tmp_path, "stopped").run(train, EXACT), after)
    options = EXACT | {"resume": old / "export"}
    assert_ends_as_an_unbroken_run(Launcher(tmp_path, "ddp").run(train, options), after)


def test_a_job_resumes_from_its_stash(old, cluster, tmp_path):
    assert cluster.job("stashed")["checkpoints"] == []
    [after] = {int(path.name.split("-")[1]) for path in old.glob("stash/stashed-*/*.stash")}
    assert 7 <= after < LAST_STEP
    (old / "stash").rename(tmp_path / "stash")
    assert_ends_as_an_unbroken_run(cluster.launcher(tmp_path, "stashed").run(train, EXACT), after)


@pytest.mark.parametrize("backup", ["before.backup", "deleting.backup"])
def test_a_backup_from_before_a_name_was_reused_costs_no_checkpoint(old, cluster, tmp_path, backup):
    end = json.loads((old / "reused.json").read_text())["weights"]
    cluster.restore(old / backup)
    assert cluster.export("reused", tmp_path / "export") == (LAST_STEP, True, end)
    assert cluster.job("reused")["checkpoints"][-1] == LAST_STEP

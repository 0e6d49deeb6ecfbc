"""All that 0.3.0 wrote still opens. `make.py` made the pack, with that release."""

import asyncio
import json

import pytest

from cotune.cluster import find_cluster
from cotune.storage.ledger.members import Members
from cotune.storage.ledger.seat import read_seat
from tests.released.resuming import (
    EXACT,
    LAST_STEP,
    assert_ends_as_an_unbroken_run,
    assert_stopped_job_and_export_resume,
)
from tests.released.train import train

PACK = "release-0.3.0.tar.xz"


def test_a_stopped_job_and_its_export_resume(old, cluster, tmp_path):
    assert_stopped_job_and_export_resume(old, cluster, tmp_path)


def test_its_ledger_is_left_in_a_format_that_it_refuses(old, cluster):
    async def formats():
        members = Members(find_cluster(cluster.folder).ledger)
        try:
            seals = (path.read_bytes() for path in old.glob("cluster/nodes/*/disk/*/seal"))
            return {(await read_seat(members)).format, *(json.loads(s)["format"] for s in seals)}
        finally:
            await members.close()

    cluster.job("stopped")  # A leader answers.
    # A disk moves on to 3 once its replica has heard from all the others.
    assert asyncio.run(formats()) in ({2}, {2, 3})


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

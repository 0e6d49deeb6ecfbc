"""A ledger that is restored from a backup catches up with the store, and costs no checkpoint."""

import asyncio
import json
import shutil
import subprocess

import pytest
import torch

from cotune.cluster import create_cluster, find_cluster
from cotune.cluster.backup import restore
from cotune.controller.core.records import ERA
from cotune.core.errors import InputError
from cotune.storage.ledger.members import Members
from cotune.storage.ledger.seat import DATA_PREFIX
from tests.released.commands import Commands, launched
from tests.released.train import STEPS_AN_EPOCH, train

EXACT = {"pin": (32, 1)}
LAST = 4 * STEPS_AN_EPOCH


def era_of(cluster):
    async def read():
        members = Members(find_cluster(cluster.folder).ledger)
        try:
            return (await members.range(key=DATA_PREFIX + ERA.encode())).kvs[0].value
        finally:
            await members.close()

    return asyncio.run(read())


@pytest.fixture(scope="module")
def restored(tmp_path_factory):
    """The backup has the first of four checkpoints of "known", and nothing of the other jobs."""
    folder = tmp_path_factory.mktemp("restore")
    cluster, ends = Commands(folder / "cluster"), {}

    def launch(job, epochs):
        ends[job] = cluster.launcher(folder, job).run(train, EXACT | {"epochs": epochs})[0][
            "weights"
        ]

    with cluster:
        launch("known", 1)
        cluster("backup", folder / "backup")
        for epochs in (2, 3, 4):
            launch("known", epochs)
        for job in ("exported", "relaunched"):
            launch(job, 4)
        cluster("fork", "known", "--name", "unlaunched", "--out", folder / "fork")
        cluster("fork", "known", "--name", "unwanted", "--out", folder / "unwanted")
        ends["unlaunched"] = ends["known"]
        (folder / "era").write_bytes(era_of(cluster))
        cluster.restore(folder / "backup")
        yield cluster, ends
    shutil.rmtree(folder)


def test_a_restored_ledger_is_in_a_new_era(restored):
    assert era_of(restored[0]) != (restored[0].folder.parent / "era").read_bytes()


def test_a_backup_is_refused_by_another_cluster(restored, tmp_path):
    other, backup = create_cluster(tmp_path), restored[0].folder.parent / "backup"
    with pytest.raises(InputError, match="of another cluster"):
        asyncio.run(restore(other, other.nodes, backup, discard=True))


@pytest.mark.parametrize("job", ["known", "exported"])
def test_the_last_checkpoint_can_be_exported_forked_and_adopted(restored, job, tmp_path):
    cluster, ends = restored
    assert cluster.export(job, tmp_path / "last") == (LAST, True, ends[job])
    made = json.loads(cluster("fork", job, "--out", tmp_path / "fork", "--json"))
    assert cluster.export(made["job"], tmp_path / "forked") == (LAST, True, ends[job])
    assert json.loads(cluster("adopt", job, "--json"))["checkpoint"] == LAST
    told = cluster.job(job)
    assert told["state"] == "finished"
    assert told["checkpoints"] == ([12, 24, 36, LAST] if job == "known" else [LAST])


@pytest.mark.parametrize("job", ["relaunched", "unlaunched"])
def test_a_relaunch_goes_on_from_the_last_checkpoint(restored, job, tmp_path):
    cluster, ends = restored
    lead, _ = cluster.launcher(tmp_path, job).run(train, EXACT | {"epochs": 5})
    assert lead["steps"] == list(range(LAST + 1, LAST + STEPS_AN_EPOCH + 1))
    assert cluster.export(job, tmp_path / "old", "--step", LAST) == (LAST, True, ends[job])


def test_a_job_that_trains_through_a_restore_is_adopted_and_saved_again(restored, tmp_path):
    cluster, options = restored[0], EXACT | {"epochs": 1000, "checkpoint_every": 0.5}

    def saves_past(step):
        return cluster.await_job("running", lambda job: max(job["checkpoints"], default=0) > step)

    with launched(cluster.launcher(tmp_path, "running"), options):
        before = saves_past(0)["checkpoints"][-1]
        cluster("backup", tmp_path / "backup")
        lost = saves_past(before + 10)["checkpoints"][-1]
        cluster.restore(tmp_path / "backup")
        cluster.await_job("running", lambda job: job["state"] in ("running", "ledger-behind"))
        adopted = json.loads(cluster("adopt", "running", "--json"))["checkpoint"]
        assert adopted >= lost
        assert saves_past(adopted)["generation"] == 1


def test_a_job_that_only_the_store_knows_can_be_cancelled(restored):
    cluster, _ = restored
    cluster("cancel", "unwanted")
    assert cluster.job("unwanted")["state"] == "cancelled"


def test_a_name_that_never_had_a_ticket_is_unknown(restored, tmp_path):
    with pytest.raises(subprocess.CalledProcessError) as raised:
        restored[0]("export", "nobody", tmp_path / "none")
    assert "there is no job named" in raised.value.stderr


def test_a_relaunch_that_trains_nothing_leaves_the_outcome(restored, tmp_path):
    cluster, options = restored[0], EXACT | {"epochs": 3, "target_loss": 100.0}
    launcher = cluster.launcher(tmp_path, "reached")

    def outcome():
        return cluster.job("reached")["state"]

    launcher.run(train, options)
    assert outcome() == "reached"
    with pytest.raises(RuntimeError, match="has no unsaved"):
        launcher.run(train, options | {"state": {"unsaved": torch.nn.Identity()}})
    assert outcome() == "reached"
    assert launcher.run(train, options)[0]["steps"] == []
    assert outcome() == "reached"

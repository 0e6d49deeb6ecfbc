"""A machine's workers restore from one copy of a checkpoint, and end as plain PyTorch does."""

import gc
import os
import subprocess
import sys
from pathlib import Path

import tomlkit
from torch.utils.data import DataLoader

from cotune.cluster import create_cluster
from cotune.cluster.files import write_private
from cotune.core.tickets import read_ticket
from cotune.torch import Job
from cotune.torch.sharding import update
from cotune.worker.core import handover
from rigs import minio
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.test_sharded_updates import (
    ADAMW,
    EXACT,
    Subclass,
    assert_like_plain,
    made,
    plain,
    state_of,
)


def files_mapped():
    """The inode behind each range of addresses; 0 for this process's own memory."""
    rows = (line.split() for line in Path("/proc/self/maps").read_text().splitlines())
    return {range(*(int(end, 16) for end in row[0].split("-"))): int(row[4]) for row in rows}


def train(make_optimizer, steps):
    """Also returns the file in which a restored moment lay, and whether that stayed mapped."""
    update.LEAST_VALUES, handover._SHARD_BYTES, file = 0, 200_000, None
    gc.disable()  # A large state must not wait for a collection.
    model, optimizer, scheduler = made(make_optimizer)
    options = {"scheduler": scheduler, "max_steps": 6, "pin": EXACT}
    job = Job(model, optimizer, DataLoader(range(999)), **options)
    for step in job.steps():
        if job.progress.step == 3:
            address = optimizer.state[model[5]]["exp_avg"].data_ptr()
            file = next(inode for span, inode in files_mapped().items() if address in span)
        is_mapped = file in files_mapped().values()
        for _ in step:
            step.backward(model.loss(job.progress.step + 1), count=1)
        if step.commit().step + 1 == steps:
            job.stop()
    return state_of(model, optimizer), file, is_mapped


def restored(launcher, make_optimizer):
    launcher._pods, launcher.environment["COTUNE_MACHINE"] = 1, "one"
    launcher.run(train, make_optimizer, 3)
    states, files, are_mapped = zip(*launcher.run(train, make_optimizer, 6), strict=True)
    for state in states:
        assert_like_plain(state, plain(make_optimizer), EXACT)
    return set(files), any(are_mapped)


def test_a_sharded_update_reads_the_machines_copy_and_then_frees_it(issue_ticket, tmp_path):
    (file,), is_mapped = restored(on_cluster(issue_ticket, tmp_path, 4), ADAMW)
    assert file and not is_mapped


def test_a_worker_that_updates_the_whole_model_gets_its_own_moments(issue_ticket, tmp_path):
    assert restored(on_cluster(issue_ticket, tmp_path), Subclass)[0] == {0}


def test_so_it_is_with_an_s3_service(tmp_path):
    def cotune(*arguments):
        environment = {**os.environ, "COTUNE_CLUSTER": str(folder)}
        subprocess.run([sys.executable, "-m", "cotune", *arguments], env=environment, check=True)

    create_cluster(folder := tmp_path / "cluster")
    with minio.running(tmp_path) as s3:
        file = tomlkit.loads((folder / "cluster.toml").read_text()).unwrap()
        file["checkpoints"] = {"s3": {"endpoints": [*s3.endpoints], "bucket": s3.bucket}}
        del file["stores"]
        (folder / "cluster.toml").write_text(tomlkit.dumps(file))
        write_private(folder / "s3-key", f"{s3.key_id}\n{s3.secret}\n".encode())
        try:
            cotune("up", "--detach")
            cotune("ticket", "job", "--s3-key", folder / "s3-key", "--out", tmp_path / "issued")
            launcher = Launcher(tmp_path, "cotune", 2, read_ticket(tmp_path / "issued"))
            (file,), is_mapped = restored(launcher, ADAMW)
        finally:
            cotune("down")
    assert file and not is_mapped

"""What an operator's command has written is not undone by a power cut, a clock or a lost file."""

import asyncio
import hashlib
import os
from unittest import mock

import pytest

from cotune.cluster import backup, create_cluster, jobs
from cotune.cluster.copies import LedgerCopies
from cotune.cluster.folder import find_or_create_cluster
from cotune.controller.core.findings import Located
from cotune.core.entries import Shard
from cotune.core.errors import CotuneError, InputError
from cotune.storage.checkpoints import Store
from cotune.storage.checkpoints.failures import NoCopy


def test_an_export_is_on_the_disk_when_it_returns(tmp_path, monkeypatch):
    cluster, synced = create_cluster(tmp_path / "cluster"), set()
    found = Located(1, 10, (Shard("first", 1, "0"), Shard("second", 1, "0")))
    monkeypatch.setattr(jobs, "_find", mock.AsyncMock(return_value=found))
    monkeypatch.setattr(Store, "get", mock.AsyncMock(return_value=b"weights"))
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    asyncio.run(jobs.export(cluster, "job", None, out := tmp_path / "new" / "out"))
    written = [out / "0.shard", out / "1.shard", out, out.parent, tmp_path]
    assert [path for path in written if path.stat().st_ino not in synced] == []


@pytest.mark.parametrize("is_kept", [True, False])
def test_the_store_is_not_blamed_for_a_checkpoint_that_was_let_go(tmp_path, monkeypatch, is_kept):
    found = Located(1, 10, (Shard("first", 1, "0"),), own_step=10)
    later = found if is_kept else InputError("it keeps steps 20, 30, 40")
    monkeypatch.setattr(jobs, "_find", mock.AsyncMock(side_effect=[found, later]))
    monkeypatch.setattr(Store, "get", mock.AsyncMock(side_effect=NoCopy("start any store node")))
    with pytest.raises(CotuneError, match="start any" if is_kept else "while it was being copied"):
        asyncio.run(
            jobs.export(create_cluster(tmp_path / "cluster"), "job", None, tmp_path / "out")
        )


def test_a_restore_outranks_a_stopped_replica_that_is_ahead_of_the_clock(tmp_path, monkeypatch):
    cluster = create_cluster(tmp_path / "cluster")
    first, second, _ = (LedgerCopies(cluster.disk(node)) for node in cluster.nodes_of("controller"))
    second.promise(2**40)
    (file := tmp_path / "backup").write_bytes(b"ledger" + hashlib.sha256(b"ledger").digest())
    for name in ("ensure_programs", "revision_of"):
        monkeypatch.setattr(backup, name, mock.AsyncMock())
    asyncio.run(backup.restore(cluster, cluster.nodes, file, discard=True))
    assert first.promised > second.promised


def test_a_cluster_that_has_lost_its_secret_is_not_given_another(tmp_path):
    create_cluster(tmp_path)
    (tmp_path / "secret").unlink()
    with pytest.raises(InputError, match="secret is missing"):
        find_or_create_cluster(tmp_path)
    assert not (tmp_path / "secret").exists()

"""`rotate` asks every node, also those that this host's file lacks."""

from dataclasses import replace

import pytest

from cotune.cluster.admin import require_stopped
from cotune.core.errors import CotuneError
from rigs.cluster import Rig
from tests.cluster.store.helping import in_process, synchronous, until


@synchronous
async def test_a_store_node_that_was_added_elsewhere_must_stop_too(tmp_path):
    cluster = Rig(tmp_path, "store", 4).cluster
    stale = replace(
        cluster, file=cluster.file.model_copy(update={"stores": cluster.file.stores[:3]})
    )
    async with in_process(cluster, [3]):
        async with in_process(stale) as first:
            await until(lambda: all(len(it._describe().stores) == 4 for it in first.values()))
        with pytest.raises(CotuneError, match="store:3 still run"):
            await require_stopped(stale)
    await require_stopped(stale)


@synchronous
async def test_a_host_with_no_node_cannot_tell_which_there_are(tmp_path):
    cluster = Rig(tmp_path, "store").cluster
    with pytest.raises(CotuneError, match="on the host of a replica"):
        await require_stopped(replace(cluster, folder=tmp_path / "laptop"))


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/rotate-missed-added-nodes.md"
)
@synchronous
async def test_also_one_that_was_added_while_this_host_was_down(tmp_path):
    cluster = Rig(tmp_path, "store", 4).cluster
    stale = replace(
        cluster, file=cluster.file.model_copy(update={"stores": cluster.file.stores[:3]})
    )
    async with in_process(stale):
        pass
    async with in_process(cluster, [3]):
        # Its disk lies on another host.
        (cluster.disk(cluster.node("store:3")) / "members.json").unlink()
        with pytest.raises(CotuneError):
            await require_stopped(stale)

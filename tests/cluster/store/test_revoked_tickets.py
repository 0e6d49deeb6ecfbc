"""A ticket reads and changes nothing at a node that was out of reach when it was revoked."""

import contextlib

import pytest

from cotune.cluster import revoking
from cotune.cluster.calls import NodeReport, Unreachable
from cotune.cluster.revoking import Register
from cotune.storage.checkpoints import Store, StoreError
from rigs.cluster import Rig
from tests.cluster.store.helping import in_process, s3, store_of, synchronous, until


@contextlib.asynccontextmanager
async def store_that_hears(folder, monkeypatch, news):
    """Each node has traded once, and learns the last of `news` only if it asks again."""

    async def reports(_, nodes, *__):
        return [news[-1] for _ in nodes]

    monkeypatch.setattr(revoking, "gather_reports", reports)
    cluster = Rig(folder, "store").cluster
    registers = [Register(cluster, node) for node in cluster.nodes_of("store")]
    for register in registers:
        register.current = True
    async with in_process(cluster, registers=registers) as nodes:
        await until(lambda: all(node._describe().healed for node in nodes.values()))
        yield cluster, await store_of(cluster).put(1, 1, b"weights")


NOTHING = NodeReport(state="serving", knows_revoked=True)
REVOKED = NodeReport(state="serving", knows_revoked=True, revoked=frozenset(["job"]))


@pytest.mark.parametrize("later", [REVOKED, Unreachable("it is cut off")])
@pytest.mark.parametrize("port", ["own", "s3"])
@synchronous
async def test_a_ticket_deletes_only_on_a_majoritys_fresh_word(tmp_path, monkeypatch, later, port):
    async with store_that_hears(tmp_path, monkeypatch, news := [NOTHING]) as (cluster, shard):
        store = store_of(cluster, patience=0)
        await store.delete([(await store.put(1, 2, b"its own to delete")).key])
        news.append(later)
        if port == "s3":
            assert (await s3(cluster, "DELETE", shard.key))[0] == (403 if later is REVOKED else 503)
        else:
            with pytest.raises(StoreError):
                await store.delete([shard.key])
        leader = Store(cluster.store_access("job"))
        assert (await leader.contents()).keys == (shard.key,)
        assert await leader.get(shard) == b"weights"


@pytest.mark.parametrize("later", [REVOKED, Unreachable("it is cut off")])
@pytest.mark.parametrize("port", ["own", "s3"])
@synchronous
async def test_so_it_reads(tmp_path, monkeypatch, later, port):
    monkeypatch.setattr(revoking, "_FRESH_S", 0)
    async with store_that_hears(tmp_path, monkeypatch, news := [NOTHING]) as (cluster, shard):
        store = store_of(cluster, patience=0)
        assert await store.get(shard) == b"weights"
        news.append(later)
        if port == "s3":
            assert (await s3(cluster, "GET", shard.key))[0] == (403 if later is REVOKED else 503)
        else:
            with pytest.raises(StoreError):
                await store.get(shard)
        assert await Store(cluster.store_access("job")).get(shard) == b"weights"


@pytest.mark.parametrize("later", [REVOKED, Unreachable("it is cut off")])
@pytest.mark.parametrize("port", ["own", "s3"])
@synchronous
async def test_so_it_lists(tmp_path, monkeypatch, later, port):
    monkeypatch.setattr(revoking, "_FRESH_S", 0)
    async with store_that_hears(tmp_path, monkeypatch, news := [NOTHING]) as (cluster, shard):
        store = store_of(cluster, patience=0)
        assert (await store.contents()).keys == (shard.key,)
        news.append(later)
        if port == "s3":
            assert (await s3(cluster, "GET", "?list-type=2"))[0] in (403, 503)
        else:
            with pytest.raises(StoreError):
                await store.contents()


@synchronous
async def test_a_cut_off_node_takes_a_save_but_asks_first_once_it_can(tmp_path, monkeypatch):
    monkeypatch.setattr(revoking, "_FRESH_S", 0, raising=False)
    async with store_that_hears(tmp_path, monkeypatch, news := [NOTHING]) as (cluster, shard):
        news.append(Unreachable("it is cut off"))
        saved = await store_of(cluster).put(1, 2, b"on a signal")
        news.append(REVOKED)
        with pytest.raises(StoreError):
            await store_of(cluster, patience=0).put(1, 3, b"too late")
        assert (await Store(cluster.store_access("job")).contents()).keys == (shard.key, saved.key)


@synchronous
async def test_most_store_nodes_may_have_been_overridden_and_prove_nothing(tmp_path, monkeypatch):
    async def reports(_, nodes, *__):
        silent = Unreachable("it is cut off")
        return [NodeReport(state="serving") if node in pod else silent for node in nodes]

    monkeypatch.setattr(revoking, "gather_reports", reports)
    pod = (rig := Rig(tmp_path, "store", 5)).nodes[2:]
    (register := Register(rig.cluster, pod[0])).current = True
    with pytest.raises(ConnectionError, match="too few"):
        await register.confirm("job:leaked")
    await register.confirm("job:leaked", "read")  # As a node that has just started allows.


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/a-cut-off-node-takes-a-revoked-tickets-shards.md",
)
@synchronous
async def test_a_node_that_cannot_know_of_a_revocation_takes_no_shard(tmp_path, monkeypatch):
    monkeypatch.setattr(revoking, "_FRESH_S", 0)
    async with store_that_hears(tmp_path, monkeypatch, news := [NOTHING]) as (cluster, _):
        news.append(Unreachable("it is cut off"))
        with pytest.raises(StoreError):
            await store_of(cluster, patience=0).put(1, 2, b"after the revocation")

"""Drives Garage's repairs, which by themselves would start minutes late."""

import asyncio
import contextlib
import re
from collections.abc import Callable, Collection
from typing import Any

import structlog

from cotune.cluster.blocks import Blocks
from cotune.cluster.garage import Garage, GarageError
from cotune.cluster.tasks import race
from cotune.core.backoff import pauses
from cotune.storage.checkpoints.contents import shard_of

_POLL_S, _LONGEST_POLL_S = 0.1, 1.0
_RETRY_S = 0.5
_AFTER_FAILURE_S = 1.0
_TIMEOUTS_S = (0.5, 2.0, 8.0)
_BLOCK_RETRIES = 3
_RESYNC = {"resync-tranquility": "0", "resync-worker-count": "4"}
# The repair covers only these tables, so we rely on no other.
_JOB_TABLES = ("bucket_v2", "key")
_TABLES = (*_JOB_TABLES, "object", "version", "block_ref")
_TABLE_ROWS = re.compile(rf"^ +({'|'.join(_TABLES)}) +(\d+) ", re.MULTILINE)

Tables = tuple[str, ...]

_log = structlog.get_logger()


async def learn_jobs(garage: Garage, node_ids: Collection[str]) -> None:
    """Return once this node has every key and bucket that these nodes have. It is quick."""
    if await _holds_anything(garage, node_ids):
        await _compare_tables(garage, node_ids, _JOB_TABLES)
        await _fetch_rows(garage, node_ids, _JOB_TABLES)


async def fetch_jobs(garage: Garage, node_ids: Collection[str]) -> None:
    """Quicker still, as it only waits for as many keys and buckets as these nodes have."""
    await _fetch_rows(garage, node_ids, _JOB_TABLES)


async def answers(garage: Garage, node: str) -> bool:
    with contextlib.suppress(GarageError):
        await _on(garage, node, "GetNodeInfo")
        return True
    return False


async def reach(garage: Garage, node_ids: Collection[str]) -> None:
    """Return once each has answered. The first write to a peer that has restarted is lost."""
    for node in node_ids:
        while not await answers(garage, node):
            await asyncio.sleep(_POLL_S)


async def catch_up(garage: Garage, blocks: Blocks, node_ids: Collection[str]) -> list[str]:
    """Get as many rows as any of these nodes has, and their blocks. Return what `mend` does.

    Raises `GarageError` if one of them is lost.
    """
    for variable, value in _RESYNC.items():
        await _on(garage, "self", "SetWorkerVariable", {"variable": variable, "value": value})
    await _fetch_rows(garage, node_ids, _TABLES)
    return await mend(garage, blocks)


async def heal(garage: Garage, blocks: Blocks, node_ids: Collection[str]) -> list[str]:
    """Catch up, and also compare every row, which takes 256 round trips even if none differs."""
    missing = []
    if await _holds_anything(garage, node_ids):
        await _compare_tables(garage, node_ids, _TABLES)
        missing = await catch_up(garage, blocks, node_ids)
    _log.info("healed", nodes=len(node_ids), missing_blocks=len(missing))
    return missing


async def free_deleted(garage: Garage, blocks: Blocks) -> None:
    """Garage frees a deleted block only if every peer answers, and lists it as failed otherwise."""
    for error in await _on(garage, "self", "ListBlockErrors"):
        if not error["refcount"] and blocks.holds(error["blockHash"]):
            with blocks.freeing():
                # A majority of the nodes say what uses it.
                uses = await uses_of(garage, error["blockHash"])
                if uses and all(use["refDeleted"] for use in uses):
                    await asyncio.to_thread(blocks.free, error["blockHash"])


async def mend(garage: Garage, blocks: Blocks) -> list[str]:
    """Fetch absent and damaged blocks. For each that stays so, return the name of its shard."""
    await asyncio.to_thread(blocks.sweep)
    await _copy_blocks(garage)
    # On a full disk, Garage counts a fetch as done even though it left an empty file.
    return await _owners(garage, await asyncio.to_thread(blocks.sweep))


async def _copy_blocks(garage: Garage) -> None:
    """The repair worker lists the blocks, and only then do resync workers have them to fetch."""
    newest = max(worker["id"] for worker in await _on(garage, "self", "ListWorkers", {}))
    await _on(garage, "self", "LaunchRepairOperation", {"repairType": "blocks"})
    # A worker is listed only after its first step.
    while not any(w["id"] > newest for w in await _on(garage, "self", "ListWorkers", {})):
        await asyncio.sleep(_POLL_S)
    await _await_workers(garage, "self", "Block repair", _done)
    await _await_workers(garage, "self", "Block resync", _idle)
    for _ in range(_BLOCK_RETRIES):
        if not await _on(garage, "self", "ListBlockErrors"):
            return
        await asyncio.sleep(_RETRY_S)
        with contextlib.suppress(GarageError):  # It stops at a block that has come meanwhile.
            await _on(garage, "self", "RetryBlockResync", {"all": True})
        await _await_workers(garage, "self", "Block resync", _idle)


async def _owners(garage: Garage, damaged: list[str]) -> list[str]:
    """Of these blocks, and those that Garage failed to fetch."""
    errors = await _on(garage, "self", "ListBlockErrors")
    lacking = {*damaged, *(error["blockHash"] for error in errors if error["refcount"])}
    return [owner for block in sorted(lacking) if (owner := await _owner(garage, block))]


async def uses_of(garage: Garage, block: str) -> list[Any]:
    try:
        return list((await _on(garage, "self", "GetBlockInfo", {"blockHash": block}))["versions"])
    except GarageError as error:
        if "NoSuchBlock" in str(error):
            return []
        raise


async def _owner(garage: Garage, block: str) -> str | None:
    """An upload that was cut short leaves a block that no node has, and no whole object needs."""
    for use in await uses_of(garage, block):
        if not use["versionDeleted"] and (place := (use["backlink"] or {}).get("object")):
            versions = (await garage.call("InspectObject", **place))["versions"]
            whole = (v["uuid"] for v in versions if not (v["uploading"] or v["aborted"]))
            if use["versionId"] in whole:
                bucket = await garage.call("GetBucketInfo", id=place["bucketId"])
                jobs = ", ".join(key["name"] for key in bucket["keys"])
                return f"{shard_of(place['key'])} of job {jobs}"
    return None


async def _fetch_rows(garage: Garage, node_ids: Collection[str], tables: Tables) -> None:
    """Ends when no row is lacking, however many comparisons a peer still has queued."""

    async def until_none_lacks() -> None:
        while await lacks_rows(garage, node_ids, tables):
            await asyncio.sleep(_RETRY_S)

    async def keep_comparing() -> None:
        while True:
            await _compare_tables(garage, node_ids, tables)

    if await lacks_rows(garage, node_ids, tables):
        await race(until_none_lacks(), keep_comparing())


async def _compare_tables(garage: Garage, node_ids: Collection[str], tables: Tables) -> None:
    """Each node pushes the rows that its peers lack. If that fails, it only logs a warning."""
    try:
        async with asyncio.TaskGroup() as pushes:
            for node in node_ids:
                pushes.create_task(_push_tables(garage, node, tables))
    except ExceptionGroup as failures:
        await asyncio.sleep(_AFTER_FAILURE_S)
        raise failures.exceptions[0] from None


async def _holds_anything(garage: Garage, node_ids: Collection[str]) -> bool:
    counts = [await _count_rows(garage, node) for node in node_ids]
    return any(rows for each in counts for rows in each.values())


async def lacks_rows(garage: Garage, node_ids: Collection[str], tables: Tables = _TABLES) -> bool:
    theirs = [await _count_rows(garage, node) for node in node_ids]
    await asyncio.sleep(_POLL_S)  # For rows that are on their way.
    ours = await _count_rows(garage, "self")
    return any(ours[table] < counts[table] for counts in theirs for table in tables)


async def _count_rows(garage: Garage, node: str) -> dict[str, int]:
    text = (await _on(garage, node, "GetNodeStatistics"))["freeform"]
    if len(rows := _TABLE_ROWS.findall(text)) != len(_TABLES):
        raise GarageError("this version of Garage does not report its tables as 2.2 does")
    return {table: int(count) for table, count in rows}


async def _push_tables(garage: Garage, node: str, tables: Tables) -> None:
    await _await_workers(garage, node, tuple(f"{table} Merkle" for table in tables), _drained)
    syncing = tuple(f"{table} sync" for table in tables)
    # Each launch queues a whole comparison, so retries must not pile them up.
    await _await_workers(garage, node, syncing, _drained)
    await _on(garage, node, "LaunchRepairOperation", {"repairType": "tables"})
    await _await_workers(garage, node, syncing, _drained)


async def _await_workers(
    garage: Garage, node: str, names: str | tuple[str, ...], finished: Callable[[Any], bool]
) -> None:
    """Each needs to be seen finished only once, since new writes give them new work."""
    seen = set()
    for pause in pauses(_POLL_S, _LONGEST_POLL_S):
        await asyncio.sleep(pause)
        workers = [
            w for w in await _on(garage, node, "ListWorkers", {}) if w["name"].startswith(names)
        ]
        seen |= {worker["id"] for worker in workers if finished(worker)}
        if all(worker["id"] in seen for worker in workers):
            return


def _drained(worker: Any) -> bool:
    return not worker["queueLength"]


def _done(worker: Any) -> bool:
    return bool(worker["state"] == "done")


def _idle(worker: Any) -> bool:
    return bool(worker["state"] == "idle")


async def _on(garage: Garage, node: str, operation: str, body: object = None) -> Any:
    """Garage notices that a peer has restarted only when it next writes to it, so ask again."""
    for timeout in (None,) if node == "self" else map(garage.stretched, _TIMEOUTS_S):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                answer = await garage.call(operation, body, node=node)
            for error in answer["error"].values():
                raise GarageError(f"a store node failed: {error}")
            return next(iter(answer["success"].values()))
    raise GarageError(f"a store node did not answer {operation}")

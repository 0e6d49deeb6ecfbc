"""Drives Garage's repairs, which by themselves would start minutes late."""

import asyncio
from collections.abc import Callable, Collection
from typing import Any

from cotune.cluster.garage import Garage, GarageError

_POLL_S = 0.1
_RESYNC = {"resync-tranquility": "0", "resync-worker-count": "4"}


async def heal(garage: Garage, node_ids: Collection[str]) -> None:
    """Return once this node holds what these nodes do. Raises `GarageError` if one is lost."""
    for variable, value in _RESYNC.items():
        await _on(garage, "self", "SetWorkerVariable", {"variable": variable, "value": value})
    # A node pushes the rows that its peers lack, so every node must run the repair.
    await asyncio.gather(*(_push_tables(garage, node) for node in node_ids))
    await _await_workers(garage, "self", lambda name: name.endswith(" queue"), _drained)
    await _on(garage, "self", "LaunchRepairOperation", {"repairType": "blocks"})
    await _await_workers(garage, "self", lambda name: name.startswith("Block re"), _resting)


async def _push_tables(garage: Garage, node: str) -> None:
    await _await_workers(garage, node, lambda name: name.endswith(" Merkle"), _drained)
    await _on(garage, node, "LaunchRepairOperation", {"repairType": "tables"})
    await _await_workers(garage, node, lambda name: name.endswith(" sync"), _drained)


async def _await_workers(
    garage: Garage, node: str, chosen: Callable[[str], bool], finished: Callable[[Any], bool]
) -> None:
    """Each needs to be seen finished only once, since new writes give them new work."""
    seen = set()
    while True:
        await asyncio.sleep(_POLL_S)
        workers = [w for w in await _on(garage, node, "ListWorkers", {}) if chosen(w["name"])]
        seen |= {worker["id"] for worker in workers if finished(worker)}
        if all(worker["id"] in seen for worker in workers):
            return


def _drained(worker: Any) -> bool:
    return not worker["queueLength"]


def _resting(worker: Any) -> bool:
    return worker["state"] in ("idle", "done")


async def _on(garage: Garage, node: str, operation: str, body: object) -> Any:
    answer = await garage.post(operation, body, node=node)
    for error in answer["error"].values():
        raise GarageError(f"{operation} failed on a store node: {error}")
    return next(iter(answer["success"].values()))

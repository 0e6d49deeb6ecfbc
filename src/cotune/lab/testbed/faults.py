"""Injects a scenario's faults, and records each as it strikes and heals."""

import asyncio
import math
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractAsyncContextManager, AsyncExitStack
from pathlib import Path
from typing import Protocol

from cotune.history.events import Fault
from cotune.lab.scenario.faults import ROLLBACK_AGE, Direction, ScheduledFault, Target
from cotune.lab.testbed.network import Side
from cotune.lab.testbed.nodes import Node
from cotune.lab.testbed.stage import Stage

_SIDES: dict[Direction, tuple[Side, ...]] = {
    "both": ("to", "from"),
    "in": ("to",),
    "out": ("from",),
}


class Victims(Protocol):
    def candidates(self, target: Target) -> list[Node]:
        """Every node that `target` may come to mean."""

    async def resolve(self, fault: ScheduledFault) -> list[Node]:
        """The nodes to strike now; none if they are not running."""


class Injector:
    def __init__(self, stage: Stage, victims: Callable[[Target], Victims | None]) -> None:
        """Make it before any node starts. It leaves alone the targets on other machines."""
        self._stage = stage
        self._struck = 0
        # Faults in force that will end.
        self.healing = 0
        self._faults = [
            (fault, found)
            for fault in stage.scenario.faults
            if (found := victims(fault.target)) and found.candidates(fault.target)
        ]
        for fault, found in self._faults:
            if fault.do == "skew":
                for node in found.candidates(fault.target):
                    node.allow_skew()

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                for number, (fault, victims) in enumerate(self._faults):
                    old_disks = self._stage.scratch / f"old-disks-{number}"
                    tasks.create_task(self._inject(fault, victims, old_disks))
        finally:
            if missed := len(self._faults) - self._struck:
                self._stage.note(
                    f"{missed} of {len(self._faults)} faults were due when what they aim at "
                    "was not running."
                )

    async def _inject(self, fault: ScheduledFault, victims: Victims, old_disks: Path) -> None:
        if fault.do == "rollback":
            await self._stage.until(fault.at - ROLLBACK_AGE)
            old_disks.mkdir()
            for node in victims.candidates(fault.target):
                if node.disk is not None:
                    await node.copy_disk(old_disks / node.name)
        await self._stage.until(fault.at)
        if not (nodes := await victims.resolve(fault)):
            return
        self._struck += 1
        self.healing += fault.duration is not None
        self._stage.history.write(began := Fault(time.time(), fault.label, str(fault.target)))
        async with AsyncExitStack() as in_force:
            effects = (each for node in nodes for each in self._effects(fault, node, old_disks))
            await asyncio.gather(*map(in_force.enter_async_context, effects))
            await asyncio.to_thread(shutil.rmtree, old_disks, ignore_errors=True)
            await asyncio.sleep(math.inf if fault.duration is None else fault.duration)
        self.healing -= 1
        self._stage.history.write(Fault(time.time(), began.do, began.target, True, began.at))

    def _effects(
        self, fault: ScheduledFault, node: Node, old_disks: Path
    ) -> Iterator[AbstractAsyncContextManager[None]]:
        match fault.do:
            case "kill":
                yield node.killed()
            case "wipe":
                yield node.killed(new_disk=Path.mkdir)
            case "rollback":
                yield node.killed(new_disk=(old_disks / node.name).rename)
            case "pause":
                yield node.paused()
            case "skew":
                yield node.skewed(fault.by)
            case "isolate":
                for side in _SIDES[fault.direction]:
                    yield node.cut_off(self._stage.network, side)

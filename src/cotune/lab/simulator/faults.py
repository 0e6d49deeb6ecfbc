"""Carries out a scenario's faults."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial

from cotune.history.events import Fault
from cotune.lab.scenario.faults import ROLLBACK_AGE, ScheduledFault
from cotune.lab.simulator.control_plane import ControlPlane
from cotune.lab.simulator.job import JobActor
from cotune.lab.simulator.world import World

RETRY_S = 1.0


class Faults:
    def __init__(self, world: World, control: ControlPlane, jobs: Mapping[str, JobActor]) -> None:
        self._world = world
        self._control = control
        self._jobs = jobs
        self._old_disks: dict[ScheduledFault, dict[str, bytes]] = {}
        for fault in world.scenario.faults:
            if fault.do == "rollback" and fault.target.kind == "controller":
                world.clock.at(fault.at - ROLLBACK_AGE, self._keep_old_disk, fault)
            world.clock.at(fault.at, self._begin, fault)

    def _keep_old_disk(self, fault: ScheduledFault) -> None:
        self._old_disks[fault] = dict(self._control.ledger)

    def _begin(self, fault: ScheduledFault) -> None:
        clock = self._world.clock
        at_risk = fault.drawn and fault.loses_disk and fault.target.kind == "controller"
        if at_risk and not all(map(self._control.can_spare_disk, self._nodes(fault))):
            clock.after(RETRY_S, self._begin, fault)
            return
        self._world.record(Fault(clock.now, fault.label, str(fault.target)))
        hit = self._skew if fault.do == "skew" else self._take_out
        cures = [hit(fault, node) for node in self._nodes(fault)]
        if fault.duration is not None:
            clock.after(fault.duration, self._end, fault, cures, clock.now)

    def _end(
        self, fault: ScheduledFault, cures: Sequence[Callable[[], None]], began: float
    ) -> None:
        now = self._world.clock.now
        self._world.record(Fault(now, fault.label, str(fault.target), healed=True, began=began))
        for cure in cures:
            cure()

    def _nodes(self, fault: ScheduledFault) -> Sequence[int]:
        which = fault.target.which
        if which == "all":
            return range(self._world.scenario.controllers)
        return [self._control.leader if which == "leader" else which]

    def _skew(self, fault: ScheduledFault, node: int) -> Callable[[], None]:
        """Only controllers pass a time of day to the code that is simulated."""
        if fault.target.kind != "controller":
            return lambda: None
        self._control.skew(node, fault.by)
        return partial(self._control.skew, node, -fault.by)

    def _take_out(self, fault: ScheduledFault, node: int) -> Callable[[], None]:
        """Returns what brings the node back. TCP is of no use with even one way cut."""
        if fault.target.job is not None:
            job = self._jobs[fault.target.job]
            dies = fault.do not in ("pause", "isolate")
            job.fail(node, dies)
            return partial(job.heal, node, dies)
        if fault.target.kind == "controller":
            self._control.fail(node, {} if fault.do == "wipe" else self._old_disks.get(fault))
            return partial(self._control.heal, node)
        if fault.target.kind == "store" and fault.loses_disk:
            now = self._world.clock.now
            self._world.store.lose(node, 0.0 if fault.do == "wipe" else now - ROLLBACK_AGE, now)
        nodes = self._world.store if fault.target.kind == "store" else self._world.monitors
        nodes.fail(node)
        return partial(nodes.heal, node)

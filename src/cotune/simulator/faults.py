"""Carries out a scenario's faults."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial

from cotune.history.events import Fault
from cotune.scenario.faults import ScheduledFault
from cotune.simulator.control_plane import ControlPlane
from cotune.simulator.job import JobActor
from cotune.simulator.world import World


class Faults:
    def __init__(self, world: World, control: ControlPlane, jobs: Mapping[str, JobActor]) -> None:
        self._world = world
        self._control = control
        self._jobs = jobs
        for fault in world.scenario.faults:
            world.clock.at(fault.at, self._begin, fault)

    def _begin(self, fault: ScheduledFault) -> None:
        clock = self._world.clock
        self._world.record(Fault(clock.now, fault.label, str(fault.target)))
        # Controllers and leads time everything on steady clocks, which skew does not move.
        cures = [] if fault.do == "skew" else [self._hit(fault, n) for n in self._nodes(fault)]
        if fault.duration is not None:
            clock.after(fault.duration, self._end, fault, cures)

    def _end(self, fault: ScheduledFault, cures: Sequence[Callable[[], None]]) -> None:
        now = self._world.clock.now
        self._world.record(Fault(now, fault.label, str(fault.target), healed=True))
        for cure in cures:
            cure()

    def _nodes(self, fault: ScheduledFault) -> Sequence[int]:
        which = fault.target.which
        if which == "all":
            return range(self._world.scenario.controllers)
        return [self._control.leader if which == "leader" else which]

    def _hit(self, fault: ScheduledFault, node: int) -> Callable[[], None]:
        """Take a node out, and return what brings it back. TCP is no use with one way cut."""
        if fault.target.job is not None:
            job = self._jobs[fault.target.job]
            job.fail(node, dies=fault.do not in ("pause", "isolate"))
            return partial(job.heal, node)
        if fault.target.kind == "controller":
            self._control.fail(node, loses_disk=fault.do in ("wipe", "rollback"))
            return partial(self._control.heal, node)
        nodes = self._world.store if fault.target.kind == "store" else self._world.monitors
        nodes.fail(node)
        return partial(nodes.heal, node)

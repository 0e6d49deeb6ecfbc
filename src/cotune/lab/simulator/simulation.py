"""Runs a scenario in virtual time."""

from collections.abc import Callable
from functools import partial

from cotune.core.errors import InputError
from cotune.history import events as ev
from cotune.lab.rivals.oracle import OraclePolicy
from cotune.lab.scenario.loads import Background, LoadCurve
from cotune.lab.scenario.model import ReplayJob, Scenario
from cotune.lab.scenario.replay import Replay
from cotune.lab.simulator.control_plane import ControlPlane
from cotune.lab.simulator.faults import Faults
from cotune.lab.simulator.future import ScenarioFuture
from cotune.lab.simulator.job import JobActor, Phase
from cotune.lab.simulator.monitors import Monitors
from cotune.lab.simulator.world import World
from cotune.tuning.policies import FORETOLD, make_policy

# A run ends once nothing has moved for this long, and nothing is scheduled that could change that.
STANDSTILL_S = 1800.0

FLOODED = (
    "UDP tenants filled a link. The simulator gives the fleet its floors there, but real TCP "
    "loses packets and waits for timeouts, so a live run would be slower."
)


def simulate(scenario: Scenario, policy: str) -> list[ev.Event]:
    """The history of a run, in order of time."""
    events: list[ev.Event] = []
    Simulation(scenario, policy, events.append).run()
    return events


def replay_jobs(scenario: Scenario) -> list[ReplayJob]:
    jobs = []
    for job in scenario.jobs:
        if not isinstance(job, ReplayJob):
            raise InputError(
                f"job {job.name!r} trains a real model, which only `cotune run` can do; "
                "to simulate it, make a recording with `cotune record`"
            )
        jobs.append(job)
    return jobs


class Simulation:
    def __init__(self, scenario: Scenario, policy: str, record: Callable[[ev.Event], None]) -> None:
        replays = {job.name: Replay(job, scenario.seed) for job in replay_jobs(scenario)}
        fleet = scenario.fleet(policy)
        names = tuple(replays)
        record(
            ev.RunStarted(0.0, ev.FORMAT, "simulated", scenario.name, fleet, names, scenario.scale)
        )
        self.world = world = World(scenario, record)
        future = ScenarioFuture(scenario, replays)
        told = partial(OraclePolicy, fleet, future, whole_run=policy == "informed")
        other = partial(make_policy, policy, fleet)
        self.control = ControlPlane(world, fleet, told if policy in FORETOLD else other)
        self.jobs = {
            name: JobActor(world, self.control, replay, self._job_over)
            for name, replay in replays.items()
        }
        self._monitors = Monitors(world)
        for sample in self._monitors.before_start():
            self.control.link_sample(sample)
        self._submitted: list[JobActor] = []
        self._unfinished = len(self.jobs)
        self._moved_at = _last_scheduled_change(scenario)
        self._patience = STANDSTILL_S + max(map(_period, scenario.backgrounds), default=0.0)
        for actor in self.jobs.values():
            world.clock.at(actor.job.start, self._submit, actor)
        Faults(world, self.control, self.jobs)
        world.clock.at(0.0, self._tick, 0)

    def run(self) -> None:
        world = self.world
        world.clock.run(until=world.scenario.deadline)
        self._monitors.read()
        if self._unfinished:
            world.record(ev.Note(world.clock.now, "The deadline passed with jobs unfinished."))
        if _flooded(world.scenario, until=world.clock.now):
            world.record(ev.Note(world.clock.now, FLOODED))
        for name in self.jobs:
            if (leader := self.control.controller) and (job := leader.find(world.clock.now, name)):
                world.record(ev.JobAccounted(world.clock.now, name, job.books.account, job.ending))
        world.record(ev.RunEnded(world.clock.now))

    def _submit(self, actor: JobActor) -> None:
        self._submitted.append(actor)
        actor.submit()

    def _job_over(self) -> None:
        self._unfinished -= 1
        if not self._unfinished:
            self.world.clock.stop()

    def _tick(self, number: int) -> None:
        for sample in self._monitors.read():
            self.control.link_sample(sample)
        self._submitted = [actor for actor in self._submitted if not actor.stopped]
        for actor in self._submitted:
            actor.tick()
        self.control.tick()
        self._end_any_standstill()
        number += 1
        self.world.clock.at(number * self.world.scenario.control_interval, self._tick, number)

    def _end_any_standstill(self) -> None:
        now = self.world.clock.now
        if self.world.spine.moving or any(actor.busy for actor in self._submitted):
            self._moved_at = max(self._moved_at, now)
        elif now > self._moved_at + self._patience:
            for actor in self._submitted:
                if actor.phase is not Phase.OVER:
                    actor.give_up(actor.obstacle)


def _flooded(scenario: Scenario, until: float) -> bool:
    """Whether tenants that never back off filled a link on which the fleet may insist."""
    curves = (
        LoadCurve([each for each in scenario.backgrounds_on(pod) if each.transport == "udp"])
        for pod in range(scenario.network.pods)
    )
    loads = (load for curve in curves for _, load in curve.segments(0.0, until))
    return not scenario.network.protect_tenants and any(load >= 1 for load in loads)


def _last_scheduled_change(scenario: Scenario) -> float:
    """The last time at which a job arrives, a fault heals, or a load that never repeats changes."""
    return max(
        *(job.start + job.restart for job in scenario.jobs),
        *(fault.at + (fault.duration or 0.0) for fault in scenario.faults),
        *(at for background in scenario.backgrounds for at, _ in background.points),
        0.0,
    )


def _period(background: Background) -> float:
    """Within this time a load that goes on changing all but surely shows its lowest value."""
    return 10 * background.burst.on if background.burst else background.repeat or 0.0

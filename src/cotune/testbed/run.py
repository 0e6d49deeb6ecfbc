"""Runs a scenario live, from the first namespace to the last event of its history."""

import asyncio
import signal
import tempfile
import time
from collections.abc import Coroutine, Iterable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from cotune.history.events import FORMAT, RunEnded, RunStarted
from cotune.history.files import HistoryWriter
from cotune.scenario.faults import Target
from cotune.scenario.model import ReplayJob, Scenario
from cotune.testbed import sizing
from cotune.testbed.faults import Injector, Victims
from cotune.testbed.jobs import LiveJob
from cotune.testbed.meters import Backgrounds, watch_processors
from cotune.testbed.network import Network
from cotune.testbed.processes import Forks
from cotune.testbed.services import Services
from cotune.testbed.shaping import LinkShape
from cotune.testbed.stage import Stage

Work = Coroutine[Any, Any, None]


def run_scenario(
    scenario: Scenario,
    policy: str,
    out: Path,
    scale: float | None = None,
    workers_per_process: int | None = None,
) -> bool:
    """Write the run's history to `out`. Call `sandbox.enter()` first.

    Returns False if a worker failed with no fault to blame.
    Raises KeyboardInterrupt, with the history closed and all stopped, if a signal ended the run.
    """
    machine = sizing.Machine.here()
    scale = scale or sizing.choose_scale(scenario, machine)
    per_process = workers_per_process or sizing.workers_per_process(scenario, machine)
    scaled = scenario.scaled(scale)
    links = scaled.network
    network = Network(links.pods, LinkShape(links.spine, links.buffer, links.protect_tenants))
    notes = [*sizing.distortions(scenario, scale), *_simplifications(scenario, per_process)]
    out = out.resolve()
    with (
        closing(HistoryWriter(out, "run")) as history,
        tempfile.TemporaryDirectory(prefix=".disks-", dir=out) as scratch,
    ):
        stage = Stage(scaled, network, out, Path(scratch), history)
        stage.logs.mkdir(exist_ok=True)
        run = _Run(stage, policy, per_process)
        try:
            asyncio.run(run.perform(notes))
        except asyncio.CancelledError:
            raise KeyboardInterrupt from None
    return run.clean


def _simplifications(scenario: Scenario, per_process: int) -> Iterable[str]:
    if any(isinstance(job, ReplayJob) for job in scenario.jobs):
        yield (
            "Replay workers send their bytes over the spine, and wait out the computed time of "
            "compute, codecs and transfers inside a pod."
        )
        if per_process > 1:
            yield f"Each replay process hosts up to {per_process} workers."


class _Run:
    def __init__(self, stage: Stage, policy: str, per_process: int) -> None:
        self._stage = stage
        self._fleet = stage.scenario.fleet(policy)
        self._forks = Forks(stage.scenario)
        self._services = Services(stage, self._fleet)
        self._backgrounds = Backgrounds(stage)
        self._jobs = {
            job.name: LiveJob(stage, job, number, self._forks, per_process)
            for number, job in enumerate(stage.scenario.jobs)
        }
        self._injector = Injector(stage, self._victims)

    @property
    def clean(self) -> bool:
        return not any(job.failed for job in self._jobs.values())

    async def perform(self, notes: list[str]) -> None:
        this = asyncio.current_task()
        assert this is not None
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            asyncio.get_running_loop().add_signal_handler(number, this.cancel)
        with closing(self._backgrounds):
            await _beside(self._play(notes), [self._forks.serve(), self._services.run()])

    async def _play(self, notes: list[str]) -> None:
        stage, scenario = self._stage, self._stage.scenario
        await self._services.until_ready()
        for name, job in self._jobs.items():
            job.admit(await self._services.ticket(name))
        stage.origin = time.monotonic()
        stage.history.write(
            RunStarted(
                time.time(),
                FORMAT,
                "live",
                scenario.name,
                self._fleet,
                tuple(self._jobs),
                scenario.scale,
            )
        )
        for note in notes:
            stage.note(note)
        try:
            helpers = [self._backgrounds.run(), self._injector.run(), watch_processors(stage)]
            await _beside(self._train(), helpers)
            await self._services.finish_reading()
        finally:
            self._backgrounds.verify()
            if missed := len(scenario.faults) - self._injector.struck:
                stage.note(f"{missed} of {len(scenario.faults)} faults found nothing to strike.")
            stage.history.write(RunEnded(time.time()))

    async def _train(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(self._stage.scenario.deadline):
                await asyncio.gather(*(job.run() for job in self._jobs.values()))

    def _victims(self, target: Target) -> Victims:
        return self._services if target.job is None else self._jobs[target.job]


async def _beside(main: Work, helpers: Iterable[Work]) -> None:
    """Run `main` to its end, with `helpers` beside it. The first error in any ends them all."""
    try:
        async with asyncio.TaskGroup() as tasks:
            helping = [tasks.create_task(helper) for helper in helpers]
            await main
            for task in helping:
                task.cancel()
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None

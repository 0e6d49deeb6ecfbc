"""Shows a live run as it goes, by following its history."""

import os
import re
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from rich.console import Console
from rich.live import Live
from rich.table import Table

from cotune.core.configuration import Configuration
from cotune.core.entries import Entry
from cotune.core.odometer import Odometer, in_own_steps
from cotune.history import events

_POLL_S = 0.5
# Where the table cannot be redrawn in place, it is printed this often.
_PRINT_EVERY_S = 20.0
_MOST_ROWS = 12
_LOSS_SMOOTHING = 0.1
# The run itself, the controllers, and each job's rank 0.
_FOLLOWED = re.compile(r"(run|recordings|controller-.*|target-.*|worker-.*-0)\.jsonl")

_decoder = msgspec.json.Decoder(events.AnyEvent)


@dataclass
class _Job:
    target_loss: float | None
    step: int = 0
    loss: float | None = None
    configuration: Configuration | None = None
    ended: bool = False
    odometer: Odometer = field(default_factory=Odometer)


class _Tail:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._offsets: dict[Path, int] = {}

    def news(self) -> list[events.AnyEvent]:
        names = os.listdir(self._folder) if self._folder.is_dir() else []
        paths = [self._folder / name for name in filter(_FOLLOWED.fullmatch, names)]
        return sorted((event for path in paths for event in self._read(path)), key=lambda e: e.at)

    def _read(self, path: Path) -> list[events.AnyEvent]:
        with path.open("rb") as file:
            start = file.seek(self._offsets.get(path, 0))
            data = file.read()
        whole = data[: data.rfind(b"\n") + 1]
        self._offsets[path] = start + len(whole)
        return _decoder.decode_lines(whole)


class Story:
    """Turns events into lines to print, and keeps the table of running jobs."""

    def __init__(self) -> None:
        self._started = time.time()
        self._scale = 1.0
        self._jobs: dict[str, _Job] = {}
        self._loads: dict[int, float] = {}

    def line(self, event: events.AnyEvent) -> str | None:
        text = self._follow(event)
        return text and f"{max(event.at - self._started, 0):6.1f} s  {text}"

    def table(self) -> Table:
        running = [(name, job) for name, job in self._jobs.items() if not job.ended]
        title = (
            f"Jobs: {len(self._jobs) - len(running)} ended, {len(running)} running; "
            f"other tenants fill {max(self._loads.values(), default=0):.0%} of the spine"
        )
        table = Table("job", "step", "loss", "target", "setting", title=title, box=None)
        table.min_width, table.title_justify = len(title), "left"
        for name, job in running[:_MOST_ROWS]:
            loss = "" if job.loss is None else f"{job.loss:.2f}"
            setting = self._describe(job.configuration) if job.configuration else ""
            target = "" if job.target_loss is None else f"{job.target_loss:g}"
            table.add_row(name, str(job.step), loss, target, setting)
        return table

    def _follow(self, event: events.AnyEvent) -> str | None:
        match event:
            case events.RunStarted():
                self._started, self._scale = event.at, event.scale
                return (
                    f"The cluster is up, under {event.fleet.policy}, at a scale of {event.scale:g}."
                )
            case events.JobSubmitted():
                self._jobs[event.job] = _Job(event.target_loss)
                return f"{event.job} starts, with {event.workers} workers."
            case events.TargetReached() if event.job in self._jobs:
                self._jobs[event.job].ended = True
                return f"{event.job} reaches its target loss."
            case events.EntrySaved():
                return self._entry(event.entry)
            case events.Fault():
                return f"{'Healed' if event.healed else 'FAULT'}: {event.do} {event.target}."
            case events.LeaderElected():
                return f"Controller {event.replica} leads."
            case events.LinkCounted():
                self._loads[event.pod] = event.load
            case events.StepMeasured() if job := self._jobs.get(event.measurement.job):
                step = event.measurement
                if step.signals.own_steps is not None:
                    job.odometer.add(step.step, step.signals.own_steps)
                job.step = job.odometer.after(step.step)
                if (loss := step.signals.loss) is not None:
                    job.loss = job.loss + _LOSS_SMOOTHING * (loss - job.loss) if job.loss else loss
        return None

    def _entry(self, entry: Entry) -> str | None:
        configuration = entry.configuration
        if job := self._jobs.get(configuration.job):
            configuration = in_own_steps(configuration, job.odometer)
            job.configuration, job.ended = configuration, job.ended or entry.kind == "finish"
        if (ending := entry.ending) and ending.outcome != "reached":
            return f"{configuration.job} ends as {ending.outcome}{ending.why and ': '}{ending.why}."
        if entry.kind not in ("generation", "change"):
            return None
        restarts = entry.kind == "generation" and configuration.generation > 1
        return (
            f"{configuration.job}{' restarts' if restarts else ''} "
            f"from step {configuration.effective_step}: {self._describe(configuration)}. "
            f"Why: {configuration.reason.text}."
        )

    def _describe(self, configuration: Configuration) -> str:
        """Rates are shown at the scenario's own size."""
        megabits = configuration.grant.ceiling * self._scale * 8 / 1e6
        rate = f"{megabits:.3g} Mb/s" if megabits < 1000 else f"{megabits / 1000:.3g} Gb/s"
        return f"{configuration.setting}, up to {rate}, priority {configuration.grant.priority:.2g}"


@contextmanager
def following(folder: Path, console: Console) -> Iterator[None]:
    """Show what is written to `folder` meanwhile."""
    over = threading.Event()
    thread = threading.Thread(target=_show, args=(_Tail(folder), console, over))
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def _show(tail: _Tail, console: Console, over: threading.Event) -> None:
    story, printed = Story(), time.monotonic()
    with Live(console=console, auto_refresh=False, transient=True, redirect_stdout=False) as live:
        last = False
        while not last:
            last = over.wait(_POLL_S)
            for line in filter(None, map(story.line, tail.news())):
                console.print(line, soft_wrap=True)
            if console.is_terminal:
                live.update(story.table(), refresh=True)
            elif time.monotonic() - printed > _PRINT_EVERY_S:
                console.print(story.table())
                printed = time.monotonic()

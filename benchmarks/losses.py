"""What lost, pre-empted and slow workers cost, live. Each command prints one JSON object.

Training runs four workers in two pods, on a cluster of its own on this machine.
"""

import contextlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import replace
from enum import StrEnum
from pathlib import Path
from statistics import fmean, geometric_mean, median

import numpy as np
import psutil
import typer

from cotune.cluster import create_cluster
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.history.check import check
from cotune.history.events import Fault, GenerationEntered, StepMeasured
from cotune.history.files import read_history
from cotune.history.results import results
from cotune.history.results.regroups import regroups

WORKERS, WORKLOAD, MINUTE_S, NOBODY = 4, "deep-lm", 60, -1
CAPPED = FleetSpec(tuple(LinkSpec(n, 1e9, fleet_cap=1e8, monitored=False) for n in (0, 1)))
REPLAY_SCALE, REPLAY_LOAD = 300, '[["0 s", 0.70], ["90 s", 0.90], ["150 s", 0.75]]'
SCENARIO = Path(__file__).parents[1] / "scenarios/live/full-size.toml"
app = typer.Typer(help=__doc__)


class Way(StrEnum):
    TUNED = "tuned"
    SUMMED = "summed"
    STREAMING = "streaming"


@app.command(hidden=True)
def worker(folder: Path, seed: int, accumulation: int, slow_rank: int, way: Way, idle: int) -> None:
    """The model gets `idle` million more parameters, which cost little but their bytes."""
    rank = int(os.environ["RANK"])
    os.environ["COTUNE_POD"] = str(2 * rank // WORKERS)
    (folder / f"{rank}.pid").write_text(str(os.getpid()))
    import torch

    from cotune.lab.workloads.catalogue import find
    from cotune.lab.workloads.script import Script

    options = {"accumulation": accumulation, "max_accumulation": accumulation, "min_bits": 4}
    if way is Way.STREAMING:
        options = {"accumulation": accumulation, "pin": (0.5, accumulation, "split")}
    elif way is Way.SUMMED:
        # With one setting alone, as if pinned, the batch could not shrink.
        options |= {
            "min_bits": 16 if accumulation == 1 and slow_rank != NOBODY else 32,
            "max_local_steps": 1,
        }

    plain = find(WORKLOAD)

    def padded() -> torch.nn.Module:
        model = plain.model()
        model.idle = torch.nn.ParameterList(torch.randn(1000, 1000) for _ in range(idle))
        return model

    def loss(model: torch.nn.Module, batch: object) -> tuple:
        total, count = plain.loss(model, batch)
        return total + sum(each.square().mean() for each in model.idle), count

    script = Script(replace(plain, model=padded, loss=loss), seed, **options)

    for step in script.job.steps():
        began, before = time.perf_counter(), script.job.progress.samples
        script.feed(step)
        if rank == slow_rank:
            time.sleep(time.perf_counter() - began)
        own_s = time.perf_counter() - began
        step.commit()
        with (folder / f"{rank}.samples").open("a") as file:
            print(
                time.time(), script.job.progress.samples - before, step._samples, own_s, file=file
            )


class Launch:
    """Under torchrun, or under a launcher that restarts single ranks."""

    def __init__(self, folder: Path, torchrun: bool, seed: int, options: tuple) -> None:
        self.folder, self._torchrun = folder, torchrun
        folder.mkdir()
        cotune(folder.parent, "ticket", folder.name, "--out", folder / "ticket")
        self._command = [__file__, "worker", "--", folder, seed, *options]
        self._environment = os.environ | {"OMP_NUM_THREADS": "1"}
        self._environment |= {"COTUNE_TICKET": str(folder / "ticket")}
        self._environment |= {"COTUNE_STASH": str(folder / "stash")}
        self._environment |= {"COTUNE_HISTORY": str(folder / "history")}
        self.processes: list[subprocess.Popen[bytes]] = []
        self.start_all()

    def start_all(self) -> None:
        """At a new address, as on other machines."""
        with socket.create_server(("", 0)) as spare:
            self._environment["COTUNE_PORT"] = str(spare.getsockname()[1])
        for rank in range(1 if self._torchrun else WORKERS):
            self.start(rank)

    def freeze(self) -> list[psutil.Process]:
        """All its processes, which then answer nothing, like machines without power."""
        roots = [psutil.Process(each.pid) for each in self.processes if each.poll() is None]
        frozen = [each for root in roots for each in (root, *root.children(recursive=True))]
        for each in frozen:
            each.suspend()
        return frozen

    def start(self, rank: int) -> None:
        command, place = self._command, {}
        if self._torchrun:
            launcher = f"--nproc-per-node={WORKERS} --max-restarts=99 --local-addr=127.0.0.1"
            launcher += " --rdzv-backend=c10d --rdzv-endpoint=127.0.0.1:0"
            command = ["-m", "torch.distributed.run", *launcher.split(), *command]
        else:
            place = dict.fromkeys(["WORLD_SIZE", "LOCAL_WORLD_SIZE"], str(WORKERS))
            place["RANK"] = str(rank)
        with (self.folder / "log").open("a") as log:
            command = [sys.executable, *map(str, command)]
            process = subprocess.Popen(command, env=self._environment | place, stderr=log)
        self.processes.append(process)

    def hit(self, rank: int, number: int) -> float:
        os.kill(int((self.folder / f"{rank}.pid").read_text()), number)
        return time.time()

    def events(self) -> list:
        has_any = any(self.folder.glob("history/*.jsonl"))
        return read_history(self.folder / "history") if has_any else []

    def steps(self) -> list[StepMeasured]:
        return [event for event in self.events() if isinstance(event, StepMeasured)]

    def next_step(self, since: float, whole: bool = False) -> float:
        """Seconds to the end of a step in a generation that began since then."""
        while time.time() < since + 180:
            events = self.events()
            entered = [e for e in events if isinstance(e, GenerationEntered) and e.at > since]
            ranks = [event.generation for event in entered]
            new = {each for each in ranks if not whole or ranks.count(each) == WORKERS}
            for event in events:
                if isinstance(event, StepMeasured) and event.measurement.generation in new:
                    return event.at - since
            time.sleep(0.5)
        raise TimeoutError((self.folder / "log").read_text()[-3000:])

    def await_steps(self, count: int) -> None:
        wanted = len(self.steps()) + count
        while len(self.steps()) < wanted:
            time.sleep(0.5)

    def close(self) -> None:
        for process in self.processes:
            process.send_signal(signal.SIGCONT)
            process.terminate()
        for process in self.processes:
            process.wait()


def cotune(folder: Path, *arguments: object) -> None:
    command = [sys.executable, "-m", "cotune", *map(str, arguments)]
    environment = os.environ | {"COTUNE_CLUSTER": str(folder / "cluster")}
    subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def training(
    torchrun: bool,
    seed: int,
    accumulation: int = 1,
    slow: int = NOBODY,
    way: Way = Way.TUNED,
    idle: int = 0,
    fleet: FleetSpec | None = None,
) -> Iterator[Launch]:
    with tempfile.TemporaryDirectory() as name:
        if fleet:
            create_cluster(Path(name) / "cluster", fleet)
        cotune(Path(name), "up", "--detach")
        try:
            launch = Launch(
                Path(name) / f"job-{Path(name).name}",
                torchrun,
                seed,
                (accumulation, slow, way, idle),
            )
            with contextlib.closing(launch):
                launch.next_step(time.time())
                yield launch
        finally:
            cotune(Path(name), "down")


def spread(values: list[float]) -> dict[str, float]:
    return {"n": len(values), "median": round(median(values), 2), "worst": round(max(values), 2)}


def costs(events: list) -> dict[str, object]:
    found = [each for each in regroups(events) if not {"undone", "diverged"} & set(each.causes)]
    rejoins = [each.held_up_s for each in found if each.causes == ("rejoined",)]
    return {
        "steps_done_again": spread([each.steps_done_again for each in found] or [0]),
        "held_up_for_a_rejoin_s": spread(rejoins) if rejoins else None,
        "violations": list(map(str, check(events).violations)),
    }


@app.command()
def faults(torchrun: bool = False, way: Way = Way.TUNED, rounds: int = 4, seed: int = 1) -> None:
    """One fault after another, on each rank in turn: from each to the end of the next step."""
    numbers = [signal.SIGKILL, signal.SIGTERM, *[signal.SIGSTOP] * (not torchrun)]
    seconds: dict[str, list[float]] = {number.name: [] for number in numbers}
    with training(torchrun, seed, way=way) as launch:
        for turn in range(rounds):
            for number in numbers:
                time.sleep(1 + random.random())
                rank, pre_empted = turn % WORKERS, torchrun and number == signal.SIGTERM
                if pre_empted:
                    since = time.time()
                    launch.close()
                    launch.start(0)
                else:
                    since = launch.hit(rank, number)
                seconds[number.name].append(launch.next_step(since))
                if number == signal.SIGSTOP:
                    launch.hit(rank, signal.SIGCONT)
                elif not torchrun:
                    launch.start(rank)
                launch.next_step(since, whole=True)
        waits = {name: spread(values) for name, values in seconds.items()}
        print(json.dumps({"to_the_next_step_s": waits} | costs(launch.events())))


@app.command()
def relaunch(torchrun: bool = False, way: Way = Way.TUNED, rounds: int = 3, seed: int = 1) -> None:
    """On a capped link, from a relaunch at once to the end of its first step.

    The old workers are `silent`, or were lost in a `power_cut` with all the cluster's nodes.
    """
    seconds: dict[str, list[float]] = {"power_cut": [], "silent": []}
    with training(torchrun, seed, way=way, fleet=CAPPED) as launch:
        for case, waits in [*seconds.items()] * rounds:
            time.sleep(1 + random.random())
            with contextlib.ExitStack() as frozen:
                for each in launch.freeze():
                    frozen.callback(each.kill)
                if case == "power_cut":
                    cotune(launch.folder.parent, "down")
                    frozen.close()
                    cotune(launch.folder.parent, "up", "--detach")
                since = time.time()
                launch.start_all()
                waits.append(launch.next_step(since))
        figures = {case: spread(waits) for case, waits in seconds.items()}
        print(json.dumps(figures | {"violations": costs(launch.events())["violations"]}))


@app.command()
def rejoin(millions: int = 100, way: Way = Way.STREAMING, rounds: int = 3, seed: int = 1) -> None:
    """How long the others stand still while a replacement takes the state of a large model."""
    with training(False, seed, way=way, idle=millions) as launch:
        for _ in range(rounds):
            launch.next_step(since := launch.hit(WORKERS - 1, signal.SIGKILL))
            launch.start(WORKERS - 1)
            launch.next_step(since, whole=True)
            launch.await_steps(3)
        events, steps = launch.events(), launch.steps()
        step_s = median(event.measurement.step_s for event in steps)
        joins = [each.at for each in regroups(events) if each.causes == ("rejoined",)]
        lost = [next(e.at for e in steps if e.at > at) - at - step_s for at in joins]
        figures = {"step_s": round(step_s, 2), "with_a_slower_first_step_s": spread(lost)}
        print(json.dumps(figures | costs(events)))


@app.command()
def minutely(
    torchrun: bool = False,
    minutes: int = 3,
    back_after: int = 30,
    way: Way = Way.TUNED,
    seed: int = 1,
) -> None:
    """Time to the loss that a calm run has after so many minutes, with a kill in every minute.

    The two run side by side, so that other work on the machine weighs on both.
    """

    def curve(launch: Launch) -> tuple[np.ndarray, np.ndarray]:
        steps = [event for event in launch.steps() if event.measurement.signals.loss]
        window = min(200, len(steps))
        losses = [event.measurement.signals.loss for event in steps]
        times = np.array([event.at - steps[0].at for event in steps[window - 1 :]])
        return times, np.convolve(losses, np.ones(window) / window, "valid")

    draw, calm_s = random.Random(seed), minutes * MINUTE_S
    with training(torchrun, seed, way=way) as calm, training(torchrun, seed, way=way) as launch:

        def target() -> tuple[float, float]:
            times, losses = curve(calm)
            best = losses[times <= calm_s].argmin()
            return times[best], losses[best]

        began, rank, back_at = time.time(), 0, 0
        for second in range(1, 2 * minutes * MINUTE_S):
            time.sleep(max(began + second - time.time(), 0))
            if second % MINUTE_S == MINUTE_S // 2:
                launch.hit(rank := draw.randrange(WORKERS), signal.SIGKILL)
                back_at = 0 if torchrun else second + back_after
            elif second == back_at:
                launch.start(rank)
            if second > calm_s and second % 5 == 0 and curve(launch)[1].min() <= target()[1]:
                break
        times, losses = curve(launch)
        calm_s, loss = target()
        reached = times[losses <= loss]
        ratio = round(reached[0] / calm_s, 3) if reached.size else None
        held_up = sum(each.held_up_s for each in regroups(launch.events())) / (time.time() - began)
        figures = {"calm_s": round(calm_s), "ratio": ratio, "share_held_up": round(held_up, 3)}
        # These tell a job that stood still from one that needed more steps.
        ends = [[event.at for event in each.steps()] for each in (calm, launch)]
        figures["steps"] = [*map(len, ends)]
        figures["longest_standstill_s"] = round(np.diff([*ends[1], time.time()]).max(), 1)
        print(json.dumps(figures | costs(launch.events())))


@app.command()
def straggler(accumulation: int = 4, seconds: int = 25, seed: int = 1) -> None:
    """Samples a second, with no worker at half speed and with one.

    Each is also given over the sum of the workers' own, which count their micro-batches alone.
    """
    for slow in (NOBODY, WORKERS - 1):
        with training(False, seed, accumulation, slow, Way.SUMMED) as launch:
            time.sleep(12 + seconds)
            logs = [np.loadtxt(launch.folder / f"{rank}.samples") for rank in range(WORKERS)]
        own = sum(np.divide(*log[log[:, 2] > 0][1:, 2:].sum(axis=0)) for log in logs)
        at, samples = logs[0][logs[0][:, 0] > logs[0][-1, 0] - seconds][:, :2].T
        rate = samples[1:].sum() / np.ptp(at)
        figures = {"samples_a_second": round(rate, 1), "over_own": round(rate / own, 3)}
        print(json.dumps({"accumulation": accumulation, "slow": slow != NOBODY} | figures))


@app.command()
def replay(
    out: Path,
    workers: int = 32,
    jobs: int = 40,
    kills: bool = True,
    do: str = "kill",
    seed: int = 1,
) -> None:
    """Forty replayed jobs on a full spine. Compare `geomean_s` with that of `--no-kills`.

    With `--do pause`, the workers fall silent instead. Fewer jobs get a spine as much smaller.
    """
    text, draw = SCENARIO.read_text().partition("[[faults]]")[0], random.Random(seed)
    text = text.replace("../recordings", str(SCENARIO.parents[1] / "recordings"))
    text = re.sub(r"load = \[\[.*", f"load = {REPLAY_LOAD}", text)
    text = re.sub(r"workers = \d+", f"workers = {workers}", text)
    text = text.replace("count = 20", f"count = {jobs // 2}")
    text = text.replace('"100 Gb/s"', f'"{2.5 * jobs} Gb/s"')
    for number in range(jobs // 2 * kills):
        for name in (f"lm-{number}", f"wide-{number}"):
            # The first lead, the other pod's gateway, and a worker that is neither.
            ranks = draw.sample([0, workers // 2, workers - 1], 3)
            first = 3 * number + draw.randrange(10, 10 + MINUTE_S)
            for minute in range(12):
                text += f'[[faults]]\nat = "{first + minute * MINUTE_S} s"\ndo = "{do}"\n'
                text += f'target = "worker:{name}:{ranks[minute % 3]}"\nduration = "20 s"\n'
    out.mkdir(parents=True)
    (out / "scenario.toml").write_text(text)
    command = ["cotune", "run", out / "scenario.toml", "--seed", seed, "--out", out / "run"]
    command += ["--scale", REPLAY_SCALE]
    subprocess.run([sys.executable, "-m", *map(str, command)], stdout=sys.stderr, check=False)
    events = read_history(out / "run")
    outcome, waits = results(events), []
    for fault in (e for e in events if isinstance(e, Fault) and not e.healed):
        job = fault.target.split(":")[1]
        after = (r for r in outcome.regroups if r.job == job and r.at < fault.at + 2)
        if (regroup := max(after, key=lambda r: r.at, default=None)) and regroup.absent:
            wait = regroup.at + regroup.held_up_s - fault.at
            waits += [wait] if wait > 0 else []
    times = {job.name: job.time_to_loss_s for job in outcome.jobs}
    steps = [event.measurement for event in events if isinstance(event, StepMeasured)]
    summary = {
        "geomean_s": geometric_mean(times.values()) if all(times.values()) else None,
        "mean_step_s": round(fmean(step.step_s for step in steps), 2),
        "share_streamed": round(fmean(step.setting.streams for step in steps), 2),
        "to_the_next_steps_start_s": spread(waits) if waits else None,
        "notes": outcome.notes[:5],
        "times": times,
    }
    print(json.dumps(summary | costs(events)))


if __name__ == "__main__":
    app()

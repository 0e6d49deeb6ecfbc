"""How closely the simulator matches live runs of the same scenario.

    cotune run SCENARIO --policy P --out DIR
    python benchmarks/agreement.py SCENARIO DIR [DIR ...]

Each live history is set beside a simulation under the same policy and seed. Besides the result,
it compares the parts of a mean step, which show where any gap comes from.

A job that really trained must have had a fixed setting. It is simulated for as many steps as it
took, on the scenario's `[hardware]`, with its model's shapes and a micro-batch's time here with
no exchange. Only its steps compare, as its start-up and evaluations are not simulated.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import itertools
import json
import multiprocessing
import time
from collections.abc import Sequence
from functools import cache
from math import prod
from pathlib import Path
from statistics import fmean, median, stdev
from threading import Barrier

from msgspec.structs import replace

from cotune.core.gradients import Shapes
from cotune.core.measurements import Parts
from cotune.history.events import Event, StepMeasured
from cotune.history.files import read_history
from cotune.history.results import results
from cotune.history.results.timeline import Timeline
from cotune.lab.costs import StandIn
from cotune.lab.scenario.loading import GRADIENTS_IN_A_CHECKPOINT, load
from cotune.lab.scenario.model import ModelJob, ReplayJob, Scenario, ScenarioJob
from cotune.lab.scenario.recording import Recording, Row, Run
from cotune.lab.simulator.simulation import simulate


def figures(events: Sequence[Event]) -> dict[str, float | None]:
    outcome = results(events)
    steps = [event.measurement for event in events if isinstance(event, StepMeasured)]
    crossing = [max((each.busy_s for each in step.transfers), default=0.0) for step in steps]
    return {
        "geomean_s": outcome.geomean_s,
        "worker_hours": outcome.worker_hours,
        "slowest_job_s": outcome.worst_job and outcome.worst_job.time_to_loss_s,
        "steps": len(steps),
        "step_s": fmean(step.step_s for step in steps),
        "median_step_s": median(step.step_s for step in steps),
        **{
            part: fmean(getattr(step.parts, part) for step in steps)
            for part in Parts.__struct_fields__
        },
        "crossing_s": fmean(crossing),
        "tenants_kept": outcome.tenants_kept,
        "free_capacity_used": outcome.free_capacity_used,
    }


@cache
def unconnected(model: str, workers: int) -> tuple[Shapes, float, float, float]:
    """All the workers at once, as they share this machine. The last figure is their jitter."""
    fork = multiprocessing.get_context("fork")
    with fork.Manager() as manager, fork.Pool(workers) as pool:
        tasks = [(model, workers, manager.Barrier(workers))] * workers
        shapes, times = zip(*pool.starmap(alone, tasks, chunksize=1), strict=True)
    whole_s, backward_s = zip(*itertools.chain(*times), strict=True)
    return shapes[0], fmean(whole_s), fmean(backward_s), stdev(whole_s) / fmean(whole_s)


def alone(model: str, workers: int, barrier: Barrier) -> tuple[Shapes, list[tuple[float, float]]]:
    """A workload's shapes, and the time of a micro-batch and of its backward pass."""
    import torch

    from cotune.lab.workloads.catalogue import find

    torch.set_num_threads(1)
    workload, times = find(model), []
    network, size = workload.seeded_model(0), max(1, workload.batch_size // workers)
    for start in range(0, 30 * size, size):
        network.zero_grad()
        barrier.wait()
        began = time.perf_counter()
        loss, _ = workload.loss(network, workload.batch(range(start, start + size)))
        turned = time.perf_counter()
        loss.backward()
        times.append((time.perf_counter() - began, time.perf_counter() - turned))
    shapes = tuple(tuple(each.shape) for each in network.parameters() if each.requires_grad)
    return shapes, times[5:]


def twin(job: ModelJob, scenario: Scenario, history: Sequence[Event]) -> ReplayJob:
    steps = [step.measurement for step in Timeline.of(history).jobs[job.name].steps]
    shapes, compute_s, backward_s, jitter = unconnected(job.model, job.workers)
    size, updates = 4 * sum(map(prod, shapes)), len(steps)
    run = Run.of(steps[-1].setting, [Row(1, job.target_loss + 1), Row(updates, job.target_loss)])
    return ReplayJob(
        **{key: getattr(job, key) for key in ScenarioJob.__struct_fields__},
        recording=Recording(job.model, (run,)),
        stand_in=StandIn(size, scenario.hardware, shapes, overlap_s=backward_s),
        compute=compute_s,
        compute_jitter=jitter,
        loss_noise=0.0,
        checkpoint_bytes=GRADIENTS_IN_A_CHECKPOINT * size,
    )


def compare(scenario: Path, folder: Path) -> dict[str, object]:
    history = read_history(folder)
    started = Timeline.of(history).started
    fleet = started.fleet
    loaded = load(scenario, fleet.seed).scaled(started.scale)
    jobs = (twin(job, loaded, history) if isinstance(job, ModelJob) else job for job in loaded.jobs)
    live = figures(history)
    simulated = figures(simulate(replace(loaded, jobs=tuple(jobs)), fleet.policy))
    ratios = {
        name: round(ours / theirs, 3)
        for name in live
        if (ours := simulated[name]) and (theirs := live[name])
    }
    return {"policy": fleet.policy, "live": live, "simulated": simulated, "ratio": ratios}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("scenario", type=Path)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    runs = {str(folder): compare(options.scenario, folder) for folder in options.folders}
    if options.json:
        print(json.dumps(runs))
        return
    for folder, run in runs.items():
        print(f"{folder}, under {run['policy']}\n{'':20}{'live':>10}{'simulated':>10}{'ratio':>8}")
        for name, ratio in run["ratio"].items():
            print(f"{name:20}{run['live'][name]:10.3f}{run['simulated'][name]:10.3f}{ratio:8.3f}")


if __name__ == "__main__":
    main()

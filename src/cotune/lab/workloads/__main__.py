"""Trains a workload as one rank of a job: `python -m cotune.lab.workloads NAME`.

Rank 0 judges the held-out loss, stops the job at the target, and prints one JSON object.
"""

import json
import os
import sys
from collections import Counter
from dataclasses import replace
from typing import Annotated, Any

# As torchrun does, and before PyTorch loads: on models this small, more threads only spin.
os.environ.setdefault("OMP_NUM_THREADS", "1")

import typer

from cotune.core.errors import CotuneError
from cotune.core.jobs import DEFAULT_MAX_ACCUMULATION
from cotune.lab.workloads.catalogue import find
from cotune.lab.workloads.judge import Judge
from cotune.lab.workloads.script import Script
from cotune.lab.workloads.workload import Workload


def train(workload: Workload, seed: int, max_batches: int, **options: Any) -> dict[str, Any] | None:
    """`options` go to the `Job`. Returns what happened, on rank 0."""
    if workload.budget and workload.schedule(1.0) < workload.schedule(0.5):
        options.setdefault("max_samples", workload.budget * workload.batch_size)
    elif not options.get("pin") and not options.get("max_accumulation"):
        # As a scenario's job does, whose recording is of this rate that never falls.
        options["max_accumulation"] = DEFAULT_MAX_ACCUMULATION
    script = Script(workload, seed, **options)
    job, model = script.job, script.model
    judge, settings, outcome = Judge(workload), Counter[str](), None
    for step in job.steps():
        judge.begin_step()
        script.feed(step)
        result = step.commit()
        if job.rank == 0 and result.applied and outcome is None:
            settings[str(result.setting)] += 1
            judge.end_step(model, result.setting.accumulation)
            if judge.fresh_loss is not None:
                job.report(judge.fresh_loss)
            if judge.reached or judge.batches >= workload.most_batches(max_batches):
                outcome = judge.outcome() | {"settings": settings}
                job.stop(reached_target=judge.reached)
    return outcome


def main(
    name: Annotated[str, typer.Argument(help="A reference workload, or module:attribute.")],
    seed: int = 0,
    target_loss: float | None = None,
    steady: Annotated[bool, typer.Option(help="At a constant rate, as it is recorded.")] = False,
    max_batches: Annotated[int, typer.Option(help="Give up after this many batches.")] = 20_000,
    pin: Annotated[tuple[float, int] | None, typer.Option(metavar="BITS ACCUMULATION")] = None,
    tolerance: float | None = None,
    min_bits: float | None = None,
    max_accumulation: int | None = None,
    mirror: bool = False,
    weight: float = 1.0,
    family: str | None = None,
    mode: str = "full",
    checkpoint_every: Annotated[float, typer.Option(help="Seconds.")] = 600.0,
) -> None:
    try:
        workload = find(name).steady() if steady else find(name)
        if target_loss is not None:
            workload = replace(workload, target_loss=target_loss)
        outcome = train(
            workload,
            seed,
            max_batches,
            pin=pin,
            tolerance=tolerance,
            min_bits=min_bits,
            max_accumulation=max_accumulation,
            mirror=mirror or None,
            weight=weight,
            family=family,
            mode=mode,
            checkpoint_every=checkpoint_every,
        )
    except CotuneError as error:
        sys.exit(f"cotune: {error}")
    if outcome is not None:
        print(json.dumps(outcome), flush=True)


if __name__ == "__main__":
    typer.run(main)

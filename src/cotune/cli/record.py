"""`cotune record`: a recording from real training, for scenarios to replay."""

import math
import os
import sys
from collections.abc import Sequence
from enum import StrEnum
from importlib.util import find_spec
from itertools import product
from pathlib import Path
from statistics import median
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import asdict

from cotune.cli.output import JsonFlag, console, print_json, progress_console
from cotune.core.configuration import FULL_BITS, LANDINGS, Landing, Setting
from cotune.core.errors import CotuneError, InputError

if TYPE_CHECKING:
    from cotune.lab.scenario.recording import Run

app = typer.Typer()

ACCUMULATIONS = (1, 2, 4, 8, 16)


class LandingOption(StrEnum):
    ON_TIME, SPLIT, LATE = LANDINGS


@app.command()
def record(
    workload: Annotated[
        str, typer.Argument(help="A model of the corpus, or your own module:attribute.")
    ],
    out: Annotated[Path, typer.Option(help="The CSV file to write.")],
    bits: Annotated[
        list[float] | None, typer.Option(help="Repeat it. Default: all that a job offers.")
    ] = None,
    accumulation: Annotated[
        list[int] | None, typer.Option(min=1, help="Repeat it. Default: 1, 2, 4, 8 and 16.")
    ] = None,
    landing: Annotated[
        list[LandingOption] | None,
        typer.Option(help="Also record streaming at these bits, landing so; repeat it."),
    ] = None,
    local_steps: Annotated[
        list[int] | None,
        typer.Option(min=2, help="Also stream the bits over so many steps, late; repeat it."),
    ] = None,
    max_batches: Annotated[
        int, typer.Option(min=1, help="End a run that has not reached its target by then.")
    ] = 6000,
    seed: Annotated[int, typer.Option(min=0)] = 0,
    processes: Annotated[int, typer.Option(min=1, help="Runs to train at once.")] = 1,
    resume: Annotated[
        bool, typer.Option("--resume", help="Keep the runs that OUT has, and add the others.")
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Train a model at each setting, at a constant rate, and record how its loss falls."""
    if find_spec("torch") is None:
        raise CotuneError("recording needs PyTorch: pip install 'cotune[torch]'")
    from cotune.lab.workloads import catalogue, recorder

    # As with `python -m`, the user's module may lie in the current folder.
    sys.path.append(os.getcwd())
    target = catalogue.find(workload).target_loss
    settings = _grid(bits or [], accumulation or ACCUMULATIONS, landing or (), local_steps or ())
    runs = _runs_so_far(out, resume)
    missing = [setting for setting in settings if setting not in runs]
    kept, added, noises = out.read_bytes() if runs else b"", [], []
    for trace in recorder.record(workload, missing, seed, max_batches, processes):
        run = runs[trace.setting] = trace.run()
        noises.append(trace.loss_noise())
        added.append(run)
        _save(out, kept, added)
        steps = _steps_to(target, run)
        progress_console.print(f"{run.setting}: {f'{steps} steps' if steps else 'target missed'}")
    noises = list(filter(math.isfinite, noises))
    keys = {"target_loss": target} | ({"loss_noise": median(noises)} if noises else {})
    if as_json:
        rows = [asdict(each) | {"steps": _steps_to(target, runs[each])} for each in sorted(runs)]
        print_json({"recording": str(out), **keys, "runs": rows})
    else:
        advice = " and ".join(f"{key} = {value:.4g}" for key, value in keys.items())
        console.print(f"{out} holds {len(runs)} runs; replay it with {advice}")


def _grid(
    bits: Sequence[float],
    accumulations: Sequence[int],
    landings: Sequence[LandingOption],
    local_steps: Sequence[int],
) -> list[Setting]:
    from cotune.codecs.ladder import RUNGS
    from cotune.tuning.limits import STREAMED_BITS

    for each in bits:
        if landings and not 0 < each <= FULL_BITS:
            raise InputError(f"--bits must be above 0 and at most 32, not {each:g}")
        if not landings and each not in RUNGS:
            rungs = ", ".join(f"{rung:g}" for rung in RUNGS)
            raise InputError(f"--bits {each:g} is not a rung, so needs --landing; they are {rungs}")
    summed = [rung for rung in RUNGS if rung in bits or not bits]
    ways = [each for each in LANDINGS if each in landings]
    knobs: list[tuple[float, int, int | Landing]] = [
        *product(summed, accumulations, [1]),
        *product(bits or STREAMED_BITS, accumulations, ways),
        *product(summed, [min(accumulations)], local_steps),
    ]
    # The longest runs go first, so that the processes end together.
    grid = {Setting.of(*each) for each in knobs}
    return sorted(grid, key=lambda setting: (-setting.accumulation, setting))


def _runs_so_far(out: Path, resume: bool) -> "dict[Setting, Run]":
    from cotune.lab.scenario.recording_csv import read_recording

    if not (out.parent.is_dir() and os.access(out.parent, os.W_OK)):
        raise InputError(f"cannot write {out}: {out.parent} is not a writable folder")
    if not out.exists():
        return {}
    if not resume:
        raise InputError(f"{out} exists; pass --resume to add to it, or name another file")
    return {run.setting: run for run in read_recording(out).runs}


def _save(out: Path, kept: bytes, added: "list[Run]") -> None:
    """Whole or not at all, since hours of training may be in the file. What it held stays as it
    was, and new runs follow under a header of their own."""
    from cotune.lab.scenario.recording_csv import as_table

    table = as_table(sorted(added, key=lambda run: run.setting)).encode()
    out = out.resolve()
    partial = out.with_name(f".{out.name}.partial")
    with partial.open("wb") as file:
        file.write(kept + b"\n" * (kept[-1:] not in (b"", b"\n")) + table)
        file.flush()
        os.fsync(file.fileno())
    partial.replace(out)


def _steps_to(target: float, run: "Run") -> int | None:
    rows = zip(run.steps, run.losses, strict=True)
    return next((int(step) for step, loss in rows if loss <= target), None)

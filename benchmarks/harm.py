"""Scores the workers' measurement of a slowdown against whole, annealed runs.

    python benchmarks/harm.py train resnet student lstm-lm:8 --processes 8 > runs/harm.jsonl
    python benchmarks/harm.py score runs/harm.jsonl

It is real training, with two pods emulated. `lstm-lm:8` trains at accumulation 8. A run takes exact
steps for a tenth of its budget, and then switches to its rung. Its true slowdown is the logarithm
of its budget over the one in which exact steps would end at the same held-out loss.
"""

import json
import math
import multiprocessing
from dataclasses import dataclass, replace
from pathlib import Path
from statistics import fmean

import numpy as np
import torch
import typer
from scipy.optimize import least_squares

from cotune.collective.core.shadow import COSTS, PATH_STEPS
from cotune.core.configuration import FULL_BITS, Setting
from cotune.lab.workloads.catalogue import SET_ASIDE, find
from cotune.lab.workloads.emulation import EmulatedJob

RUNGS = [4.0, 2.0, 1.0, 0.5, 0.125, 0.03125]
OPENING, FEWEST_STEPS, USUAL_BUDGET = 0.1, 200, 600
# A loss at a constant rate is noisy, so a run's last is the mean over these shares of its budget.
ENDING = 0.96, 0.98, 1.0
# Past this, a run has simply failed.
LARGEST_SLOWDOWN = 1.5
HARMLESS = math.log(1.05)

app = typer.Typer()


def run(case: tuple[str, float, float, int]) -> str:
    name, bits, share, seed = case
    model, _, times = name.partition(":")
    workload, accumulation = find(model), int(times or 1)
    steps = workload.budget or USUAL_BUDGET
    if accumulation > 1:
        steps = max(FEWEST_STEPS, 2 * steps // accumulation)
    steps = round(share * steps)
    workload = replace(workload, budget=steps * accumulation)
    job = EmulatedJob(workload, Setting(FULL_BITS, accumulation), seed)
    causes, losses = [], []
    for step in range(1, steps + 1):
        if step > OPENING * steps:
            job.setting = Setting(bits, accumulation)
        job.step()
        if job.setting.bits < FULL_BITS:
            read = job.pods[0].learner.meter.causes
            causes.append(None if read is None else read.round(3).tolist())
        if step in (round(steps * part) for part in ENDING):
            losses.append(workload.held_out_loss(job.model))
    loss = fmean(losses) if workload.schedule(1.0) else losses[-1]
    return json.dumps(
        {"name": name, "bits": bits, "share": share, "seed": seed, "loss": loss, "causes": causes}
    )


def cases(names: list[str], rungs: list[float], seed: int) -> list[tuple[str, float, float, int]]:
    runs = [*((bits, 1.0) for bits in rungs), (FULL_BITS, 1.0), (FULL_BITS, 0.5)]
    return [(name, bits, share, seed) for name in names for bits, share in runs]


@app.command()
def train(
    names: list[str],
    bits: list[float] = RUNGS,
    seed: int = 0,
    processes: int = 1,
    final: bool = False,
) -> None:
    """Prints a line for each run. `--final` allows the models that are set aside."""
    if not final and (closed := SET_ASIDE.intersection(name.partition(":")[0] for name in names)):
        raise typer.BadParameter(f"{min(closed)} is set aside for final figures")
    with multiprocessing.get_context("spawn").Pool(processes, torch.set_num_threads, (1,)) as pool:
        for line in pool.imap_unordered(run, cases(names, bits, seed)):
            print(line, flush=True)


@dataclass
class Trial:
    name: str
    bits: float
    # The logarithms of its final loss over the exact run's, and of the batches that this is worth.
    excess: float
    slowdown: float
    # Steps since the switch by causes; NaN where there was no reading.
    causes: np.ndarray

    @property
    def model(self) -> str:
        return self.name.partition(":")[0]

    def lasting(self, by_step: np.ndarray) -> np.ndarray:
        """The mean over the run. A step counts for as much as its learning rate lets it move."""
        spent = np.linspace(OPENING, 1, len(by_step))
        rates = np.array([find(self.model).schedule(share) for share in spent])
        return np.ma.average(np.ma.masked_invalid(by_step), axis=0, weights=rates)


def read_trials(files: list[Path]) -> list[Trial]:
    lines = [json.loads(line) for file in files for line in file.read_text().splitlines()]
    runs = {(each["name"], each["bits"], each["share"], each["seed"]): each for each in lines}
    trials = []
    for (name, bits, _, seed), each in sorted(runs.items()):
        whole, half = (runs.get((name, FULL_BITS, share, seed)) for share in (1.0, 0.5))
        if bits < FULL_BITS and whole and half:
            excess = np.nan_to_num(math.log(each["loss"] / whole["loss"]), nan=math.inf)
            fall = math.log2(half["loss"] / whole["loss"])
            causes = np.array([row or [math.nan] * len(COSTS) for row in each["causes"]])
            slowdown = min(excess / fall / (1 - OPENING), LARGEST_SLOWDOWN)
            trials.append(Trial(name, bits, excess, slowdown, causes))
    return trials


def fit(trials: list[Trial]) -> np.ndarray:
    """Errors are weighed so that the few runs that fail do not set the costs of all others."""
    causes = np.array([trial.lasting(trial.causes) for trial in trials])
    truth = np.array([trial.slowdown for trial in trials])
    return least_squares(lambda costs: causes @ costs - truth, COSTS, loss="soft_l1", f_scale=0.1).x


def usual(trial: Trial, trials: list[Trial]) -> float:
    """What the other models say of its rung, with no measurement."""
    return fmean(t.slowdown for t in trials if t.bits == trial.bits and t.model != trial.model)


def scatter(readings: np.ndarray) -> float:
    """From readings far enough apart to be independent, and near enough to share a trend."""
    return float(np.nanstd(np.diff(readings[::PATH_STEPS])) / math.sqrt(2))


def first_alarm(readings: np.ndarray, level: float) -> float:
    """The step at which the mean reading since the switch first passes `level`."""
    seen = np.cumsum(~np.isnan(readings))
    passed = np.flatnonzero(np.nancumsum(readings) > level * seen)
    return passed[0] + 1 if len(passed) else math.inf


def summarise(trials: list[Trial], readings: list[np.ndarray]) -> dict:
    truth = np.array([trial.slowdown for trial in trials])
    excess = np.array([trial.excess for trial in trials])
    lasting = np.minimum(list(map(Trial.lasting, trials, readings)), LARGEST_SLOWDOWN)
    early = np.minimum([np.nanmean(each[:50]) for each in readings], LARGEST_SLOWDOWN)

    def rms(errors: np.ndarray) -> float:
        return round(float(np.sqrt(np.mean(np.square(errors)))), 3) if len(errors) else math.nan

    summary: dict = {"runs": len(trials), "error": rms(lasting - truth)}
    summary["error_of_first_50_steps"] = rms(early - truth)
    summary["error_of_a_table_by_rung"] = rms(np.array([usual(t, trials) for t in trials]) - truth)
    for low, high in (-math.inf, 0.05), (0.05, 0.2), (0.2, math.inf):
        within = np.flatnonzero((lasting > low) & (lasting <= high))
        summary[f"read {low} to {high}"] = {
            "runs": len(within),
            "error": rms((lasting - truth)[within]),
            "noise_of_a_reading": rms(np.array([scatter(readings[run]) for run in within])),
            "final_loss_over_2_percent": int((excess[within] > math.log(1.02)).sum()),
            "worst_final_loss": round(math.exp(min(excess[within].max(initial=-1), 9)), 3),
        }
    for ratio in 1.2, 1.5:
        alarms = np.array([first_alarm(each, math.log(ratio) / 2) for each in readings])
        slow, harmless = alarms[truth >= math.log(ratio)], alarms[truth <= HARMLESS]
        summary[f"slowdown of {ratio}"] = {
            "found_in_50_steps": f"{(slow <= 50).sum()} of {len(slow)}",
            "found_at_all": int((slow < math.inf).sum()),
            "median_steps": float(np.median(slow)),
            "false_alarms": f"{(harmless < math.inf).sum()} of {len(harmless)}",
        }
    return summary


@app.command()
def score(files: list[Path], leave_out: bool = True, each: bool = False) -> None:
    """Judges each model by costs fitted to the others, or with `--no-leave-out` by `COSTS`."""
    trials = read_trials(files)
    costs = {
        model: fit([trial for trial in trials if trial.model != model]) if leave_out else COSTS
        for model in {trial.model for trial in trials}
    }
    readings = [trial.causes @ costs[trial.model] for trial in trials]
    for trial, read in zip(trials, readings, strict=True) if each else ():
        print(
            f"{trial.name:14} {trial.bits:7g} bits  final loss {np.exp(trial.excess):6.3f}"
            f"  slowdown {trial.slowdown:5.2f}  read {trial.lasting(read):5.2f}"
            f"  in 50 steps {np.nanmean(read[:50]):5.2f}"
        )
    fitted = {"costs_fitted_to_all": fit(trials).round(2).tolist()}
    print(json.dumps(summarise(trials, readings) | fitted, indent=1))


if __name__ == "__main__":
    app()

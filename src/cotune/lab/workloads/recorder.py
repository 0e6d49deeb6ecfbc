"""Makes a recording: trains a workload once at each setting, and notes how its loss falls."""

import math
import multiprocessing
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial
from statistics import fmean

import torch

from cotune.core.configuration import Setting
from cotune.lab.scenario.recording import Run
from cotune.lab.workloads.catalogue import find
from cotune.lab.workloads.emulation import EmulatedJob

# Rows grow apart with the run, so that evaluating stays a small part of the work.
ROW_GROWTH = 1.08
# A row's loss is the mean over this many rows on each side of it, and its own.
SMOOTHING_ROWS = 1
# A run goes on a little past the target, so that a replay can enter it at any loss above that.
PAST_TARGET = 0.99


def record(
    workload_name: str, settings: Sequence[Setting], seed: int, max_batches: int, processes: int
) -> Iterator[Run]:
    """Each setting's run, as it ends. Workloads go by name, as they need not be picklable."""
    train = partial(record_run, workload_name, seed=seed, max_batches=max_batches)
    if processes == 1:
        yield from map(train, settings)
        return
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(processes, context, torch.set_num_threads, (1,)) as pool:
        runs = [pool.submit(train, setting) for setting in settings]
        try:
            yield from (run.result() for run in as_completed(runs))
        finally:
            pool.shutdown(wait=False, cancel_futures=True)


def record_run(workload_name: str, setting: Setting, seed: int, max_batches: int) -> Run:
    workload = find(workload_name)
    job = EmulatedJob(workload, setting, seed)
    steps, losses = [0], [workload.held_out_loss(job.model)]
    noise_scales, codec_errors, diverges_at = [math.nan], [math.nan], math.inf
    while job.steps * setting.accumulation < workload.most_batches(max_batches):
        for _ in range(math.ceil(max(1, job.steps * (ROW_GROWTH - 1)))):
            job.step()
        loss = workload.held_out_loss(job.model)
        if not math.isfinite(loss):
            diverges_at = job.steps
            break
        steps.append(job.steps)
        losses.append(loss)
        noise_scales.append(_or_absent(job.signals.noise_scale))
        codec_errors.append(job.codec_errors.get(setting.bits, math.nan))
        if fmean(losses[-2 * SMOOTHING_ROWS - 1 :]) < workload.target_loss * PAST_TARGET:
            break
    return Run(
        setting,
        tuple(steps),
        _smoothed(losses),
        tuple(noise_scales),
        tuple(codec_errors),
        diverges_at,
    )


def _or_absent(signal: float | None) -> float:
    return math.nan if signal is None else signal


def _smoothed(losses: list[float]) -> tuple[float, ...]:
    """The window narrows at both ends to stay centred."""
    reaches = (min(SMOOTHING_ROWS, row, len(losses) - 1 - row) for row in range(len(losses)))
    return tuple(fmean(losses[row - reach : row + reach + 1]) for row, reach in enumerate(reaches))

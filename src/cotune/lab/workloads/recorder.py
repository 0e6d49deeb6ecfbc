"""Makes a recording: trains a workload once at each setting, and notes how its loss falls."""

import multiprocessing
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial

import torch

from cotune.core.configuration import Setting
from cotune.lab.workloads.catalogue import find
from cotune.lab.workloads.trace import Trace, train


def record(
    workload_name: str, settings: Sequence[Setting], seed: int, max_batches: int, processes: int
) -> Iterator[Trace]:
    """Each setting's run, as it ends. Workloads go by name, as they need not be picklable."""
    one = partial(record_run, workload_name, seed=seed, max_batches=max_batches)
    if processes == 1:
        yield from map(one, settings)
        return
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(processes, context, torch.set_num_threads, (1,)) as pool:
        runs = [pool.submit(one, setting) for setting in settings]
        try:
            yield from (run.result() for run in as_completed(runs))
        finally:
            pool.shutdown(wait=False, cancel_futures=True)


def record_run(workload_name: str, setting: Setting, seed: int, max_batches: int) -> Trace:
    return train(find(workload_name).steady(), setting, seed, max_batches)

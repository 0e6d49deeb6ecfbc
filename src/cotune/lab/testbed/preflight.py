"""What must be checked or fetched before a live run enters its sandbox, which has no network."""

import asyncio
import importlib.util
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from cotune.cluster.programs import best_etcd_series, ensure_programs
from cotune.cluster.schema import CONTROLLER_COUNTS
from cotune.core.errors import CotuneError, InputError
from cotune.lab.scenario.model import ModelJob, Scenario
from cotune.lab.testbed import sandbox
from cotune.lab.testbed.jobs import workload_command
from cotune.lab.testbed.network import MOST_PODS


def prepare(scenario: Scenario) -> None:
    """Refuse what cannot run live, fetch etcd, and go on inside a sandbox."""
    if scenario.controllers not in CONTROLLER_COUNTS:
        raise InputError(f"controllers: a live run needs 3 or 5, not {scenario.controllers}")
    if scenario.network.pods > MOST_PODS:
        raise InputError(f"network.pods: a live run can have {MOST_PODS} at most")
    sandbox.require_tools()
    _check_workloads(scenario)
    try:
        asyncio.run(ensure_programs(best_etcd_series()))
    except CotuneError as error:
        raise sandbox.CannotRunLive(str(error)) from None
    sandbox.enter()


def _check_workloads(scenario: Scenario) -> None:
    """Trains each for one batch, alone, in another process so that this one needs no torch."""
    jobs = {
        tuple(workload_command(job, scenario.seed)): job.name
        for job in scenario.jobs
        if isinstance(job, ModelJob)
    }
    if jobs and importlib.util.find_spec("torch") is None:
        name = next(iter(jobs.values()))
        raise InputError(f"job {name} trains a real model, which needs cotune's extra `torch`")
    # Each takes seconds to load its data.
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for name, tried in zip(jobs.values(), pool.map(_one_batch, jobs), strict=True):
            if tried.returncode != 0:
                raise InputError(f"job {name}: {tried.stderr.strip().splitlines()[-1]}")


def _one_batch(command: tuple[str, ...]) -> subprocess.CompletedProcess[str]:
    arguments = [sys.executable, "-m", *command, "--max-batches", "1"]
    return subprocess.run(arguments, capture_output=True, text=True)

"""Runs one scenario under several policies, side by side."""

import multiprocessing
import os
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from cotune.history.files import HistoryWriter
from cotune.history.results import Results, results
from cotune.scenario.model import Scenario
from cotune.simulator.hindsight import BEST_FIXED, resolve
from cotune.simulator.simulation import simulate

POLICIES = (
    "joint",
    BEST_FIXED,
    "precision-only",
    "accumulation-only",
    "selfish",
    "bandit",
    "independent",
    "untuned",
    "oracle",
)


def run_policy(scenario: Scenario, policy: str, out: Path | None = None) -> Results:
    """Simulate, and write the history to `out` if it is given."""
    events = simulate(scenario, resolve(scenario, policy))
    if out is not None:
        history = HistoryWriter(out, "simulator")
        history.write_all(events)
        history.close()
    return results(events)


def compare(scenario: Scenario, policies: Sequence[str], out: Path | None) -> dict[str, Results]:
    processes = min(len(policies), len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        runs = {
            policy: pool.submit(run_policy, scenario, policy, out and out / policy)
            for policy in policies
        }
        return {policy: run.result() for policy, run in runs.items()}

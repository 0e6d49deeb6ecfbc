"""Runs one scenario under several policies, side by side."""

import gc
import multiprocessing
import os
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from cotune.core.errors import InputError
from cotune.history.files import HistoryWriter
from cotune.history.results import Results, results
from cotune.lab.scenario.model import Scenario
from cotune.lab.simulator.hindsight import BEST_FIXED, resolve
from cotune.lab.simulator.simulation import simulate
from cotune.tuning.policies import make_policy

HISTORY_NAME = "simulator"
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


def check_names(scenario: Scenario, policies: Sequence[str]) -> None:
    """Raise `InputError` for an unknown policy, before any other has been run."""
    for policy in set(policies) - set(POLICIES):
        make_policy(policy, scenario.fleet(policy))


def run_policy(scenario: Scenario, policy: str, out: Path | None = None) -> Results:
    """Simulate. The history goes to `out` if that is given, in place of any earlier simulation."""
    check_names(scenario, [policy])
    history = _open_history(out) if out else None
    # A history is a great many objects with no cycles, which the collector would keep walking.
    gc.disable()
    try:
        events = simulate(scenario, resolve(scenario, policy))
        if history:
            history.write_all(events)
            history.close()
        return results(events)
    finally:
        gc.enable()


def _open_history(folder: Path) -> HistoryWriter:
    own = folder / f"{HISTORY_NAME}.jsonl"
    if set(folder.glob("*.jsonl")) - {own}:
        raise InputError(f"{folder} already holds the history of a live run; choose another folder")
    try:
        own.unlink(missing_ok=True)
        return HistoryWriter(folder, HISTORY_NAME)
    except OSError as error:
        raise InputError(f"cannot write to {folder}: {error.strerror}") from None


def compare(scenario: Scenario, policies: Sequence[str], out: Path | None) -> dict[str, Results]:
    processes = min(len(policies), os.cpu_count() or 1)
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        runs = {
            policy: pool.submit(run_policy, scenario, policy, out and out / policy)
            for policy in policies
        }
        return {policy: run.result() for policy, run in runs.items()}

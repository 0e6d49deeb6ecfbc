"""Runs one scenario under several policies, side by side."""

import gc
import multiprocessing
import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from cotune.core.errors import InputError
from cotune.history.files import HistoryWriter
from cotune.history.results import Results, results
from cotune.lab.scenario.model import Scenario
from cotune.lab.simulator.hindsight import (
    BEST_FIXED,
    BEST_PER_JOB,
    BEST_SINGLE_KNOB,
    ONE_POD,
    Entrant,
    entrants,
)
from cotune.lab.simulator.simulation import simulate
from cotune.tuning.policies import FORETOLD, make_policy

HISTORY_NAME = "simulator"
POLICIES = (
    "joint",
    BEST_FIXED,
    BEST_PER_JOB,
    BEST_SINGLE_KNOB,
    "precision-only",
    "accumulation-only",
    "mirror-knob",
    ONE_POD,
    "selfish",
    "bandit",
    "independent",
    "untuned",
    *FORETOLD,
)


def check_names(scenario: Scenario, policies: Sequence[str]) -> None:
    """Raise `InputError` for an unknown policy, before any other has been run."""
    for policy in set(policies) - set(POLICIES):
        make_policy(policy, scenario.fleet(policy))


def run_policy(scenario: Scenario, policy: str, out: Path | None = None) -> Results:
    """Simulate. The history goes to `out` if that is given, in place of any earlier simulation."""
    check_names(scenario, [policy])
    return _best(scenario, {policy: out}, map)[policy]


def compare(scenario: Scenario, policies: Sequence[str], out: Path | None) -> dict[str, Results]:
    cores = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(cores, multiprocessing.get_context("spawn")) as pool:
        return _best(scenario, {policy: out and out / policy for policy in policies}, pool.map)


def resolve(scenario: Scenario, policy: str) -> tuple[Scenario, str]:
    """What to run live for `policy`. Simulation chooses for the rivals that have hindsight."""
    winner, *others = finalists = entrants(scenario, [policy])[policy]
    if others:
        winner = min(finalists, key=lambda each: rank(run_entrant(scenario, each)))
    name = f"{scenario.name}, as {winner.label}" if winner.menus else scenario.name
    return replace(winner.narrow(scenario), name=name), winner.policy


def _best(
    scenario: Scenario, outs: Mapping[str, Path | None], each: Callable[..., Iterable[Results]]
) -> dict[str, Results]:
    """A finalist of several policies runs once; a winner runs again if its history is wanted."""
    finalists, run = entrants(scenario, list(outs)), partial(run_entrant, scenario)
    folders = {entrant: None for own in finalists.values() for entrant in own} | {
        own[0]: outs[policy]
        for policy, own in finalists.items()
        if own[0].label == policy
        if len(own) == 1
    }
    runs = dict(zip(folders, each(run, folders, folders.values()), strict=True))
    winners = {policy: min(own, key=lambda e: rank(runs[e])) for policy, own in finalists.items()}
    again = [policy for policy, out in outs.items() if out and out != folders[winners[policy]]]
    list(each(run, [winners[policy] for policy in again], [outs[policy] for policy in again]))
    return {policy: runs[winner] for policy, winner in winners.items()}


def rank(outcome: Results) -> tuple[int, float]:
    return sum(not job.reached for job in outcome.jobs), outcome.geomean_s or 0.0


def run_entrant(scenario: Scenario, entrant: Entrant, out: Path | None = None) -> Results:
    history = _open_history(out) if out else None
    # A history is a great many objects with no cycles, which the collector would keep walking.
    gc.disable()
    try:
        events = simulate(entrant.narrow(scenario), entrant.policy)
        if history:
            history.write_all(events)
            history.close()
        return replace(results(events), policy=entrant.label)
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

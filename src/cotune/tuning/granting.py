"""Turns a plan into decisions: each job's setting with its grant."""

from collections.abc import Iterator, Mapping

import numpy as np
from msgspec.structs import replace

from cotune.core.configuration import Grant, Reason
from cotune.core.jobs import FleetSpec, JobSpec
from cotune.tuning import priorities
from cotune.tuning.belief import Belief
from cotune.tuning.damping import MoveBudget
from cotune.tuning.grants import EqualGrants, is_stale
from cotune.tuning.planner import Planner
from cotune.tuning.policy import Decision, JobView

# New versions in one pass that change only a grant. The rest wait for the next.
_MOST_REGRANTS = 32


class Granter:
    """Holds for one set of jobs; make another when a job arrives or leaves."""

    def __init__(self, fleet: FleetSpec, beliefs: Mapping[str, Belief], ranked: bool) -> None:
        self._beliefs = beliefs
        self._ranked = ranked
        self._shares = EqualGrants(fleet, (belief.spec for belief in beliefs.values()))

    def opening(self, spec: JobSpec) -> Grant:
        return self._shares.of(spec)

    def decisions(
        self, planner: Planner, jobs: Mapping[str, JobView], moves: Mapping[str, Reason]
    ) -> Iterator[Decision]:
        board, regrants = planner.board, 0
        ranks = np.ones(len(board.seats))
        if self._ranked:
            ranks = priorities.priorities(board.value, board.chosen(board.sent_bytes))
        for row, (seat, priority) in enumerate(zip(board.seats, ranks.tolist(), strict=True)):
            view, belief = jobs.get(seat.name), self._beliefs[seat.name]
            # A version that is pending when a job diverges carries its setting into the restart.
            if not view or not view.changeable or belief.memory.first_skipped:
                continue
            held, trial = view.current, belief.memory.trial
            setting = view.pinned or board.setting(row)
            grant, reason = held.grant, moves.get(seat.name)
            risky = trial is not None and trial.is_risky and trial.setting == setting
            if reason is None and held.risky and not risky:
                reason = Reason("kept", f"{held.setting} has done no harm on trial")
            if view.spec.mode != "observe" and (reason or regrants < _MOST_REGRANTS):
                grant = _regrant(planner.budget, row, grant, self._shares.of(view.spec), priority)
            if reason is None and grant is not held.grant:
                reason, regrants = _explain(held.grant, grant), regrants + 1
            if reason:
                yield Decision(seat.name, setting, grant, reason, risky)


def _regrant(budget: MoveBudget, row: int, held: Grant, due: Grant, priority: float) -> Grant:
    """Cuts that keep a link within its limits come at once; all else waits for room to move."""
    grant = held
    if is_stale(held, due):
        is_raise = due.ceiling > held.ceiling or due.floor > held.floor
        if not is_raise or budget.take(row, False, True):
            grant = replace(due, priority=held.priority)
    rises = priority > held.priority
    if priorities.is_outdated(held.priority, priority) and budget.take(row, not rises, rises):
        grant = replace(grant, priority=priority)
    return grant


def _explain(held: Grant, grant: Grant) -> Reason:
    if grant.priority == held.priority:
        return Reason("share", "the number of jobs on its links changed")
    return Reason("priority", f"its claim on the link is now {grant.priority:.2g} times the usual")

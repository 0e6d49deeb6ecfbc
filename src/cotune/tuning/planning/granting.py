"""Turns a plan into decisions: each job's setting with its grant.

Ceilings stay open, as senders yield by themselves. Priority follows Smith's rule: the job whose
waiting costs most for each byte goes first. Jobs that send what fits gain nothing by an order
(journal/priorities.md), so they keep a priority of 1.
"""

import math
from collections.abc import Iterator, Mapping

import numpy as np
from msgspec.structs import replace

from cotune.core.configuration import Grant, Reason, Setting
from cotune.core.jobs import FleetSpec, JobSpec
from cotune.tuning.arrays import Reals
from cotune.tuning.grants import GRANT_TOLERANCE, FairGrants, is_stale
from cotune.tuning.learning.belief import Belief
from cotune.tuning.planning.damping import MoveBudget
from cotune.tuning.planning.planner import Planner
from cotune.tuning.policy import Decision, JobView

# New versions in one pass that change only a grant. The rest wait for the next.
_MOST_REGRANTS = 32
# Real senders were measured to hold ratios of priority up to about the square of this.
_HIGHEST = 16.0


class Granter:
    def __init__(self, fleet: FleetSpec, ranked: bool) -> None:
        self._ranked = ranked
        # The priority of a job that mirrors. Its few bytes delay nobody.
        self.of_votes = _HIGHEST if ranked else 1.0
        self.shares = FairGrants(fleet, ())
        # The moves of jobs that mirror on until they have got back what they lent.
        self._returns: dict[str, tuple[Setting, Reason]] = {}

    def remove(self, spec: JobSpec) -> None:
        self.shares.remove(spec)
        self._returns.pop(spec.name, None)

    def planned(self, view: JobView) -> Setting:
        given = (view.pending or view.current).setting
        if view.pinned or not given.kind.repeats_compute:
            self._returns.pop(view.spec.name, None)
        return self._returns.get(view.spec.name, (given,))[0]

    def decisions(
        self,
        planner: Planner,
        jobs: Mapping[str, JobView],
        moves: Mapping[str, Reason],
        beliefs: Mapping[str, Belief],
    ) -> Iterator[Decision]:
        board, regrants = planner.board, 0
        rows = ((board.setting(row), beliefs[name]) for name, row in board.row.items())
        fits = np.array([s.kind.sends_weights and s.bits > b.least_fitting_bits for s, b in rows])
        is_ranked = self._ranked * ~(fits | (keeps_off := board.keeping_off))
        ranks = priorities(board.value, board.chosen(board.sent_bytes) * is_ranked)
        ranks[keeps_off] = self.of_votes
        loans = board.loans
        ceilings = loans.due(*board.roles) * loans.takes_part if loans else 0 * ranks
        for row, (seat, priority) in enumerate(zip(board.seats, ranks.tolist(), strict=True)):
            view, belief = jobs.get(seat.name), beliefs[seat.name]
            # A version that is pending when a job diverges carries its setting into the restart.
            if not view or not view.changeable or belief.memory.first_skipped:
                continue
            held, reason, due = view.current, moves.get(seat.name), self.shares.of(view.spec)
            if ceiling := float(ceilings[row]):
                ceiling += held.grant.stranded
                due = Grant(ceiling, min(due.floor, ceiling))
            reason = self._released(view, board.setting(row), reason, ceiling)
            setting = view.pinned or (board.setting(row) if reason else held.setting)
            grant = held.grant
            # Until a job has left a setting that blew its loss up, the way back stays open.
            failed = held.risky and belief.hazards.has_diverged(held.setting)
            undo = failed and setting != held.setting
            risky = not (undo or view.pinned) and (failed or seat.is_trial(setting))
            if reason is None and risky != held.risky:
                reason = _on_trial(setting) if risky else _kept(held.setting)
            if view.spec.mode != "observe" and (reason or regrants < _MOST_REGRANTS):
                grant = _regrant(planner.budget, row, grant, due, priority)
            if reason is None and grant is not held.grant:
                reason, regrants = _explain(held.grant, grant), regrants + 1
            if reason:
                barred = belief.hazards.failed
                yield Decision(seat.name, setting, grant, reason, risky, "evidence", undo, barred)

    def _released(
        self, view: JobView, setting: Setting, reason: Reason | None, ceiling: float
    ) -> Reason | None:
        """A sum at what a lender keeps could take minutes, and no raise would reach it."""
        _, earlier = self._returns.pop(view.spec.name, (None, None))
        held, reason = view.current, reason or earlier
        if not reason or setting == held.setting:
            return None
        returns = held.setting.kind.repeats_compute and not setting.kind.keeps_off_spine
        if returns and held.grant.ceiling < ceiling * (1 - GRANT_TOLERANCE):
            self._returns[view.spec.name] = setting, reason
            return None
        return reason


def priorities(value: Reals, sent_bytes: Reals) -> Reals:
    """Senders share in proportion to priority, so a spread of them comes nearer to an order."""
    sends = sent_bytes > 0
    if not sends.any():
        return np.ones(len(value))
    index = np.log(value / np.where(sends, sent_bytes, 1.0))
    place = (index - index[sends].mean()) / max(1.5 * index[sends].std(), 1.0)
    return np.where(sends, _HIGHEST ** np.clip(place, -1.0, 1.0), 1.0)


def _regrant(budget: MoveBudget, row: int, held: Grant, due: Grant, priority: float) -> Grant:
    """A floor is cut at once, for the other tenants' sake. All else waits for room to move."""
    grant = held
    if is_stale(held, due):
        is_raise = due.ceiling > held.ceiling or due.floor > held.floor
        if budget.take(row, due.ceiling < held.ceiling, is_raise):
            grant = replace(due, priority=held.priority)
        elif held.floor > due.floor * (1 + GRANT_TOLERANCE):
            grant = replace(held, floor=due.floor)
    change = math.log(priority / held.priority, _HIGHEST)
    if abs(change) > 0.4 and budget.take(row, change < 0, change > 0):
        grant = replace(grant, priority=priority)
    return grant


def _on_trial(setting: Setting) -> Reason:
    return Reason("trial", f"{setting} is new to the job's family")


def _kept(setting: Setting) -> Reason:
    return Reason("kept", f"{setting} has done no harm on trial")


def _explain(held: Grant, grant: Grant) -> Reason:
    if grant.priority == held.priority:
        return Reason("share", "the jobs that share its links changed")
    if grant.priority < held.priority:
        return Reason("priority", "it gives way more on a busy link: others lose more by waiting")
    return Reason("priority", "it gives way less on a busy link: it loses more by waiting")

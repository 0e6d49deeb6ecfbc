"""Turns a plan into decisions: each job's setting with its grant, and early checkpoints."""

from collections.abc import Iterator, Mapping

import numpy as np
from msgspec.structs import replace

from cotune.core.configuration import Grant, Reason
from cotune.core.jobs import FleetSpec, JobSpec
from cotune.tuning import priorities
from cotune.tuning.belief import Belief
from cotune.tuning.board import Board
from cotune.tuning.grants import EqualGrants, is_stale
from cotune.tuning.policy import Decision, JobView

# New versions in one pass that change only a grant. The rest wait for the next.
_MOST_REGRANTS = 32
# A divergence undoes all work since the last checkpoint, and any setting may diverge. So no more
# than this much work is left unsaved, or this share of all so far.
_UNSAVED_S, _UNSAVED_SHARE = 45.0, 0.1


class Granter:
    """Holds for one set of jobs; make another when a job arrives or leaves."""

    def __init__(self, fleet: FleetSpec, beliefs: Mapping[str, Belief], ranked: bool) -> None:
        self._store_pod = fleet.store_pod
        self._beliefs = beliefs
        self._ranked = ranked
        self._shares = EqualGrants(fleet, (belief.spec for belief in beliefs.values()))

    def opening(self, spec: JobSpec) -> Grant:
        return self._shares.of(spec)

    def decisions(
        self, board: Board, jobs: Mapping[str, JobView], moves: Mapping[str, Reason]
    ) -> Iterator[Decision]:
        ranks = np.ones(len(board.seats))
        if self._ranked:
            ranks = priorities.priorities(board.value, board.chosen(board.sent_bytes))
        regrants = 0
        for row, (seat, priority) in enumerate(zip(board.seats, ranks.tolist(), strict=True)):
            view = jobs.get(seat.name)
            if view is None or not view.changeable or view.spec.mode == "observe":
                continue
            belief, held, due = self._beliefs[seat.name], view.current, self._shares.of(view.spec)
            setting, trial = view.pinned or board.setting(row), belief.memory.trial
            risky = trial is not None and trial.is_risky and trial.setting == setting
            reason = moves.get(seat.name)
            if reason is None and held.risky and not risky:
                reason = Reason("kept", f"{held.setting} has done no harm on trial")
            # A version that is pending when a job diverges carries its setting into the restart.
            if reason is None and not belief.memory.first_skipped and regrants < _MOST_REGRANTS:
                reason = _regrant(held.grant, due, priority)
                regrants += reason is not None
            if reason:
                yield Decision(seat.name, setting, replace(due, priority=priority), reason, risky)
            elif self._checkpoint_pays(belief, view):
                yield Decision(seat.name, held.setting, held.grant, held.reason, held.risky, True)

    def _checkpoint_pays(self, belief: Belief, view: JobView) -> bool:
        """One that must cross the spine costs a hundred steps' bytes, so it is left to its time."""
        memory, store = belief.memory, self._store_pod
        unsaved_s = (view.step - view.checkpoint_step) * memory.timing.step_s.value
        return (
            unsaved_s > max(_UNSAVED_S, _UNSAVED_SHARE * memory.trained_s)
            and view.spec.mode == "full"
            and not (view.pinned or view.current.risky)
            and (store is None or view.spec.pod_sizes.keys() == {store})
        )


def _regrant(held: Grant, due: Grant, priority: float) -> Reason | None:
    if is_stale(held, due):
        return Reason("share", "the number of jobs on its links changed")
    if priorities.is_outdated(held.priority, priority):
        return Reason("priority", f"its claim on the link is now {priority:.2g} times the usual")
    return None

"""When the lead's pod trains on alone, because no generation can be had.

The pod regroups under its generation's number and saved versions, and sends nothing over the spine.
To the controller, its lead waits between generations and holds ever later steps. Those count once a
generation carries them, so another group that is given one first wins. See journal/alone.md.
"""

from math import inf

from cotune.core.configuration import Position
from cotune.worker.core.lead import Lead
from cotune.worker.core.round_messages import Present, Start
from cotune.worker.core.round_roster import MINORITY_WAITS_S, Roster
from cotune.worker.membership.controller_link import ControllerLink
from cotune.worker.placement import QUORUM, Placement

# Once a leader is back, the other pods get this long to be in the next generation too.
_RETURN_S = 10.0
# A leader awaits a silent pod for 120 s from its last report. The rest is for noticing the cut.
_UNLED_S = 100.0


class Outage:
    def __init__(
        self, place: Placement, lead: Lead, roster: Roster, controller: ControllerLink
    ) -> None:
        self._pod, self._lead, self._roster, self._controller = place.pod, lead, roster, controller
        # `mirror=True` waives the usual quorum, but not a larger one that its owner has asked for.
        self._needs_quorum = place.quorum > QUORUM
        # Of the last generation, if it may go on alone: the ranks of this pod, and the other pods.
        self._ranks, self._others = set[int](), set[int]()
        self._stuck_since, self._until, self._led_at = inf, -inf, inf
        # The last step, which that generation was to take over from the workers' memory.
        self._carried: Position | None = None

    def enter(self, start: Start) -> None:
        if not start.is_alone:
            ranks = start.participants if start.may_go_alone else ()
            self._ranks = {rank for rank in ranks if start.pods[rank] == self._pod}
            self._others = {start.pods[rank] for rank in ranks} - {self._pod}
            self._until, carried = -inf, start.carried
            is_live = carried and carried.shards is None and not (carried.stashed or start.saving)
            self._carried = carried.position if carried and is_live else None

    def lasts(self, now: float) -> bool:
        """Whether the job has no better way to train."""
        roster, controller, lead = self._roster, self._controller, self._lead
        lacks_leader = controller.lacks_leader or controller.is_cut_off
        lacks_pod = not self._others.issubset(roster.connected_pods)
        lacks_quorum = not (roster.is_quorum(roster.connected) or lead.is_awaited(now))
        is_stuck = (lacks_leader or lacks_quorum) and (lacks_pod or roster.is_alone)
        self._stuck_since = min(now, self._stuck_since) if is_stuck else inf
        # A failover is short, and the other side may be about to ask.
        if now - self._stuck_since >= MINORITY_WAITS_S * (not controller.is_cut_off):
            self._until = now + _RETURN_S * lacks_pod
        is_able = roster.launch.state == "going" and not roster.leaving and lead.last_step
        is_due = now <= self._until and (is_stuck or lacks_pod)
        is_enough = not self._needs_quorum or roster.is_quorum(self._ranks)
        return bool(is_able and is_due and is_enough and self._ranks <= roster.connected)

    def may_be_replaced(self, now: float) -> bool:
        """Resting pods that a leader hears go on without this one, which must stop first."""
        roster = self._roster
        self._led_at = self._led_at if self._controller.lacks_leader else now
        if not (roster.running and roster.awake) or self._ranks or now - self._led_at < _UNLED_S:
            return False
        return not roster.is_unopposed(roster.connected)

    def group(self) -> dict[int, Present] | None:
        """The pod's answers, if all its ranks hold the last step that was decided."""
        step, answers = self._lead.last_step, self._roster.answers
        # Its opening commits only once the other pods have fetched the state.
        held = {its.live.position for its in answers.values() if its.live}
        if step and step not in held and self._carried and self._carried[1] == step[1]:
            step = self._carried
        level = {
            rank: its
            for rank in sorted(self._ranks)
            if (its := answers.get(rank)) and (live := its.live) and live.position == step
            if not (live.finished or live.in_doubt or live.apart or its.is_new)
        }
        must_go_back = self._roster.cause in ("diverged", "undone")
        return level if level.keys() == self._ranks and not must_go_back else None

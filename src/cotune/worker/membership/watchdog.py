"""The lead's watch on its job's progress. It sets aside the workers that are in the way of that."""

import asyncio
import logging
from collections.abc import Callable, Collection, Iterable
from itertools import islice

from cotune.core.messages import Standstill
from cotune.worker.context import Context
from cotune.worker.core.heartbeat import TICK_S, Doubt
from cotune.worker.core.pod_state import wait_s
from cotune.worker.core.probation import FIRST_WAIT_S
from cotune.worker.core.rendezvous import Rendezvous
from cotune.worker.core.round_messages import Hung, Pong, Probed, Start
from cotune.worker.core.round_roster import Roster
from cotune.worker.core.standstill import DEAD_LINK_S, Progress, listed
from cotune.worker.core.stragglers import Outages, lagging
from cotune.worker.core.survey import Site, Survey, group_with_all_pods, largest_group
from cotune.worker.membership.departure import OVERDUE_SHARE
from cotune.worker.membership.discovery import probe_door
from cotune.worker.membership.gathering import Gathering

# Between pings to those that are far slower, or to all if the job stands still.
_PING_S = 2.5 * TICK_S
# Between surveys that change nothing.
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 1.0, 20.0
# For a launcher to end the other workers too, if one's death is going to make it.
_LAUNCHER_S = 0.2
# For a machine near a lost lead to show that it has not gone with it.
_NEAR_LEAD_S = 0.4
# One that lags shows that it has recovered only by taking part, so it is tried seldom.
_LAGGARD_WAIT_S = 120.0
_FLAP = "keep dropping off the network"

_log = logging.getLogger(__name__)


class Watchdog:
    """`last` began this worker's last generation.

    `end_generation` takes the reason, and returns False if it cannot be done now.
    """

    def __init__(
        self,
        context: Context,
        roster: Roster,
        last: Start | None,
        gathering: Gathering,
        end_generation: Callable[[str], bool],
        review: Callable[[], None],
    ) -> None:
        self._placement, self._tasks, self._roster = context.placement, context.tasks, roster
        self._holdings, self._may_stream = context.holdings, context.spec.may_stream
        self._has_rank_state = context.has_rank_state
        gathering.on_answer, gathering.on_hang_up = self._hear, self._on_hang_up
        self._gathering, self._end_generation, self._review = gathering, end_generation, review
        self._clock = asyncio.get_running_loop().time
        self._progress = Progress(self._clock())
        self._outages, self._micro_batches = Outages(), 1
        self._lags_s: dict[int, float] = {}
        self._sites = _known_sites(last) if last else {}
        gathering.earlier_doors = last.heirs | last.near_lead if last else {}
        if last and roster.may_lose_some:
            for rank in last.near_lead.keys() - {self._placement.rank}:
                self._tasks.start(self._see_if_gone_too(rank))
        # Those that had the state as the generation began, until all are known to have it.
        self._holders: set[int] = set()
        self._survey: Survey | None = None
        self._surveyed = roster.call, set[int]()
        self._surveys, self._pause_s = 0, _FIRST_PAUSE_S
        self._survey_at = self._ping_at = self._clock()
        # When the last group was last seen to be in touch, with all its links up.
        self._whole_at = self._clock()
        # The job would do better under another lead.
        self.is_outnumbered = False

    @property
    def parted(self) -> list[int]:
        """The ranks whose links have long been down."""
        links = self._progress.links_down(self._clock() - DEAD_LINK_S)
        return sorted({rank for link in links for rank in link}) if self._roster.running else []

    @property
    def hung(self) -> set[int]:
        return self._progress.hung(self._clock(), self._roster.participants)

    def enter(self, rendezvous: Rendezvous) -> None:
        held = {rank: its.live.progress for rank, its in rendezvous.answers.items() if its.live}
        newest = max(held.values(), default=None)
        self._holders = {rank for rank, progress in held.items() if progress == newest}
        self._note_sites()
        self._progress.forget()
        self._whole_at = self._clock()
        self._pause_s, self._survey_at = _FIRST_PAUSE_S, self._clock() + _FIRST_PAUSE_S
        self.is_outnumbered, self._outages, self._lags_s = False, Outages(), {}

    def step(self, step_s: float, compute_s: float, accumulation: int) -> None:
        self._holders, self._micro_batches = set(), accumulation * self._placement.workers
        self._whole_at = self._clock()
        self._progress.step(self._clock(), step_s, compute_s)

    def _hear(self, rank: int, message: Pong | Probed) -> None:
        now, progress = self._clock(), self._progress
        if isinstance(message, Probed):
            if self._survey:
                self._survey.hear(rank, message)
                self._advance_survey(now)
        elif rank in self._roster.participants:
            if message.down and not progress.links_down(now):
                self._pause_s, self._survey_at = _FIRST_PAUSE_S, now
            progress.hear(now, rank, message)
            self._lags_s[rank] = message.lag_s
        else:
            self._roster.probation.hear(now, rank)

    def _on_hang_up(self, rank: int) -> None:
        holds_part = self._has_rank_state or bool(self._holdings.live and self._holdings.live.pods)
        if rank in self._sites and self._roster.may_lose_some:
            self._tasks.start(self._see_if_dead(rank))
        elif rank in self._holdings.exited or not holds_part:
            self._roster.strays.discard(rank)

    def tick(self, doubt: Doubt, far_slower: set[int]) -> None:
        """Call before the pulses' tick, whose pings have had no time to be answered."""
        now, roster = self._clock(), self._roster
        if roster.launch.is_ending:
            return
        is_cut = self._progress.links_down(now) if roster.running else roster.apart
        group = roster.unheard | roster.strays | {*roster.participants}
        if not is_cut and roster.connected >= group:
            self._whole_at = now
        roster.probation.lapse(self._gathering.out(roster.probation.waiting))
        self._gathering.ping(roster.probation.waiting)
        if roster.running and roster.may_lose_some and not roster.is_asked_to_save:
            self._watch_outages(now, doubt)
            if roster.isolations > 1:
                self._set_aside({self._placement.rank}, _FLAP, FIRST_WAIT_S)
            if ranks := lagging(far_slower, self._lags_s, self._progress.step_s):
                self._set_aside(ranks, "are far slower than the rest", _LAGGARD_WAIT_S)
        if now >= self._ping_at:
            self._ping_at = now + _PING_S
            # A few others show what a worker's lag should be.
            others = None if self._progress.is_still(now) else 2 * bool(far_slower)
            asked = islice((rank for rank in roster.participants if rank not in far_slower), others)
            self._gathering.ping((*far_slower, *asked))
        self._advance_survey(now)
        hung = self.hung
        if hung and self._is_enough({*roster.participants} - hung, self._progress.busy_since(hung)):
            _log.warning("ranks %s hang in their micro-batches, and are set aside", listed(hung))
            self._progress.forget()
            roster.blame(now, hung)
            self._gathering.post([(rank, Hung()) for rank in hung])

    def _watch_outages(self, now: float, doubt: Doubt) -> None:
        """After one outage, all are pinged at each tick for a while, to see whose link flaps."""
        outages, participants = self._outages, self._roster.participants
        if doubt is Doubt.OUTAGE and len(participants) > 2:
            outages.watch()
        if not outages.are_watched:
            return
        is_waiting = self._progress.is_past_computing(now)
        outages.note(self._gathering.out(participants if is_waiting else ()))
        if ranks := outages.flapping(participants, self._micro_batches):
            self._set_aside(ranks, _FLAP, FIRST_WAIT_S)
        if doubt < Doubt.TROUBLE:  # Or else the pulses do.
            self._gathering.ping(participants)

    def _set_aside(self, ranks: set[int], what_they_do: str, wait_s: float) -> None:
        """They still take part, so their absence must cost no step, as a streaming pod's would."""
        roster, rest = self._roster, {*self._roster.participants} - ranks
        pods = {self._sites[rank].pod for rank in rest}
        empties_pod = self._may_stream and any(self._sites[rank].pod not in pods for rank in ranks)
        if empties_pod or roster.course.state != "training" or not self._is_enough(rest):
            return
        if self._placement.rank in ranks:
            self.is_outnumbered = True
        elif self._end_generation(f"ranks {listed(ranks)} {what_they_do}, and are set aside"):
            roster.blame(self._clock(), ranks, wait_s)

    def standstill(self) -> Standstill | None:
        now, roster, progress = self._clock(), self._roster, self._progress
        if roster.launch.parting and roster.launch.ending and progress.is_still(now):
            return progress.standstill(now, "saving", "it ends once its last step is stashed")
        if roster.launch.is_ending or not progress.is_still(now):
            return None
        if awaited := roster.awaited(now):
            why = f"ranks {listed(awaited)} are away, and without their pod it would go back"
            return progress.standstill(now, "absent", why)
        if missing := roster.missing(now):
            why = f"ranks {listed(missing)} are away, and it needs {roster.least} workers"
            return progress.standstill(now, "absent", why)
        if roster.course.state in ("saving", "storing"):
            why = "it waits for its last step to be saved"
            if self._placement.is_far_from_store:
                why += ". The store is not in its lead's pod, so that may have to cross the spine"
            return progress.standstill(now, "saving", why)
        if roster.running:
            return progress.diagnose(now)
        if roster.gathered(now):
            return None  # The controller knows why it has yet to answer.
        why = (
            f"ranks {listed(roster.connected - roster.answers.keys())} have yet to leave their step"
        )
        return progress.standstill(now, "hung", why)

    async def _see_if_dead(self, rank: int) -> None:
        """Nothing listens at a dead worker's door, so there is no need to wait for its call."""
        roster = self._roster
        await asyncio.sleep(_LAUNCHER_S)
        while rank in roster.strays - roster.connected and not roster.launch.is_ending:
            if await probe_door(self._placement, self._sites[rank].door) == "vacant":
                return self._give_up(rank, is_vacant=True)
            await asyncio.sleep(_PING_S)

    async def _see_if_gone_too(self, rank: int) -> None:
        await asyncio.sleep(_LAUNCHER_S)
        reply = await probe_door(self._placement, self._sites[rank].door, _NEAR_LEAD_S)
        exited, sites = self._holdings.exited, self._sites
        hosts = {sites[each].door.host for each in exited & sites.keys()}
        if reply == "vacant" and sites[rank].door.host in hosts:  # No firewall is in that way.
            exited.add(rank)
        if reply != "listening":
            self._give_up(rank, is_vacant=reply == "vacant")

    def _give_up(self, rank: int, is_vacant: bool) -> None:
        if not (rank in self._roster.connected or self._roster.launch.is_ending):
            # A firewall refuses too, but closes no channel in good order.
            door, has_exited = self._sites[rank].door, rank in self._holdings.exited
            is_dead = is_vacant and (has_exited or self._gathering.is_beside(door))
            self._roster.give_up(self._clock(), rank, is_dead)
            if is_dead and self._clock() > self._holdings.may_stash_until:
                self._roster.strays.discard(rank)
            stash_at = self._holdings.signals_began_at + OVERDUE_SHARE * self._placement.grace
            if is_dead and self._clock() < stash_at:
                self._roster.stashless.add(rank)
            self._review()

    def _note_sites(self) -> None:
        answers = self._roster.answers.items()
        self._sites |= {rank: Site(its.pod, its.ports.door) for rank, its in answers}

    def _advance_survey(self, now: float) -> None:
        roster, survey = self._roster, self._survey
        if survey and survey.is_over(now):
            self._survey = None
            if self._surveyed == (roster.call, roster.connected) and not roster.launch.is_ending:
                is_urgent = roster.apart.intersection(roster.awaited(now))
                self._survey_at = now + (_FIRST_PAUSE_S if is_urgent else self._pause_s)
                self._pause_s = min(2 * self._pause_s, _LONGEST_PAUSE_S)
                self._conclude(now, survey)
        elif not survey and now >= self._survey_at and roster.may_lose_some:
            self._begin_survey(now)

    def _begin_survey(self, now: float) -> None:
        roster, own = self._roster, self._placement.rank
        suspects = (roster.lost(now) | roster.apart) & self._sites.keys()
        if self._is_cut(now):
            suspects = set(self._sites)
        if not (suspects and own in self._sites):
            return
        self._note_sites()
        self._surveys, self._surveyed = self._surveys + 1, (roster.call, roster.connected)
        # One that has joined since the roll call may be a new process, with another door.
        unknown = roster.connected - roster.answers.keys() - roster.apart - {own}
        sites = {rank: self._sites[rank] for rank in (own, *self._sites) if rank not in unknown}
        spare_s = self._gathering.spare_s()
        self._survey = Survey(now, self._surveys, sites, roster.connected, suspects, spare_s)
        self._gathering.post([*self._survey.questions()])

    def _is_cut(self, since: float) -> bool:
        """Some link has been down since then, though the lead is in touch with both its ends."""
        if not (self._roster.running and (links := self._progress.links_down(since))):
            return False
        return any(map(self._roster.connected.issuperset, links))

    def _conclude(self, now: float, survey: Survey) -> None:
        roster, own = self._roster, self._placement.rank
        cuts = survey.cuts(self._progress.links_down(now - DEAD_LINK_S) if roster.running else ())
        alive, connected, inside = survey.alive, roster.connected, set(roster.participants)

        live, sites = self._holdings.live, self._sites.items()
        pods = [{r for r, it in sites if it.pod == pod} for pod in (live.pods if live else ())]

        def largest(ranks: Iterable[int]) -> set[int]:
            """One that keeps all streaming pods. Between equals, the one that changes least."""
            each = self._placement.workers + 1
            weights = {rank: each + (rank in inside) for rank in sorted(ranks)}
            if any(map((group := largest_group(weights, cuts)).isdisjoint, pods)):
                whole = group_with_all_pods(weights, cuts, pods)
                return whole if whole and roster.is_quorum(whole) else group
            return group

        def merit(ranks: set[int]) -> tuple[bool, int]:
            return roster.is_quorum(ranks) and not any(map(ranks.isdisjoint, pods)), len(ranks)

        kept = largest(alive & connected - cuts.get(own, frozenset()))
        best = largest(alive - set(roster.probation.waiting))
        is_better = own not in best and merit(best) > merit(kept) and bool(best & connected)
        # One that is away though the lead reaches its machine would not come under another either.
        is_better &= merit(best & (connected | cuts.get(own, frozenset()))) > merit(kept)
        self.is_outnumbered = is_better and self._is_enough(best)
        is_open = self.is_outnumbered or (connected & self._sites.keys()) - survey.ranks
        roster.surveyed_in = None if is_open else roster.call
        apart = (connected & survey.ranks) - kept
        if not (dropped := apart & inside):
            roster.set_apart(now, apart, kept, self._whole_at)
        elif (self._is_cut(survey.began) or merit(kept) > merit(inside)) and self._is_enough(kept):
            roster.set_apart(now, apart, kept, self._whole_at)
            why = f"ranks {listed(dropped)} cannot reach all of the others, and are set aside"
            self._end_generation(why)
        elif self._is_cut(survey.began) and roster.joiners:  # No commit will come to let them in.
            self._end_generation(f"ranks {listed(roster.joiners)} have joined")

    def _is_enough(self, ranks: Collection[int], since: float | None = None) -> bool:
        """Whether the job should go on with these alone, sooner than wait for the others."""
        now, live = self._clock(), self._holdings.live
        pods = {self._sites[rank].pod for rank in ranks}
        would_go_back = bool(live and not pods.issuperset(live.pods))
        has_waited = now - (since or self._whole_at) > wait_s(self._placement.checkpoint_every)
        has_state = not self._holders or not self._holders.isdisjoint(ranks)
        left = {*ranks, *self._roster.resting}
        is_quorum = bool(left) and self._roster.suffice(now, left)
        return is_quorum and has_state and (has_waited or not would_go_back)


def _known_sites(start: Start) -> dict[int, Site]:
    """A new lead knows only some doors. Each stands for the next ranks of its pod too."""
    doors = start.heirs | start.near_lead
    sites: dict[int, Site] = {}
    by_pod: dict[int, Site] = {}
    for rank in sorted(start.participants):
        pod = start.pods[rank]
        if rank in doors:
            by_pod[pod] = Site(pod, doors[rank])
        if pod in by_pod:
            sites[rank] = by_pod[pod]
    return sites

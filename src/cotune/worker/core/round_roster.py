"""The lead's list of the job's processes, and so the start and end of generations.

A generation ends with a roll call. The next has the ranks that answer it, and starts once
the rest are lost. If too few would be left, silence ends no generation: waiting for a paused or
cut-off worker is then never slower than starting again with it.
"""

from collections.abc import Collection, Iterator, Mapping
from math import inf

from msgspec.structs import replace

from cotune.core.configuration import Position
from cotune.core.jobs import StartCause
from cotune.core.messages import ORIGIN, REDONE_STEPS
from cotune.worker.core.life import Course, CourseEvent, Launch
from cotune.worker.core.own_parts import Recovery
from cotune.worker.core.probation import Probation
from cotune.worker.core.rendezvous import newest_of, start_holder
from cotune.worker.core.round_messages import (
    Finished,
    FromLead,
    Hello,
    Present,
    Ration,
    Released,
    Rest,
    RollCall,
    Setback,
    Start,
    Stop,
)

# A live worker whose connection was reset calls again well within this.
LOST_AFTER_S = 1.0
# A firewall's reset shows this much sooner than a silent cut, and must get no shorter a wait.
RESET_SOONER_S = 3.0
# After a reset, unless the worker is seen to be dead. It may take a moment to call again.
RESET_AWAITED_S = LOST_AFTER_S + RESET_SOONER_S + 0.5
# For workers to find a lead that has only just begun to lead. If the one before hung up, they have
# all noticed at once, and get half as long. Either way it goes on while more of them keep coming.
FINDING_S = 3.0
# Too few to train may still save. But if the others are enough, they get this long to go on.
MINORITY_WAITS_S = 10.0
# Those that never got the state give a lost rank this long to come back, as it may have stashed it.
RESTART_S = 120.0
# After a wait for a part, for a survey to show whether another lead would reach it.
_SURVEY_S = 6.0
TOO_LATE = Stop("the job has already finished")

# (rank, message). Mail for a rank that is not connected may be dropped: see `Roster.hello`.
Mail = list[tuple[int, FromLead]]


class Roster:
    """`first_call` is drawn at random, so that no two lead processes number a call alike.

    `least` workers make a group, and the last `extras` do not count towards that. Those in `gone`
    are known to be lost already.
    """

    def __init__(
        self,
        now: float,
        workers: int,
        least: int,
        fingerprint: int,
        first_call: int,
        gone: Collection[int] = (),
        committed: Position = ORIGIN,
        restart_s: float = RESTART_S,
        extras: int = 0,
        save_waits_s: float = inf,
        grace_s: float = inf,
    ) -> None:
        self._save_waits_s, self._grace_s = save_waits_s, grace_s
        self._workers, self.least, self.restart_s = workers, least, restart_s
        self._fingerprint, self._regulars = fingerprint, range(workers - extras)
        # The newest step that is known to have committed.
        self._committed = committed
        self._call = RollCall(first_call, "the job's lead has started", committed)
        self._cause: StartCause = "first"
        self._processes: dict[int, int] = {}
        # By rank, processes that lost it to one that has not yet shown itself to be alive.
        self._displaced: dict[int, set[int]] = {}
        self._retired: set[int] = set()
        # By rank that is not connected, when it counts as lost.
        self._lost_at = dict.fromkeys(range(workers), now)
        self._sought, self._sought_until = set(range(workers)) - set(gone), now + FINDING_S
        # If a firewall may have ended the last lead, no wait for a part counts from before then.
        self._reset_until = -inf
        # By rank whose channel was reset, until when it is not lost for that.
        self._spared: dict[int, float] = {}
        self._present: dict[int, Present] = {}
        self.recovery = Recovery()
        # By rank of the group, while a generation runs.
        self._starts: Mapping[int, Start] = {}
        self._is_alone = False
        # Those of the last group that have not hung up. One that does holds back at once.
        self._senders = set(range(workers))
        # Those that have, or died. They may only have given this lead up, or have left a stash.
        self.strays: set[int] = set()
        # Those of them that died too soon to have left one.
        self.stashless: set[int] = set()
        # By rank that has a new process, since when the last group's is away, if that may yet live.
        self.predecessors: dict[int, float] = {}
        # Until when no group is gathered, unless one of these ranks answers.
        self._awaited: dict[int, float] = {}
        # The last roll call in which a survey has found no better lead.
        self.surveyed_in: int | None = None
        self._ration = Ration(1.0)
        # By rank that is about to be ended, since when it waits for the job's state to be saved.
        self._leaving: dict[int, float] = {}
        self.course, self.launch = Course(), Launch()
        # Ranks that are left out while the others suffice. Some have held the job up too often.
        self.probation = Probation()
        # Some are in pods on whose links the job has no room yet.
        self.unbooked_pods, self._has_started = frozenset[int](), False
        self._pods: dict[int, int] = {}
        # The pods that are to take part, or none if all are; and what the other ranks were told.
        self.awake = frozenset[int]()
        self._rest: Rest | None = None
        # Of the last group that trained, those whose scripts are still in their loops.
        self._looping: set[int] | None = None
        # Others cannot reach all the rest. By rank, until when a roll call waits for their answer.
        self._apart: dict[int, float] = {}
        # By rank that has been set apart, since when it has been cut off.
        self._parted_at: dict[int, float] = {}
        # Those that have been blamed since they last connected.
        self._blamed: set[int] = set()
        # Those that have fallen silent since the last generation began, and how often most have.
        self._silenced: set[int] = set()
        self.isolations = 0
        # A generation that was to begin the job anew, though no rank of it had the first weights.
        self.lacked_start = 0

    @property
    def cause(self) -> StartCause:
        return self._cause

    @property
    def leaving(self) -> Collection[int]:
        return self._leaving.keys()

    @property
    def call(self) -> int:
        return self._call.call

    @property
    def why(self) -> str:
        return self._call.why

    @property
    def wants_stashes(self) -> bool:
        return self._call.wants_stashes

    @property
    def running(self) -> bool:
        return bool(self._starts) and not self.launch.ending

    @property
    def is_alone(self) -> bool:
        return self.running and self._is_alone

    @property
    def answers(self) -> Mapping[int, Present]:
        return self._present

    @property
    def participants(self) -> Collection[int]:
        return self._starts.keys()

    @property
    def connected(self) -> set[int]:
        return self._processes.keys() - self._lost_at.keys()

    @property
    def joiners(self) -> set[int]:
        """They wait for the next generation."""
        if len(self._starts) in (0, self._workers):
            return set()
        return self.connected - self._starts.keys() - self._left_out - self.resting

    @property
    def resting(self) -> set[int]:
        """They are in touch and count towards a quorum, but wait for no generation."""
        outside = self.connected - self._starts.keys() if self.awake else ()
        return {rank for rank in outside if self._pods.get(rank) not in self.awake}

    @property
    def unanswered(self) -> int:
        """How many ranks are still expected to answer the roll call."""
        expected = self._workers - len(self._lost_at) + len(self._sought)
        return 0 if self._starts else expected - len(self._present)

    @property
    def apart(self) -> set[int]:
        return set(self._apart)

    @property
    def _left_out(self) -> set[int]:
        pods = self._pods.items() if self.unbooked_pods else ()
        unbooked = (rank for rank, pod in pods if pod in self.unbooked_pods)
        return {*self._apart, *self.probation.waiting, *unbooked, *self._untried}

    @property
    def _untried(self) -> list[int]:
        """Extra workers in new pods. A new lead can ask for room there only once its job trains."""
        if self._has_started or len(self._regulars) == self._workers:
            return []
        entered = {rank: its.last_generation for rank, its in self._present.items()}
        newest = max(entered.values(), default=0)
        members = (rank for rank, its in entered.items() if its == newest or rank in self._regulars)
        booked = set(map(self._pods.get, members))
        return [rank for rank in entered if self._pods.get(rank) not in booked]

    @property
    def connected_pods(self) -> Iterator[int]:
        return (pod for rank, pod in self._pods.items() if rank not in self._lost_at)

    @property
    def unheard(self) -> set[int]:
        """The ranks whose process of the last generation has neither answered nor hung up."""
        return self._senders - {rank for rank, its in self._present.items() if not its.is_new}

    @property
    def may_lose_some(self) -> bool:
        return self.least < self._workers or self.is_asked_to_save

    @property
    def is_asked_to_save(self) -> bool:
        return bool(self._leaving) or self.launch.must_save

    def missing(self, now: float) -> list[int]:
        """The ranks that are away, and without which the job cannot go on."""
        needed = self._starts or (() if self.gathered(now) else self._regulars)
        if self.is_alone and not self.is_quorum(self.connected):  # It could save nothing.
            needed = self._regulars
        return [rank for rank in needed if rank in self._lost_at]

    def gathered(self, now: float) -> dict[int, Present] | None:
        """The next group's answers, once there is one and while no generation runs."""
        if self._starts or self.launch.ending:
            return None
        left_out, unanswered = self._left_out, self._workers - len(self._present)
        if len(self._lost_at) + len(left_out) < unanswered or self._is_waiting(now):
            return None
        excused = self.lost(now) | {rank for rank in left_out if self._apart.get(rank, now) <= now}
        if len(excused - self._present.keys()) < unanswered:
            return None
        answers = {rank: its for rank, its in sorted(self._present.items()) if rank not in left_out}
        if self._can_begin(now, answers) and not self._lacks_steps(answers):
            return answers
        is_complete = left_out and len(self.lost(now)) >= unanswered
        answers = dict(sorted(self._present.items()))
        return answers if is_complete and self._can_begin(now, answers) else None

    def _can_begin(self, now: float, answers: Mapping[int, Present]) -> bool:
        needs_start = newest_of(answers)[0] < self.lacked_start and not self.is_asked_to_save
        if needs_start and start_holder(answers) is None:
            return False
        entered = [its for its in answers.values() if its.last_generation]
        has_waited = now - max(self._lost_at.values(), default=now) >= self.restart_s
        may_go_back = has_waited or self.is_asked_to_save
        has_run = any(may_go_back or not its.was_fetching for its in entered)
        return self.is_whole(answers) or (has_run and self.suffice(now, answers))

    def _lacks_steps(self, answers: Mapping[int, Present]) -> bool:
        """Whether one that is left out holds steps that these could not simply do again."""
        held = (its.live.progress for its in answers.values() if its.live)
        generation, step = max(held, default=ORIGIN)
        reach = generation, step + REDONE_STEPS * (not self.is_asked_to_save)
        return any(its.live and its.live.progress > reach for its in self._present.values())

    def set_apart(
        self, now: float, ranks: Collection[int], together: Collection[int], since: float
    ) -> None:
        """Those that are `together` all reach each other, and `ranks` do not reach all of them."""
        self._apart = {rank: until for rank, until in self._apart.items() if rank not in together}
        for rank in set(ranks) - self._apart.keys():
            self._apart[rank], self._parted_at[rank] = now + LOST_AFTER_S, since
        self.blame(now, self._starts.keys() & ranks)

    def give_up(self, now: float, rank: int, is_dead: bool) -> None:
        """Its process is known to be dead, or else out of reach."""
        self._sought.discard(rank)
        if is_dead:
            self._note_hang_up(rank)
            self._spared.pop(rank, None)
        if rank in self._lost_at:
            self._lost_at[rank] = min(self._lost_at[rank], now)

    def note_reset(self, at: float, rank: int) -> None:
        self._spared[rank] = at + RESET_AWAITED_S

    def take_back(self, now: float, needed: set[int]) -> bool:
        """Ends the probation of those that are in touch, and says whether any was on one."""
        ranks = needed.intersection(self.probation.waiting, self.connected)
        self.probation.pardon(now, ranks)
        return bool(ranks)

    def wait_for(
        self, now: float, pods: Collection[Collection[int]], seconds: float, stashes_until: float
    ) -> bool:
        """Holds the next group back if each of these groups has a rank that may come back.

        One that hung up before `stashes_until` also gets the time to be started again.
        """
        away = (self.unheard | self.strays) & self._lost_at.keys()
        since = {rank: self._lost_at[rank] for rank in away} | self.predecessors
        since |= {rank: self._parted_at[rank] for rank in self._apart.keys() & self.connected}
        silent = [since.keys() & ranks for ranks in pods]
        awaited = set().union(*silent) if all(silent) else ()
        self._awaited = {rank: max(since[rank], self._reset_until) + seconds for rank in awaited}
        for rank in self.strays.intersection(awaited):
            restart_s = self.restart_s * (since[rank] < stashes_until)
            self._awaited[rank] = since[rank] + max(seconds + RESET_SOONER_S, restart_s)
        return self._is_waiting(now)

    def stop_waiting(self) -> None:
        self._awaited = {}

    def note_newcomer(self, now: float, rank: int) -> bool:
        """Call before its `hello`. Says whether its rank was in the last group."""
        if is_so := rank in self._senders | self.strays:
            self.predecessors.setdefault(rank, self._lost_at.get(rank, now))
        return is_so

    def _is_waiting(self, now: float) -> bool:
        spare_s = _SURVEY_S * (self.least < self._workers and self.surveyed_in != self.call)
        is_due = any(now < until + spare_s for until in self._awaited.values())
        if self._awaited and self._leaving:  # Without them, the step can only be stashed.
            may_help = self._awaited.keys() - self.stashless
            is_due = self.leaving_for(now) < (self._grace_s if may_help else self._save_waits_s)
        if not is_due:
            return False
        away = (self.unheard | self.strays) - {*self._present}
        away |= self.predecessors.keys()
        return away | (self.apart & self.connected) >= self._awaited.keys()

    def awaited(self, now: float) -> Collection[int]:
        """The ranks for which `wait_for` holds the next group back."""
        return self._awaited.keys() if self._is_waiting(now) else ()

    def leaving_for(self, now: float) -> float:
        return now - min(now, self.launch.must_save_since, *self._leaving.values())

    def signalled_for(self, now: float) -> float:
        return now - min(self._leaving.values(), default=now)

    def save_can_wait(self, now: float) -> bool:
        """After that, a worker that is being ended leaves the generation to stash its step."""
        return self.leaving_for(now) < self._save_waits_s

    def is_whole(self, participants: Collection[int]) -> bool:
        return not self._absent_from(participants)

    def is_quorum(self, participants: Collection[int]) -> bool:
        return len(self._regulars) - self._absent_from(participants) >= self.least

    def is_unopposed(self, participants: Collection[int]) -> bool:
        """Whether the other ranks are too few to be training by themselves."""
        return self._absent_from(participants) < self.least

    def _absent_from(self, participants: Collection[int]) -> int:
        return len(set(self._regulars).difference(participants))

    def refusal(self, hello: Hello) -> Stop | None:
        """Why this process may not join. The job goes on without it."""
        if hello.workers != self._workers or not 0 <= hello.rank < self._workers:
            return Stop(
                f"this is rank {hello.rank} of {hello.workers}, "
                f"but the job's lead counts {self._workers} workers",
                saved_step=0,
            )
        if hello.fingerprint != self._fingerprint:
            why = f"rank {hello.rank} has another model, settings or release than the lead"
            return Stop(why, saved_step=0)
        if hello.process in self._retired and not self.may_reclaim(hello):
            return Stop(f"another process has taken over rank {hello.rank}")
        if self.launch.is_closed and not self._participates(hello):
            return TOO_LATE
        return None

    def may_reclaim(self, hello: Hello) -> bool:
        """A process that holds a part gets its rank back from one that has yet to hold any."""
        return hello.rank in self.predecessors and hello.holds_part

    def hello(self, hello: Hello) -> Mail:
        """A process has connected, or connected again: tell it where the job stands."""
        rank = hello.rank
        if self.launch.ending:
            return [(rank, self.launch.ending)]
        if hello.pod is not None:
            self._pods[rank] = hello.pod
        stays = self._participates(hello)
        if self.may_reclaim(hello):
            self._retired.discard(hello.process)
            self._processes[rank] = hello.process  # The other is a spare again, and not displaced.
            self.strays.add(rank)
            del self.predecessors[rank]
        self._senders |= {rank} if stays else set()
        self._lost_at.pop(rank, None)
        self._spared.pop(rank, None)
        self._present.pop(rank, None)
        self._leaving.pop(rank, None)
        self._blamed.discard(rank)
        before = self._processes.setdefault(rank, hello.process)
        if before != hello.process:
            self._processes[rank] = hello.process
            self._displaced.setdefault(rank, set()).add(before)
            self._apart.pop(rank, None)
            self.probation.forget(rank)
        if not self._starts:
            return [(rank, self._call)]
        if rank in self._starts and not stays:
            did = "has come back" if before == hello.process else "was restarted"
            return self.end_generation("lost-worker", f"rank {rank} {did}")
        if stays:
            return [(rank, self._ration), (rank, self._starts[rank])]
        return self._tell_resting(self.resting & {rank})

    def note_left(self, rank: int) -> Mail:
        self._looping = self._looping and self._looping - {rank}
        if self._rest and not self._looping:
            self._rest = replace(self._rest, is_over=True)
            return self._tell_resting(self.resting)
        return []

    def _tell_resting(self, ranks: set[int]) -> Mail:
        return [(rank, self._rest) for rank in sorted(ranks) if self._rest]

    def found(self, now: float, rank: int) -> None:
        if rank in self._sought:
            self._sought.remove(rank)
            self._sought_until = max(self._sought_until, now + LOST_AFTER_S)

    def hurry(self) -> None:
        """The lead before this one has hung up."""
        self._sought_until -= FINDING_S / 2
        self._reset_until = self._sought_until + RESET_SOONER_S

    def answer(self, rank: int, present: Present) -> None:
        if present.call != self.call or self._starts:
            return
        self._present[rank] = present
        if present.stashed:
            self.stop_waiting()
        elif rank in self._displaced:  # A new process has found none.
            self.strays.discard(rank)
        # A dead process's hello may arrive late, but only a live one answers.
        self._retired |= self._displaced.pop(rank, set()) - {self._processes[rank]}
        if present.last_generation and self.cause == "first":
            self._cause = "lost-worker"

    def tell_of(self, present: Present) -> Mail:
        """Ranks with `state` that are still in their step can then apply it, or give it up."""
        held = max(it.position if it else ORIGIN for it in (present.live, present.stashed))
        call = self._call
        if present.call != call.call or self._starts or call.wants_stashes:
            return []
        if call.furthest and held <= call.furthest:
            return []
        self._call = replace(call, furthest=held)
        return [(rank, self._call) for rank in self.connected - self._present.keys()]

    def note_commit(self, position: Position) -> None:
        self._committed = position

    def note_cause(self, cause: StartCause) -> None:
        """The answers show why the next generation is needed."""
        self._cause = cause

    def note_leaving(self, now: float, rank: int, is_so: bool) -> None:
        since = self._leaving.pop(rank, now)
        if is_so:
            self._leaving[rank] = since

    def disconnected(self, now: float, rank: int, silent: bool = False) -> None:
        """It may be dead, so it must answer again before a generation starts."""
        self._present.pop(rank, None)
        self._leaving.pop(rank, None)
        self._lost_at[rank] = now + LOST_AFTER_S * (not silent)
        self._silenced |= {rank} if silent else set()
        if not silent:
            self._note_hang_up(rank)
        elif not self._starts and rank not in self._apart:  # It has held up a roll call.
            self.blame(now, [rank])

    def _note_hang_up(self, rank: int) -> None:
        self.strays |= self._senders & {rank}
        self._senders.discard(rank)

    def blame(self, now: float, ranks: Collection[int], least_wait_s: float = 0.0) -> None:
        """One fault counts once, in however many ways it shows."""
        for rank in () if self._was_isolated else set(ranks) - self._blamed:
            self.probation.blame(now, rank, least_wait_s)
        self._blamed.update(ranks)

    @property
    def _was_isolated(self) -> bool:
        """If most fall silent, the fault is more likely the lead's own."""
        return 2 * len(self._silenced) > len(self._processes)

    def review(self, now: float) -> Mail:
        """Ends a generation that has lost a worker, if the others can go on."""
        lost = sorted(self.lost(now) & self._starts.keys())
        if lost and not self.launch.is_ending and self.suffice(now, self.connected):
            self.blame(now, lost)
            return self.end_generation("lost-worker", f"ranks {lost} were lost")
        return []

    def start(
        self, starts: Mapping[int, Start], purpose: CourseEvent = "train", is_alone: bool = False
    ) -> Mail:
        assert starts.keys() <= self._present.keys(), "a generation needs its workers' answers"
        self.course.on(purpose)
        self._has_started = True
        self._starts, self._is_alone, self.recovery = starts, is_alone, Recovery()
        self._senders = self._senders if is_alone else set(starts)
        self._awaited, self._blamed, self._sought = {}, self._blamed - starts.keys(), set()
        self.isolations += self._was_isolated
        self.strays, self.stashless, self._silenced, self.predecessors = set(), set(), set(), {}
        self._apart = {rank: until for rank, until in self._apart.items() if rank not in starts}
        if purpose != "save" or self._looping is None:
            self._looping = set(starts)
        if self.awake and (start := next(iter(starts.values()))):
            self._rest = Rest(start.configuration.generation, start.heirs, not self._looping)
        rationed = self.share(self._ration) if self._ration.share < 1 else ()
        return [*rationed, *starts.items(), *self._tell_resting(self.resting)]

    def ration(self, share: float) -> Mail:
        before, self._ration = self._ration, Ration(share)
        return self.share(self._ration) if self._ration != before else []

    def end_generation(self, cause: StartCause, why: str) -> Mail:
        self.course.end()
        self._cause = cause
        has_lost_one = cause == "lost-worker" or (self.launch.parting and not self.launch.fence)
        is_whole = not has_lost_one and self._starts.keys() <= self.connected
        self._call = RollCall(self.call + 1, why, self._committed, is_whole=is_whole)
        self._present = {}
        self._starts = {}
        return self._to_all(self._call)

    def ask_for_stashes(self) -> Mail:
        self._call, self._present = RollCall(self.call + 1, self.why, self._committed, True), {}
        return self._to_all(self._call)

    def release(self, saved_step: int | None, unused: int = 0) -> Mail:
        """Nothing more can be done for those that are leaving."""
        self._leaving = {}
        self.launch.on("release")
        mail = self._to_all(Released(saved_step, unused))
        return mail + self.end_generation("rejoined", "the job was saved for a pre-emption")

    def end_job(self, ending: Finished | Stop) -> Mail:
        if self.launch.ending:
            return []
        self.launch.end(ending)
        late = self.connected - self._starts.keys() if isinstance(ending, Finished) else set()
        return [(rank, TOO_LATE if rank in late else ending) for rank in self._processes]

    def share(self, news: Setback | Ration) -> Mail:
        return [(rank, news) for rank in self._starts]

    def _participates(self, hello: Hello) -> bool:
        is_known = hello.rank in self._starts and self._processes[hello.rank] == hello.process
        return is_known and (hello.call == self.call or self.launch.is_closed)

    def lost(self, now: float) -> set[int]:
        sought = self._sought if now < self._sought_until else ()
        lost = {rank for rank, at in self._lost_at.items() if at <= now and rank not in sought}
        return lost - {rank for rank, until in self._spared.items() if now < until}

    def suffice(self, now: float, participants: Collection[int]) -> bool:
        if (is_quorum := self.is_quorum(participants)) or not self.is_asked_to_save:
            return is_quorum
        return self.is_unopposed(participants) or self.leaving_for(now) >= MINORITY_WAITS_S

    def _to_all(self, message: FromLead) -> Mail:
        return [(rank, message) for rank in self._processes]

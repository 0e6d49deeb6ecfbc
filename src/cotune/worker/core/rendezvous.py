"""A gathered group: what its lead asks of the ledger, and what it then tells each rank."""

from collections import Counter
from collections.abc import Mapping
from copy import copy as shallow_copy
from itertools import cycle

from msgspec.structs import replace

from cotune.collective.core.plan import Plan
from cotune.core.configuration import Position
from cotune.core.entries import leads_to
from cotune.core.jobs import JobSpec
from cotune.worker.core.digests import latecomers
from cotune.worker.core.handover import Inventory, heirs, near, sources
from cotune.worker.core.lead_work import Begin
from cotune.worker.core.round_health import NON_FINITE_LIMIT
from cotune.worker.core.round_messages import Beginning, Held, Present, Source, Start

UNKNOWN_POD = -1


class Rendezvous:
    """`pods` are by rank, as last known. With `is_quorum`, the group can train.

    `has_time`: a save can wait for a few more steps. The last `extras` ranks may come and go.
    """

    def __init__(
        self,
        lead: int,
        answers: Mapping[int, Present],
        inventory: Inventory,
        pods: tuple[int, ...],
        spec: JobSpec,
        launch: int,
        is_asked_to_save: bool,
        is_quorum: bool,
        has_time: bool,
        extras: int = 0,
    ) -> None:
        self.gathered, self.is_asked_to_save = answers, is_asked_to_save
        self.after, self.launch = newest_of(answers)
        self.launch = self.launch or launch
        newest = (each for each in answers.values() if each.last_generation == self.after)
        live, setbacks = inventory.live, max((each.setbacks for each in newest), key=len)
        self.setbacks = () if live and live.has_outlived(setbacks) else setbacks
        # A further step shows whether the weights are sound, unless enough have failed to.
        self.has_diverged = len(self.setbacks) >= NON_FINITE_LIMIT
        has_time &= not any(each.is_overdue for each in answers.values())
        is_untried = inventory.is_in_doubt or (has_time and live and live.wants_proof)
        tries_first = is_untried and not self.has_diverged and is_quorum
        # The generation is only to save the state.
        self.saving = is_asked_to_save and not tries_first
        # A transfer may outlast a signal's grace. So a save waits for one only for a while, and
        # only if the rank has a part of its own to add. None can be made without a rank's `state`.
        behind = inventory.behind if self.saving and not inventory.has_rank_state else set()
        adding = {rank for rank in behind if answers[rank].live}
        self.awaited = {rank for rank in behind if rank == lead or (has_time and rank in adding)}
        if left_out := behind - self.awaited:
            answers = {rank: its for rank, its in answers.items() if rank not in left_out}
            inventory = inventory.of(answers)
        self.answers, self._inventory, self.lost = answers, inventory, inventory.lost
        led = (rank for rank in answers if rank != lead)
        self.participants = (lead, *sorted(led, key=lambda rank: answers[rank].is_unfinished))
        told = [(its.last_generation, its.last_pods) for its in answers.values() if its.last_pods]
        last = max(told)[1] if told and UNKNOWN_POD in pods else pods
        known = [answers[r].pod if r in answers else pod for r, pod in enumerate(last)]
        # One that has never come is counted in the pods of those that do its work.
        stand_ins = cycle(answers[rank].pod for rank in sorted(answers))
        self.pods = tuple(next(stand_ins) if pod == UNKNOWN_POD else pod for pod in known)
        self._old_pods, self.beginning = set(pods), beginning_of(answers)
        self.absent = tuple(rank for rank in range(len(pods)) if rank not in answers)
        # With the absent ranks, so that the tuner sees the same job through a fault. An extra one
        # may never return, so it counts among the regular ones, and keeps no other link booked.
        regulars = self.pods[: len(pods) - extras]
        hosts, others = cycle(regulars), range(len(regulars), len(pods))
        borrowed = (self.pods[rank] if rank in answers else next(hosts) for rank in others)
        sizes = dict(Counter((*regulars, *borrowed)))
        self.spec = replace(spec.placed(sizes), first_pod=self.pods[0])
        self.plan, self.may_rest = self._plan(), False

    @property
    def awake_pods(self) -> frozenset[int]:
        """If the others rest. Scripts evaluate, log and save on rank 0, so its pod does not."""
        # Only a step of all ranks can say what is wrong with their data.
        has_other_data = len({its.first_data for its in self.answers.values()} - {0}) > 1
        needs_all = self._inventory.has_rank_state or has_other_data
        needed = self.participants if needs_all else (0, self.participants[0])
        return frozenset(self.pods[rank] for rank in needed)

    @property
    def sure_to_work(self) -> dict[int, Present]:
        """A request names only their doors, as a vacant one is to prove its generation over."""
        pods, answers = self.awake_pods, self.gathered.items()
        return {rank: its for rank, its in answers if its.pod in pods or not self.may_rest}

    def awake_part(self, begin: Begin) -> "Rendezvous | None":
        """The ranks of those pods, unless the others are needed, or must get the job's end."""
        live, pods = self._inventory.live, self.awake_pods
        is_ending = live and live.finished and not self.saving
        rests = begin.configuration.setting.kind.rests and not begin.configuration.why_empty
        if not (rests and self.may_rest) or is_ending:
            return None
        part = shallow_copy(self)
        part.participants = tuple(rank for rank in self.participants if self.pods[rank] in pods)
        part.answers = {rank: its for rank, its in self.answers.items() if its.pod in pods}
        part._inventory, part.awaited = (
            self._inventory.of(part.answers),
            self.awaited & {*part.answers},
        )
        part.absent = tuple(rank for rank in range(len(self.pods)) if rank not in part.answers)
        part.plan = part._plan()
        if not begin.carried:
            return part if part.giver(begin) == self.giver(begin) else None
        # Streaming pods must unite first.
        has_state = live and not live.pods and part._inventory.live == live
        return part if has_state and part._inventory.is_live(begin.carried) else None

    def _plan(self) -> Plan:
        machines, size = _machines(self.answers, len(self.pods)), self.spec.gradient_bytes
        return Plan(self.pods, size, self.participants, machines, self._inventory.slices)

    @property
    def held(self) -> tuple[Position | None, Position | None]:
        """After a loss that was not finite, either may be trained on, to see, but neither saved."""
        if self._would_save_in_doubt:
            return None, None
        live, copy = self._inventory.live, self._inventory.copy
        # To save a copy would give up the later step, which all pods may yet stash.
        if copy and self.saving and (copy.in_doubt or self.lost == "pod-state"):
            copy = None
        return live.position if live else None, copy.position if copy else None

    @property
    def stashed(self) -> Position | None:
        stashed = self._inventory.stashed
        return stashed.position if stashed and not self._would_save_in_doubt else None

    @property
    def suspects(self) -> list[int]:
        """The new ranks that a refusal of this group is most likely about."""
        new = [rank for rank in self.participants if self.answers[rank].is_new]
        old_pods = {its.pod for its in self.answers.values() if not its.is_new} | self._old_pods
        moved = [rank for rank in new if self.answers[rank].pod not in old_pods]
        return moved or (new[:1] if self.participants[0] in new else new)

    def senders(self, near_pods: frozenset[int] | None) -> dict[int, Present]:
        """The ranks that may go on with an upload. None may if the last snapshot is due."""
        live = self._inventory.live
        if self.saving or not live or live.finished:
            return {}
        return {
            rank: answer
            for rank, answer in self.answers.items()
            if near_pods is None or answer.pod in near_pods or self.plan.share(rank)
        }

    @property
    def stashed_life(self) -> int:
        return self._inventory.stashed.life if self._inventory.stashed else 0

    @property
    def _would_save_in_doubt(self) -> bool:
        return self.saving and bool(self.setbacks or self._inventory.is_in_doubt)

    def carried(self, begin: Begin, rank: int) -> Held | None:
        if begin.carried is None:
            return None
        generation, apart = begin.configuration.generation, self._may_stay_apart(begin)
        return self._inventory.carried(begin.carried, apart, generation, self.pods[rank])

    def absent_parts(self, begin: Begin) -> dict[int, bytes]:
        """What stands for the own parts of absent ranks in a checkpoint."""
        lacking = self._inventory.lacking_own_part(begin.carried)
        return {rank: lacking[rank] for rank in self.absent if rank in lacking}

    def giver(self, begin: Begin) -> int | None:
        """The rank whose weights, buffers and order all begin with; None if none has the job's."""
        if begin.carried or begin.checkpoint:
            return self.participants[0]
        holder = start_holder(self.answers, by_pod := bool(self._inventory.slices))
        # The lead's script may have made the very same, which it finds out as it opens.
        return self.participants[0] if holder is None and self.beginning and not by_pod else holder

    def redone(self, begin: Begin) -> int:
        """The micro-batches of the first step, if it was aborted after some pod's update."""
        live, apart = self._inventory.live, begin.configuration.setting.kind.pods_differ
        return live.updated if live and live.position == begin.carried and apart else 0

    def _may_stay_apart(self, begin: Begin) -> bool:
        """Only a summed step calls for uniting pods, and they first settle in a generation."""
        live = self._inventory.live
        waits = live and (live.finished or live.spread)
        takes_no_step = self.saving or begin.configuration.why_empty
        return begin.configuration.setting.kind.pods_differ or bool(takes_no_step or waits)

    def starts(self, call: int, begin: Begin, may_go_alone: bool = False) -> dict[int, Start]:
        answers, plan = self.answers, self.plan
        stored = begin.checkpoint.shards if begin.checkpoint else ()
        holders: list[set[int]] = [set()] * len(stored)
        if begin.carried:
            holders = self._inventory.holders(begin.carried, self._may_stay_apart(begin))
        carried = {pod: self.carried(begin, its.head) for pod, its in plan.pods.items()}
        slices = self._inventory.slices and len(holders) - 2  # A checkpoint may be of another mesh.
        givers = [sources(plan, index, ranks, slices) for index, ranks in enumerate(holders)]
        all_doors = {rank: answer.ports.door for rank, answer in answers.items()}
        doors, near_lead = heirs(all_doors, self.pods), near(plan.lead, all_doors, self.pods)
        lacking = self._inventory.lacking_own_part(begin.carried)
        landing = self._inventory.landing if self._inventory.is_live(begin.carried) else set()
        pieces = sources(plan, 0, self._inventory.landed) if landing else {}
        if lagging := self._inventory.lagging(begin.carried):
            pieces = sources(plan, 0, set[int]().union(*lagging.values()))

        live, optimizers = self._inventory.live, dict[int, dict[int, int]]()
        if live and live.apart and (held := carried[self.pods[plan.lead]]) and not held.apart:
            is_taken_up = held.shards is None  # Or else the job goes back to a copy.
            optimizers = self._inventory.optimizer_sources(plan) if is_taken_up else {}

        takers, giver = set[int]().union(*givers), self.giver(begin)
        assert giver is not None
        moment = self._inventory.moment(begin.carried)
        late = latecomers(answers)

        def sources_of(rank: int) -> tuple[Source | None, ...]:
            if rank not in takers:
                return (None,) * len(givers)
            own = [by_rank.get(rank) for by_rank in givers]
            return tuple(map({it: self._source(it, rank) for it in set(own)}.get, own))

        def start(rank: int) -> Start:
            ports = {peer: answers[peer].ports for peer in plan.peers(rank) if peer < rank}
            return Start(
                call,
                self.launch,
                begin.configuration,
                begin.checkpoint,
                carried[self.pods[rank]],
                self.pods,
                self.participants,
                {peer: its.exchange for peer, its in ports.items()},
                sources_of(rank),
                doors,
                lacking.get(rank),
                {peer: its.in_pod for peer, its in ports.items() if its.in_pod},
                self.saving,
                rank in landing,
                self._source(pieces.get(rank), rank),
                begin.life,
                begin.upload,
                self._source(self._above(rank), rank),
                _has_stashed_part(answers[rank], begin, carried[self.pods[rank]]),
                plan.machine_of,
                near_lead if rank in doors else {},
                self.pods[rank] in lagging,
                giver=giver,
                moment=moment,
                has_latecomers=bool(late),
                is_latecomer=rank in late,
                beginning=self.beginning,
                has_rank_state=self._inventory.has_rank_state,
                overrides=begin.overrides,
                may_go_alone=may_go_alone,
                optimizers={n: self._source(it.get(rank), rank) for n, it in optimizers.items()},
            )

        return {rank: start(rank) for rank in self.participants}

    def _above(self, rank: int) -> int | None:
        """Its pod's head, and above that the lead."""
        head, lead = self.plan.pod(rank).head, self.plan.lead
        return None if rank == lead else lead if rank == head else head

    def _source(self, giver: int | None, rank: int) -> Source | None:
        if giver is None:
            return None
        return Source(self.answers[giver].ports.relay, self.pods[giver] != self.pods[rank])


def _machines(answers: Mapping[int, Present], workers: int) -> tuple[int, ...]:
    """By rank, one rank of its machine. It is empty if no two share one."""
    found = {rank: its.ports.machine for rank, its in answers.items() if its.ports.machine}
    named = {machine: rank for rank, machine in found.items()}
    if len(named) == len(found):
        return ()
    return tuple(named[found[rank]] if rank in found else rank for rank in range(workers))


def _has_stashed_part(answer: Present, begin: Begin, carried: Held | None) -> bool:
    """A stash that an earlier launch did not find is of a path that the job has left."""
    stashed, state = (
        answer.stashed,
        begin.carried or (begin.checkpoint and begin.checkpoint.position),
    )
    if not (stashed and state and answer.has_own_part and stashed.life == begin.life):
        return False
    if carried and carried.progress == stashed.progress:
        return True
    progress = stashed.progress
    return progress[1] == state[1] and leads_to(progress, state, dict(begin.handovers))


def start_holder(answers: Mapping[int, Present], by_pod: bool = False) -> int | None:
    """One that has begun the job before, or else rank 0, as only its script need load weights.

    `by_pod`: each rank of a pod holds a slice of those.
    """
    lacking = {its.pod for its in answers.values() if by_pod and not its.has_start}
    held = (rank for rank, its in answers.items() if its.has_start and its.pod not in lacking)
    return min(held, default=0 if 0 in answers else None)


def beginning_of(answers: Mapping[int, Present]) -> Beginning | None:
    told = {its.last_generation: its.beginning for its in answers.values() if its.beginning}
    return told[max(told)] if told else None


def newest_of(answers: Mapping[int, Present]) -> tuple[int, int]:
    """The last generation that any has been in, and its launch."""
    return max(((each.last_generation, each.launch) for each in answers.values()), default=(0, 0))

"""One job, its cluster and its launcher, in virtual time.

Each excuse of the judges names its promise, as journal/the-explorers-excuses.md quotes them.
"""

from __future__ import annotations

import contextlib
import math
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Hashable, Sequence
from functools import partial
from itertools import count
from pathlib import Path
from types import SimpleNamespace
from typing import Any, TypeVar
from unittest import mock

from msgspec.structs import replace

from cotune.collective import OpenExchange
from cotune.controller.core.status import job_status
from cotune.core.configuration import REST, Position, Setting
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.core.messages import REDONE_STEPS
from cotune.core.tickets import Address, StoreAccess, Ticket
from cotune.history.events import (
    FORMAT,
    AnyEvent,
    EntrySaved,
    GenerationAsked,
    GenerationEntered,
    RecipeDeclared,
    RoundApplied,
    RunStarted,
    SpineCounted,
    StepMeasured,
)
from cotune.worker import run_worker
from cotune.worker.core.life import Machine
from cotune.worker.membership.notice import Notice
from cotune.worker.placement import GRACE_S, Placement
from cotune.worker.recovery.stash import Label
from rigs.explorer.cluster import Cluster, Folder, Relay, Store, Uplink
from rigs.explorer.exchange import Exchange
from rigs.explorer.hindrances import CALM_S, LOOK_EVERY_S, Absences, Looks
from rigs.explorer.loop import Process, VirtualLoop
from rigs.explorer.machines import Memory, NamedMachine, SharingExchange
from rigs.explorer.model import StreamingModel
from rigs.explorer.network import CONTROLLER, SPARE_PORTS_APART, Blocks, Network
from rigs.explorer.network import STORE as STORE_NODE
from rigs.explorer.rank_state import StatefulModel
from rigs.toy import JOB, Toy, toy_spec

E = TypeVar("E")
INTERVAL_S = 0.5
PATIENCE_S = 60.0
CAPACITY = 1e8
UNKNOWN_POD = 99
POD_AWAITED_S, HOLDER_AWAITED_S, OWN_HOLDER_AWAITED_S = 60.0, 8.0, 120.0
UNEXPLAINED_S, HANG_FOUND_S = 40.0, 20.0
# A worker may take this long to notice that it is cut off.
_NOTICED_S = 6.0
HARMLESS = {"slow_down", "slow_store", "evaluate"}
STORE = StoreAccess(endpoints=(), bucket="", region="", own_network=True)
TICKET = Ticket(
    job=JOB, key=b"", controllers=(Address("", 0),), store=STORE, control_interval=INTERVAL_S
)


class Worker:
    """One process. `launch` tells apart copies of the whole job, each with its own lead."""

    def __init__(self, world: World, rank: int, launch: int) -> None:
        self.rank, self.launch = rank, launch
        self.process = Process(world.loop, len(world.workers))
        self.model = (StatefulModel if world.has_rank_state else StreamingModel)(world, rank)
        lives = 1 + sum(worker.rank == rank for worker in world.workers)
        self.mistake, self.born_at = world.mistakes.get((rank, lives)), world.loop.time()
        self.model.cannot_load = self.mistake == "failed load"
        self._exchange: OpenExchange = partial(Exchange, world.network, world.exchanges)
        self.machine = str(rank % world.machines) if world.machines else None
        self.misread: list[int] = []
        if self.machine:
            memory = Memory(len(self.model.gradient), partial(world.on_access, self))
            self._exchange = partial(SharingExchange, memory, world.network, world.exchanges)
            self.misread = memory.misread
            self.process.on_death.append(memory.free)
        self._world, self._notice = world, Notice(self._on_released)
        self._stays, self._signalled_at = False, 0.0
        self.unsaved, self.away_s, self.silences = 0, 0.0, Absences()
        # When it last began and ceased to be out of the controller's reach.
        self.cut_off = 0.0, 0.0
        self.is_unsaved_on_disk = False
        # When a fault that P15 lists stood in the way of its save; and its own hang, of any.
        self.hindrances, self.hangs = Looks(), Looks()
        self._disk = world.disks.setdefault(Path(str(rank)), {})
        if (before := world.ranks.get(rank)) and before.has_stashed:
            self.model.applied = before.model.applied
        self._inherited, self.returned = self.model.applied, False
        self.error: Exception | None = None
        self.ended_at = math.inf
        self.process.on_death.append(lambda: setattr(self, "ended_at", world.loop.time()))
        placement = Placement(
            ticket=world.ticket,
            rank=rank,
            workers=len(world.pods),
            extras=world.extras,
            pod=UNKNOWN_POD if self.mistake == "unknown pod" else world.pods[rank],
            lead=Address("lead", 1 + launch),
            spare_ports=tuple(1 + launch + n * SPARE_PORTS_APART for n in range(1, 8)),
            host=world.hosts.get(rank, f"worker {rank}"),
            history=Path("in memory"),
            checkpoint_every=world.checkpoint_every,
            patience=PATIENCE_S,
            quorum=world.quorum,
            stash=Path(str(rank)),
            machine=self.machine,
        )
        world.loop.create_task(self._run(world, placement), context=self.process.context)

    def pre_empt(self, stays: bool = False) -> None:
        """SIGTERM. If it `stays`, the script's own handler returns."""
        self._stays = stays
        if not self._notice.given:
            self._signalled_at = self._world.loop.time()
        self.process.after(0, self._notice.give)
        if not stays:
            self._world.at(GRACE_S, self._run_out_of_grace, self._world.loop.time())

    @property
    def has_stashed(self) -> bool:
        applied = self.model.applied
        return bool(applied and not self.process.alive and self._has_on_disk(applied[1]))

    def has_state_of(self, step: int) -> bool:
        return self.holds_in_memory(step) or self._has_on_disk(step)

    def may_hold_part_of(self, step: int) -> bool:
        _, applied = self.model.applied or (0, 0)
        return applied >= step - 1 and bool(applied or self.model.has_joined)

    def holds_in_memory(self, step: int) -> bool:
        return self.process.alive and self.model.state.step == step

    def _run_out_of_grace(self, since: float) -> None:
        # W10: a process that is paused as its grace ends can write neither store nor stash.
        world, process = self._world, self.process
        if process.running and process.woke_at < world.loop.time() - CALM_S and self._notice.waits:
            # P15: faults that it lists have taken half of the grace. They also left no gap that a
            # save fits in, or kept a put that began in time from the store until the end.
            hangs = [it.hangs for it in world.workers if it.process.alive]
            calm_s = self.hindrances.longest_calm_s(since, world.loop.time(), *hangs)
            was_hindered = self.hindrances.seconds_since(since, *hangs) >= GRACE_S / 2
            was_hindered &= calm_s < world.save_s or any(
                since <= began < since + GRACE_S / 2 and until >= since + GRACE_S - CALM_S
                for began, until in world.cluster.cut_off_puts.items()
            )
            is_store_late = any(
                since <= began < since + GRACE_S / 2 and until >= since + GRACE_S
                for began, until in world.cluster.delayed_puts
            )
            # W10: a script that no other can stand in for was busy, with no snapshot, until too
            # late. Only a rank whose own script is busy even now may leave no stash.
            now = world.loop.time()
            was_withheld = bool(world.withheld.seconds_since(now - world.save_s))
            if not (was_withheld and self.model.withholds_state):
                self._note_unsaved(may_stash=was_hindered or is_store_late or was_withheld)
        self._exit()

    def _on_released(self) -> None:
        # P15: the store refuses it. That may be on its way to the worker as the signal comes.
        is_refused = self._world.cluster.refused_at >= self._signalled_at - 2
        self._note_unsaved(may_stash=is_refused)
        self.process.after(0.01, self._notice.withdraw if self._stays else self._exit)

    def _note_unsaved(self, may_stash: bool) -> None:
        applied, world = self.model.applied, self._world
        # P15: a streaming pod, or a rank with `state`, is out of touch even now.
        may_stash |= bool(world.parts_away.seconds_since(world.loop.time() - CALM_S))
        may_stash |= applied == self._inherited  # That stash was judged when it was left.
        if applied and applied[1] > world.saved_step and not world.may_not_save(applied):
            self.is_unsaved_on_disk = self._has_on_disk(applied[1])
            self.unsaved = 0 if may_stash and self.is_unsaved_on_disk else applied[1]

    def _has_on_disk(self, step: int, since: int = 0) -> bool:
        shards = (label for label in self._disk if label.index < label.state.shards)
        states = (label.state for label in shards if label.state.position[0] >= since)
        held = Counter(state for state in states if state.position[1] >= step)
        return self.model.shards in held.values()

    def _exit(self) -> None:
        if self.process.alive:
            self.process.kill()
            self._world.restart(self, self.away_s + 2 * self._world.random.random())

    async def _run(self, world: World, placement: Placement) -> None:
        try:
            kinds = {"mirrors": world.mirrors, "twins": world.network.has_twins}
            spec = toy_spec(values=world.values, streams=world.streams, **kinds)
            if world.rests:
                offered = (*spec.offered, *(Setting(32, it, landing=REST) for it in (1, 2)))
                spec = replace(spec, offered=offered, harmless=offered)
            await run_worker(placement, spec, self.model, self._exchange, self._notice)
            self.returned = True
        except Exception as error:
            if not self.process.alive:
                return  # It was killed, and the loop is only tidying up.
            self.error = error
        self.entries_at_end = len(world.cluster.entries)
        step = self.model.applied[1] if self.model.applied else 0
        # Its last step is in the store, or on its disk.
        self.left_it = step <= world.saved_step or self._has_on_disk(step)
        self.process.kill()
        world.exited(self)


class World:
    def __init__(
        self,
        seed: int,
        pods: Sequence[int],
        steps: int,
        *,
        step_s: float = 0.2,
        checkpoint_every: float = 2.0,
        ticket: Ticket = TICKET,
    ) -> None:
        self.pods, self.steps, self.step_s = pods, steps, step_s
        self.checkpoint_every, self.ticket = checkpoint_every, ticket
        self.random = random.Random(seed)
        self.loop = VirtualLoop()
        self.network = Network(self.loop, self.random)
        links = tuple(LinkSpec(pod, CAPACITY, monitored=False) for pod in sorted(set(pods)))
        fleet = FleetSpec(links, INTERVAL_S, "restless")
        self.events: list[AnyEvent] = [
            RunStarted(0.0, FORMAT, "simulated", "explorer", fleet, (JOB,))
        ]
        self.cluster = Cluster(self.network, fleet, self._on_saved)
        # Generations that were given to another side before a lone pod's time was up.
        self.unawaited: set[int] = set()
        # Generations that began behind a step that a process within everyone's reach held.
        self.passed_over: list[tuple[int, Worker]] = []
        # Checkpoints that the ledger named as its newest while the store lacked a shard.
        self.collected: set[Position] = set()
        self.exchanges: dict[Address, Exchange] = {}
        # Each rank has a machine to itself.
        self.disks: dict[Path, dict[Label, bytes]] = {}
        # Every process there has been; and by rank, those that the launcher knows of.
        self.workers: list[Worker] = []
        self.ranks: dict[int, Worker] = {}
        self.launch = 0
        # By rank, an address that it shares with another.
        self.hosts: dict[int, str] = {}
        self.faults: set[str] = set()
        self.restarts_failed = self.streams = self.mirrors = self.has_rank_state = False
        self.rests = False
        # By rank, the steps in which its mirrored gradient, or each that it predicts, is wrong.
        self.slips: dict[int, Collection[int]] = {}
        # What the job says that it has. This sets the numbers of gateways and shards.
        self.values = 8
        # The most in each pod, if workers share memory; and faults that wait for an access to it.
        self.machines = 0
        self.ambushes: list[Callable[[Worker], None]] = []
        self.quorum, self.elastic, self.extras = 0.5, True, 0
        # By rank, and the number of its process: "unknown pod" or "failed load".
        self.mistakes: dict[tuple[int, int], str] = {}
        self.slowness: dict[int, float] = {}
        # By rank, what each of its summed updates takes.
        self.slow_updates: dict[int, float] = {}
        self.first_weights: Callable[[int], int] = lambda rank: 0
        # The newest (generation, step) that any worker has begun.
        self.front = (0, 0)
        self.bad_batches: set[tuple[int, int]] = set()
        self.poison: dict[tuple[int, int], int] = {}
        self.long_steps: dict[tuple[int, int], float] = {}
        # By rank, how long its next micro-batch hangs.
        self.hangs: dict[int, float] = {}
        # By rank, how long its script stays away before its next step.
        self.evaluations: dict[int, float] = {}
        # The script passes `evaluate`. If not, it calls `step_done()` before it evaluates.
        self.repeats_evaluations = True
        # If not, it does neither, and so has no snapshot to give while it is busy.
        self.marks_steps = True
        # By step, whether some loss was not finite when it was last taken.
        self.was_skipped: dict[int, bool] = {}
        # By pod, those of all its workers: without hangs, and with them.
        self._pod_absences = defaultdict[int, Absences](Absences)
        self._pod_hangs = defaultdict[int, Absences](Absences)
        # When a streaming pod, or a rank with `state`, was out of touch.
        self.parts_away = Looks()
        # By rank, when no leader could have told it anything.
        self.unled = defaultdict[int, Looks](Looks)
        # When scripts with no snapshot kept some part of the last step from any save.
        self.withheld = Looks()
        # By step, the shares for which some pod has updated.
        self.shares: dict[int, list[dict[int, float]]] = defaultdict(list)
        # By step, the pods that last took it, if they streamed; and in which generation.
        self.streamed_by: dict[int, tuple[int, ...]] = {}
        self.streamed_in: dict[int, int] = {}
        # When the job had long stood still and `status` gave no reason, and the state that it gave.
        self.unexplained: list[tuple[float, str]] = []
        self._shown = self.front, 0.0
        self.transitions: Counter[str] = Counter()
        self._sent = dict.fromkeys(pods, 0.0)

    def at(self, seconds: float, callback: Callable[..., object], *args: Any) -> None:
        Process(self.loop, None).after(seconds, callback, *args)

    def between(self, sources: Collection[int], targets: Collection[int]) -> Blocks:
        """What these ranks' machines send to those, whichever processes run on them."""

        def rank(node: Hashable) -> int | None:
            return self.workers[node].rank if isinstance(node, int) else None

        return lambda source, target: rank(source) in sources and rank(target) in targets

    def link_of(self, pod: int, controllers_pod: int | None = None) -> Blocks:
        """All that crosses its link to the spine."""

        def is_inside(node: Hashable) -> bool:
            if isinstance(node, int):
                return self.pods[self.workers[node].rank] == pod
            return node == CONTROLLER and pod == controllers_pod

        return lambda source, target: is_inside(source) != is_inside(target)

    def on_access(self, worker: Worker) -> None:
        if self.ambushes and self.ranks[worker.rank] is worker and self.random.random() < 0.3:
            self.at(0, self.ambushes.pop(), worker)

    def start(self, rank: int) -> None:
        """A launcher starts nothing once a rank of its own has ended well. Nor does a new one."""
        own = [worker for worker in self.workers if worker.launch == self.launch]
        has_begun = any(worker.model.has_joined for worker in own)
        if not any(worker.returned for worker in (own if has_begun else self.workers)):
            self.ranks[rank] = Worker(self, rank, self.launch)
            self.workers.append(self.ranks[rank])

    def restart(self, worker: Worker, delay: float) -> None:
        self.at(delay, self._replace, worker)

    def _replace(self, worker: Worker) -> None:
        if self.ranks[worker.rank] is worker:
            self.start(worker.rank)

    def kill(self, rank: int, back_after: float) -> None:
        worker = self.ranks[rank]
        if worker.process.alive:
            worker.process.kill()
            self.restart(worker, back_after)

    @property
    def saved_step(self) -> int:
        checkpoint = self.cluster.entries[-1].checkpoint if self.cluster.entries else None
        return checkpoint.step if checkpoint else 0

    @property
    def save_s(self) -> float:
        """W8 gives a save a fifth of the grace. A slow store also takes its time for each shard."""
        return GRACE_S / 5 + self.cluster.upload_s * (Toy.shards + 1)

    def may_not_save(self, held: Position) -> bool:
        """Whether that step may have been given up for a reason."""
        generation, step = held
        # P13: only a further step can vouch for one with no finite loss, and a fault may bar that.
        is_skipped = self.was_skipped.get(step)
        if is_skipped and self.faults - HARMLESS - {"bad_batch", "pre_empt_all", "relaunch"}:
            return True
        # A later generation has left that step or gone on from it, and was judged as it began.
        stepped = any(e.measurement.generation > generation for e in self.of(StepMeasured))
        went_back = any(each > generation for each in self.cluster.went_back)
        # W10: the weights have gone bad.
        states = (it.model.state for it in self.workers if it.model.applied == held)
        is_bad = any(state.doomed_from is not None for state in states)
        return stepped or went_back or is_bad or self._lacks_part_of(step)

    def _lacks_part_of(self, step: int) -> bool:
        return self._lacks_rank_state(step) or self._lacks_pod_state(step)

    def _lacks_pod_state(self, step: int) -> bool:
        """X28: some pod that streamed that step has lost its last worker, and left no stash."""
        # An earlier generation's stash of a later step is of a path that the job has left.
        since = self.streamed_in.get(step, 0)

        def has_it(worker: Worker) -> bool:
            state, updates = (
                worker.model.state,
                (it for it in worker._disk if it.index == it.state.shards),
            )
            can_land = worker.holds_in_memory(step - 1) and bool(state.updated)
            can_land |= any(it.state.position == (since, step - 1) for it in updates)
            return can_land or worker.holds_in_memory(step) or worker._has_on_disk(step, since)

        holding = {self.pods[it.rank] for it in self.workers if has_it(it)}
        return not holding.issuperset(self.streamed_by.get(step, ()))

    def has_waited_for_part_of(self, step: int) -> bool:
        """X29: a paused or cut-off pod is waited for up to 60 s, or half of `checkpoint_every`.

        W18, X28: a hung worker is set aside only after 20 s, and a pod's last then costs steps.
        """
        wait_s = min(POD_AWAITED_S, self.checkpoint_every / 2)
        pods = self.streamed_by.get(step, ())
        return any(
            self._pod_absences[pod].have_lasted(wait_s)
            or self._pod_hangs[pod].have_lasted(max(wait_s, HANG_FOUND_S))
            for pod in pods
        )

    def _lacks_rank_state(self, step: int) -> bool:
        """W15: some rank has its `state` of that step neither in memory nor on its disk."""
        holders = (worker.rank for worker in self.workers if worker.has_state_of(step))
        return self.has_rank_state and len(set(holders)) < len(self.pods)

    def exited(self, worker: Worker) -> None:
        if worker.error and self.restarts_failed:
            self.restart(worker, self.random.random())

    def run(self, deadline: float = 600.0) -> bool:
        """Until no process is left. Returns False if the deadline came first."""
        ended: list[bool] = []

        def look() -> None:
            self._count_bytes()
            self._look_at_status()
            self._note_faults()
            idle = not any(worker.process.alive for worker in self.workers)
            failed = any(worker.error for worker in self.workers) and not self.restarts_failed
            settled = failed or any(worker.returned for worker in self.workers)
            if idle and settled:
                ended.append(True)
            self.at(LOOK_EVERY_S, look)

        self.cluster.fail_over(0)
        for rank in range(len(self.pods) - self.extras):
            self.at(0, self.start, rank)
        self.at(0, look)
        with self._stand_ins(), contextlib.closing(self.loop):
            self.loop.run_until(lambda: ended or self.loop.time() > deadline)
            self.restarts_failed = False
            self.events = list(self.events)
        return bool(ended)

    def of(self, kind: type[E]) -> list[E]:
        return [event for event in self.events if isinstance(event, kind)]

    def _on_saved(self, event: EntrySaved) -> None:
        self.events.append(event)
        begun, saved = event.entry.configuration, event.entry.checkpoint
        if saved and any(shard.key not in self.cluster.objects for shard in saved.shards):
            self.collected.add(saved.position)
        _, last = max((it.model.applied for it in self.workers if it.model.applied), default=(0, 0))
        is_behind = event.entry.kind == "generation" and begun.effective_step <= last
        if is_behind and (self._lacks_part_of(last) or self.has_waited_for_part_of(last)):
            self.cluster.went_back.add(begun.generation)
        if event.entry.kind != "generation":
            return
        for worker in self.workers:
            held = worker.model.applied if worker.process.alive else None
            # P3: steps taken alone do not count while no leader hears of them.
            if held and worker.silences.have_lasted(0):
                lone = self.taken_alone()
                is_ahead = held in lone and held[1] >= begun.effective_step + REDONE_STEPS
                if is_ahead and self._awaits_lone(worker, event):
                    self.unawaited.add(begun.generation)
                held = next(it for n in count() if (it := (held[0], held[1] - n)) not in lone)
            # W11: one step may be done again.
            is_ahead = held and held[1] >= begun.effective_step + REDONE_STEPS
            if not (held and is_ahead and worker.model.has_stepped) or self.may_not_save(held):
                continue
            wait_s = self._holder_awaited_s(held, begun.effective_step, worker.silences.began_at)
            if not worker.silences.have_lasted(wait_s):
                self.passed_over.append((begun.generation, worker))

    def _awaits_lone(self, worker: Worker, event: EntrySaved) -> bool:
        """P3: the other pods await a lone one for as long as they were cut off."""
        now, (generation, _) = self.loop.time(), worker.model.applied
        asked = self.of(GenerationAsked)[-1]
        if asked.cause == "pre-empted" or (event.entry.carried or (0,))[0] != generation:
            return False
        stepped_at = {it.rank: it.at for it in self.of(RoundApplied)}
        waits = []
        for it in self.workers:
            is_other = it.process.alive and self.pods[it.rank] != self.pods[worker.rank]
            if is_other and (it.model.applied or (0,))[0] == generation:
                began, ended = it.cut_off
                cut_off_s = min(ended - max(began, stepped_at[it.rank]), OWN_HOLDER_AWAITED_S)
                waits.append(cut_off_s > _NOTICED_S and now < ended + cut_off_s - _NOTICED_S)
        return bool(waits) and all(waits)

    def taken_alone(self) -> set[Position]:
        """P3: with `mirror=True`, the steps of the lead's pod that the generation's others lack."""
        pods, takers = defaultdict(set), defaultdict(set)
        needs_all = self.has_rank_state or not self.elastic or self.quorum == 1
        for each in self.of(GenerationEntered) if self.mirrors and not needs_all else ():
            pods[each.generation].add(self.pods[each.rank])
        for each in self.of(RoundApplied):
            takers[each.stamp.generation, each.stamp.step].add(self.pods[each.rank])
        # Only a lead measures a step.
        led = {(it.measurement.generation, it.measurement.step) for it in self.of(StepMeasured)}
        return {it for it in led if len(takers[it]) == 1 < len(pods[it[0]])}

    def _holder_awaited_s(self, held: Position, first: int, silent_at: float) -> float:
        """W24: 120 s of silence within one launch, and in a new one as long as the steps took.

        P9: those that it took while no leader could hear it do not count.
        """
        *_, begun = (it for it in self.of(RecipeDeclared) if it.generation == held[0])
        asking = {it.launch for it in self.of(GenerationAsked) if it.at > begun.at}
        if asking == {begun.launch}:
            return OWN_HOLDER_AWAITED_S
        heard = (it.measurement for it in self.of(StepMeasured) if it.at < silent_at)
        took_s = {it.step: it.step_s for it in heard if first <= it.step <= held[1]}
        return min(max(HOLDER_AWAITED_S, sum(took_s.values())), OWN_HOLDER_AWAITED_S)

    def _look_at_status(self) -> None:
        now, leader = self.loop.time(), self.cluster.leader
        job = leader.controller.jobs.get(JOB) if leader else None
        # A real leader forgets a job that has never begun, once its lead's connection has lapsed.
        is_known = job and (job.number or any(each.connected for each in self.cluster.uplinks))
        if not is_known or self.front != self._shown[0]:
            self._shown = self.front, now
        elif now - self._shown[1] > UNEXPLAINED_S / 2:
            status = job_status(job, leader._now())
            if status.standstill or status.state not in ("running", "starting", "restarting"):
                self._shown = self.front, now - UNEXPLAINED_S / 2
            elif now - self._shown[1] > UNEXPLAINED_S + 3 * self._longest_compute_s():
                self.unexplained.append((now, status.state))

    def _longest_compute_s(self) -> float:
        return max((it.measurement.compute_s for it in self.of(StepMeasured)[-8:]), default=0.0)

    def _note_faults(self) -> None:
        cluster, now = self.cluster, self.loop.time()
        live = [it for it in self.workers if it.process.alive]
        nodes = [it.process.node for it in live]
        lacks_ledger = bool(not cluster.leader or cluster.doubt or cluster.loss)
        lacks_ledger |= not self._reaches(CONTROLLER, nodes)
        for worker in live:
            # W24: a leader hears a holder only through its lead.
            node = worker.process.node
            leads = (lead for lead in cluster.holding_leads if self._reaches(node, [lead]))
            is_heard = worker.process.running and self._reaches(CONTROLLER, [node, *leads])
            worker.silences.note(now, not is_heard, lacks_ledger)
            self.unled[worker.rank].note(now, not (is_heard and cluster.leader) or cluster.loss > 0)
            if not self._reaches(CONTROLLER, [node]):
                began, ended = worker.cut_off
                worker.cut_off = began if now - ended < 2 * LOOK_EVERY_S else now, now
        _, last = max((it.model.applied for it in live if it.model.applied), default=(0, 0))
        holders = [it for it in live if it.may_hold_part_of(last)]
        pods_away = self._out_of_touch(holders, self.pods)
        pods_silent = self._out_of_touch(holders, self.pods, False)
        for pod in set(self.pods):
            self._pod_absences[pod].note(now, pod in pods_silent, lacks_ledger)
            self._pod_hangs[pod].note(now, pod in pods_away, lacks_ledger)
        lacks_pod = bool(pods_away) and not self.streamed_by.keys().isdisjoint((last, last + 1))
        needs_all = self.has_rank_state or not self.elastic
        lacks_rank = needs_all and bool(self._out_of_touch(holders, range(len(self.pods))))
        self.parts_away.note(now, lacks_pod or (lacks_rank and self.has_rank_state))
        # P8: no checkpoint is acknowledged without the ledger.
        lacks_store = lacks_ledger or cluster.store_is_full or not self._reaches(STORE_NODE, nodes)
        is_hindered = lacks_store or lacks_pod or lacks_rank
        self.withheld.note(now, self._is_withheld(holders, last))
        all_hang = all(it.model.is_in_step for it in holders)
        for worker in live:
            worker.hindrances.note(now, is_hindered or not worker.process.running)
            # P15: a hung worker is left out of a save once it is found out, if any other is left.
            is_awaited = all_hang or now - worker.model.hung_at < HANG_FOUND_S
            worker.hangs.note(now, worker.model.is_in_step and is_awaited)

    def _is_withheld(self, holders: Collection[Worker], step: int) -> bool:
        free = [it for it in holders if not it.model.withholds_state]
        if self.has_rank_state:
            return len(free) < len(holders)
        busy_pods = {self.pods[it.rank] for it in holders} - {self.pods[it.rank] for it in free}
        return bool(holders and not free) or bool(busy_pods & {*self.streamed_by.get(step, ())})

    def _reaches(self, node: Hashable, others: Collection[Hashable]) -> bool:
        is_open = partial(self.network.is_open_both_ways, node)
        return not self.network.is_cut or all(map(is_open, others))

    def _out_of_touch(
        self, holders: Collection[Worker], groups: Sequence[int], counts_hangs: bool = True
    ) -> set[int]:
        """The groups whose holders are all hung, paused, or cut off from all of another group's."""
        able: dict[int, list[Hashable]] = {}
        held = {groups[it.rank] for it in holders}
        # A group that has none left may have a new process, which finds the part in a stash.
        heirs = (it for it in self.workers if it.process.alive and groups[it.rank] not in held)
        for worker in (*holders, *(it for it in heirs if it._disk)):
            is_able = worker.process.running and not (counts_hangs and worker.model.is_in_step)
            able.setdefault(groups[worker.rank], []).extend([worker.process.node] * is_able)

        def is_in_touch(node: Hashable) -> bool:
            others = filter(None, able.values())
            return all(any(self._reaches(node, [it]) for it in nodes) for nodes in others)

        return {group for group, nodes in able.items() if not any(map(is_in_touch, nodes))}

    def _count_bytes(self) -> None:
        for pod in self._sent:
            senders = (each for each in self.exchanges.values() if self.pods[each.rank] == pod)
            rate = sum(each.sending_rate for each in senders)
            self._sent[pod] += min(rate, CAPACITY) * LOOK_EVERY_S
        self.events += [SpineCounted(self.loop.time(), JOB, *count) for count in self._sent.items()]

    def _stand_ins(self) -> contextlib.ExitStack:
        writer = SimpleNamespace(write=self.events.append, close=lambda: None)
        generator = lambda: random.Random(self.random.getrandbits(64))  # noqa: E731
        uplinks = SimpleNamespace(of_job=partial(Uplink, self.cluster))
        step = Machine.on

        def note(machine: Machine[Any, Any], event: str) -> None:
            self.transitions[f"{type(machine).__name__}: {machine.state}: {event}"] += 1
            step(machine, event)

        stack = contextlib.ExitStack()
        for name, stand_in in {
            "membership.discovery.connect": self.network.connect,
            "recovery.opening.Relay": partial(Relay, self.network, []),
            "recovery.stash.Folder": partial(Folder, self.network, self.disks, {}),
            "membership.discovery.probe": self.network.probe,
            "membership.discovery.serve": self.network.serve,
            "membership.controller_link.Uplink": uplinks,
            "membership.proxy.Uplink": uplinks,
            "recovery.uploader.Store": partial(Store, self.cluster),
            "recorder.HistoryWriter": lambda *_: writer,
            "core.life.Machine.on": note,
            "membership.job_lead.time": SimpleNamespace(process_time=float),
            "recorder.time": self.loop,
            # It would look the made-up hosts up for real.
            "membership.vacancy._numeric": lambda host, _: host,
            "run.MachineFinder": NamedMachine,
            "run.random": SimpleNamespace(SystemRandom=generator),
        }.items():
            stack.enter_context(mock.patch(f"cotune.worker.{name}", stand_in))
        return stack

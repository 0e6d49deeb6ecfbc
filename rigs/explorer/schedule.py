"""Draws a job and its faults from a seed, runs it, and judges what happened."""

import logging
import random
import re
from collections import Counter
from collections.abc import Sequence
from itertools import pairwise
from math import inf
from typing import Any, NamedTuple

from cotune.core.errors import CotuneError
from cotune.history.check import check
from cotune.history.events import EntrySaved, Regrouped, RoundAborted, RoundApplied, StepMeasured
from cotune.worker.core.lead import HEALTHY_STEPS
from cotune.worker.core.mirror import UNLIKE
from rigs.explorer.losses import judge_losses, late_landings
from rigs.explorer.model import BUG, MISSING_FILE
from rigs.explorer.network import CONTROLLER, STORE, Blocks
from rigs.explorer.rank_state import judge_rank_state
from rigs.explorer.recorded import Draws, Fault, Schedule
from rigs.explorer.world import Worker, World

# All that a worker may say when it has been replaced (W13), or comes too late for the end (W22).
FAIR_ERRORS = ("has taken over", "already finished", "has finished")
FENCED = "another lead has begun"
LEFT_BEHIND = ("out of reach", "has not answered")
# In which a process that was never in the job finds that it has ended, through a fault or two.
LEARNING_S = 50.0
DIVERGED = "training diverged"


class Faults:
    """Each method is one fault. All of them heal."""

    def __init__(self, world: World) -> None:
        self._world, self._random = world, Draws(world.random)
        self.fired: Counter[str] = Counter()

    def fire(self, name: str, draws: list[Any] | None = None) -> None:
        """It uses the `draws` that are there, and leaves there all that it has used."""
        self.fired[name] += 1
        self._world.faults.add(name)
        self._random = Draws(self._world.random, draws or ())
        getattr(self, name)()
        if draws is not None:
            draws[:] = self._random.given
        self._random = Draws(self._world.random)

    def _a_while(self) -> float:
        return self._random.choice([0.05, 0.5, 3, 8, 15]) * self._random.uniform(0.5, 1.5)

    def _a_rank(self) -> int:
        return self._random.choice([0, self._random.randrange(len(self._world.ranks))])

    def _cut(self, blocks: Blocks) -> None:
        self._world.network.cut(blocks)
        self._world.at(self._a_while(), self._world.network.heal, blocks)

    def kill(self) -> None:
        self._world.kill(self._a_rank(), self._a_while())

    def kill_all(self) -> None:
        for rank in self._world.ranks:
            self._world.kill(rank, self._random.random())

    def pre_empt(self) -> None:
        self._world.ranks[self._a_rank()].pre_empt(stays=self._random.random() < 0.3)

    def pre_empt_all(self) -> None:
        for worker in self._world.ranks.values():
            self._world.at(0.2 * self._random.random(), worker.pre_empt)

    def kill_under_torchrun(self) -> None:
        self._world.kill(self._a_rank(), 3)
        self._world.at(0.1, self.pre_empt_all)

    def pre_empt_with_no_store(self) -> None:
        """Or with no leader, for longer than the grace."""
        node = self._random.choice([STORE, CONTROLLER])
        self._world.network.cut(blocks := lambda *ends: node in ends)
        self._world.at(30, self._world.network.heal, blocks)
        self.pre_empt_all()

    def slow_down(self) -> None:
        self._world.slowness[self._a_rank()] = self._random.choice([1, 4, 8])

    def pause(self) -> None:
        process = self._world.ranks[self._a_rank()].process
        process.pause()
        self._world.at(self._a_while(), process.resume)

    def replace(self) -> None:
        """The launcher gives up on a worker that is only paused."""
        worker = self._world.ranks[self._random.randrange(1, len(self._world.ranks))]
        worker.process.pause()
        self._world.at(self._a_while(), worker.process.resume)
        self._world.restart(worker, self._a_while())

    def relaunch(self) -> None:
        """A second copy of the whole job starts, with the first still running."""
        self._world.launch += 1
        for rank in self._world.ranks:
            self._world.start(rank)

    def start_anew(self) -> None:
        """The launcher starts every rank again, though one old process lives."""
        world, spared = self._world, self._random.randrange(1, len(self._world.ranks))
        world.restart(world.ranks[spared], 2 * self._random.random())
        for rank in world.ranks.keys() - {spared}:
            world.kill(rank, 2 * self._random.random())

    def bad_replacement(self) -> None:
        world, rank = self._world, self._a_rank()
        lives = sum(worker.rank == rank for worker in world.workers)
        world.mistakes[rank, lives + 1] = self._random.choice(["unknown pod", "failed load"])
        world.kill(rank, self._a_while())

    def script_error(self) -> None:
        self._world.ranks[self._a_rank()].model.crash()

    def isolate(self) -> None:
        node = self._world.ranks[self._a_rank()].process.node
        self._cut(lambda source, target: node in (source, target))

    def split(self) -> None:
        nodes = [*range(len(self._world.workers)), CONTROLLER, STORE]
        side = {node for node in nodes if self._random.random() < 0.5}
        one_way = self._random.random() < 0.5
        self._cut(
            lambda source, target: (
                (source in side) != (target in side) and (source in side or not one_way)
            )
        )

    def halve(self) -> None:
        """The workers fall into two sides. Both still reach the controller and the store."""
        count = len(self._world.workers)
        sides: dict[object, int] = {node: node % 2 for node in range(count)}
        self._cut(lambda source, target: {sides.get(source), sides.get(target)} == {0, 1})

    def sever(self) -> None:
        """What one machine or pod sends to another is lost, for long enough to be worked around."""
        world, by_pod = self._world, self._random.random() < 0.5
        ends = [self._a_rank(), self._random.randrange(len(world.pods))]
        source, target = (
            {
                r
                for r, pod in enumerate(world.pods)
                if r == end or (by_pod and pod == world.pods[end])
            }
            for end in ends
        )
        world.network.cut(blocks := world.between(source, target))
        world.at(10 + self._a_while(), world.network.heal, blocks)

    def flap(self) -> None:
        node = self._world.ranks[self._a_rank()].process.node
        self._repeat(lambda *ends: node in ends, 3, (4, 9), (0.5, 3))

    def flicker(self) -> None:
        """No one outage is long enough for the worker to be dropped."""
        node = self._world.ranks[self._a_rank()].process.node
        self._repeat(lambda *ends: node in ends, 8, (1.5, 2.8), (0.3, 1.5))

    def flood(self) -> None:
        """What crosses the spine gets through only now and then."""
        pods, ranks = self._world.pods, range(len(self._world.pods))
        inside = {rank for rank in ranks if pods[rank] == pods[-1]}
        outward = self._world.between(inside, {*ranks} - inside)
        self._repeat(lambda a, b: outward(a, b) or outward(b, a), 6, (1, 5), (0.01, 0.7))

    def _repeat(
        self, blocks: Blocks, times: int, down_s: tuple[float, float], up_s: tuple[float, float]
    ) -> None:
        world, down, up = self._world, self._random.uniform(*down_s), self._random.uniform(*up_s)
        for turn in range(times):
            world.at(turn * (down + up), world.network.cut, blocks)
            world.at(turn * (down + up) + down, world.network.heal, blocks)

    def crawl(self) -> None:
        """Its update is slow too."""
        world, rank = self._world, self._a_rank()
        world.slowness[rank], world.slow_updates[rank] = 8, world.step_s

    def hang(self) -> None:
        self._world.hangs[self._a_rank()] = self._random.uniform(15, 45)

    def reset(self) -> None:
        for connection in self._world.network.connections:
            if self._random.random() < 0.4:
                connection.reset()

    def fail_over(self) -> None:
        self._world.cluster.fail_over(self._a_while(), self._random.choice([0, self._a_while()]))

    def doubtful_writes(self) -> None:
        self._set(self._world.cluster, "doubt", 0.5)

    def lost_reports(self) -> None:
        self._set(self._world.cluster, "loss", 0.3)

    def full_store(self) -> None:
        self._set(self._world.cluster, "store_is_full", True)

    def slow_store(self) -> None:
        """Uploads outlast generations, though not a signal's grace."""
        self._world.cluster.upload_s = self._random.choice([1, 3])

    def _set(self, owner: object, name: str, value: object) -> None:
        setattr(owner, name, value)
        self._world.at(self._a_while(), setattr, owner, name, 0)

    def bad_batch(self) -> None:
        if len(self._world.bad_batches) < 2:
            self._world.bad_batches.add((self._a_rank(), self._world.front[1] + 2))

    def diverge(self) -> None:
        """The weights go bad, and the loss shows it at once or a little later."""
        generation, step = self._world.front
        if not self._world.poison:
            self._world.poison[generation, step + 1] = self._random.randrange(HEALTHY_STEPS)


FAULTS = tuple(name for name in vars(Faults) if not name.startswith("_") and name != "fire")


class MachineFaults(Faults):
    """Where workers share memory."""

    def kill_in_an_access(self) -> None:
        self._world.ambushes.append(lambda worker: self._world.kill(worker.rank, self._a_while()))

    def pause_in_an_access(self) -> None:
        def pause(worker: Worker) -> None:
            worker.process.pause()
            self._world.at(2 * self._a_while(), worker.process.resume)

        self._world.ambushes.append(pause)

    def kill_machine(self) -> None:
        world, one, delay = self._world, self._a_rank(), self._a_while()
        for rank, worker in world.ranks.items():
            if (world.pods[rank], worker.machine) == (world.pods[one], world.ranks[one].machine):
                world.kill(rank, delay)


MACHINE_FAULTS = tuple(name for name in vars(MachineFaults) if not name.startswith("_"))


class PatientFaults(MachineFaults):
    """Where checkpoints are far apart, so that the job must wait every fault out."""

    def reject(self) -> None:
        """A firewall between one pod and the others."""
        world, one, seconds = self._world, self._a_rank(), self._a_while()
        inside = {rank for rank, pod in enumerate(world.pods) if pod == world.pods[one]}
        outside = {*range(len(world.pods))} - inside
        for blocks in world.between(inside, outside), world.between(outside, inside):
            world.network.cut(blocks, rejects=True)
            world.at(seconds, world.network.heal, blocks)

    def evaluate(self) -> None:
        ranks = self._random.choice([[self._a_rank()], [*self._world.ranks]])
        self._world.evaluations |= dict.fromkeys(ranks, self._random.choice([10, 40, 80, 150]))


PATIENT_FAULTS = tuple(name for name in vars(PatientFaults) if not name.startswith("_"))


class SpineFaults(PatientFaults):
    def spine_down(self) -> None:
        """The controller may be in a pod. Links come back together, or each in its own time."""
        world, draw = self._world, self._random
        seat, seconds = draw.choice([None, None, *sorted({*world.pods})]), draw.uniform(6, 35)
        spread_s = draw.choice([0, 0, 8])
        for pod in {*world.pods}:
            world.network.cut(blocks := world.link_of(pod, seat))
            world.at(seconds + draw.random() * spread_s, world.network.heal, blocks)


class Outcome(NamedTuple):
    seed: int
    # Each begins with the promise that was broken, or with "liveness" or "result".
    breaches: list[str]
    seen: Counter[str]
    faults: Sequence[Fault] = ()


def replay(schedule: Schedule, kinds: Sequence[str] = FAULTS, delays: int = 0) -> Outcome:
    """`kinds` are the faults that there were as it was drawn."""
    options: dict[str, Any] = schedule.options
    return explore(schedule.seed, kinds, recorded=schedule.faults, delays=delays, **options)


def explore(
    seed: int,
    faults: Sequence[str] = FAULTS,
    workers: int | None = None,
    deadline: float = 600.0,
    has_rank_state: bool = False,
    shares_memory: bool = False,
    grows: bool = False,
    is_patient: bool = False,
    repeats_evaluations: bool | None = None,
    marks_steps: bool = True,
    mirrors: bool = False,
    rests: bool = False,
    twins: bool = False,
    has_outages: bool = False,
    recorded: Sequence[Fault] = (),
    delays: int = 0,
) -> Outcome:
    """`recorded` faults replace those of the seed. Each number of `delays` gives other ones."""
    draw = random.Random(f"the job of schedule {seed}")
    workers = workers or draw.choice([2, 2, 3, 3, 4, 5, draw.randint(6, 16)])
    pods = draw.randint(1, min(workers, 4))
    steps, step_s = draw.randint(15, 40), draw.choice([0.03, 0.2, 0.6])
    by_rank = [draw.randrange(pods) for _ in range(workers)]
    if (rests or has_outages) and len(set(by_rank)) == 1:
        by_rank[-1] += 1
    world = World(seed, by_rank, steps, step_s=step_s)
    world.checkpoint_every = step_s * draw.choice([1, 5, 20])
    world.restarts_failed, world.has_rank_state = True, has_rank_state
    if draw.random() < 0.2:
        world.first_weights = lambda rank: rank + 1
    world.quorum, world.elastic = draw.choice([0.01, 0.5, 0.5, 0.75, 1]), draw.random() < 0.9
    if rests:
        world.quorum, world.elastic = min(world.quorum, 0.75), True
    world.streams = seed % 2 == 1
    # At the last, a summed step makes two trips at 32 bits, or at 16 too, unless pods are large.
    sizes = [8, 5_000_000, 50_000_000] if world.streams else [8, 12_000_000, 24_000_000]
    world.values = sizes[seed // 2 % 3]
    # Drawn apart, so that a seed has the same faults with either kind of evaluation.
    repeats = random.Random(f"the scripts of schedule {seed}").random() < 0.5
    world.repeats_evaluations = repeats if repeats_evaluations is None else repeats_evaluations
    world.marks_steps, world.rests = marks_steps, rests
    injector = SpineFaults(world)
    # A few kinds at a time reach corners that a mix of all would keep leaving.
    kinds = draw.sample(faults, draw.randint(1, len(faults)))
    if shares_memory:
        world.machines = draw.choice([1, 1, 2])
        kinds += MACHINE_FAULTS * (1 + len(kinds) // 6)
    if is_patient:
        world.checkpoint_every = 600
        kinds += PATIENT_FAULTS * (1 + len(kinds) // 8)
    if mirrors:
        world.mirrors, first = True, draw.randint(1, steps)
        world.slips[draw.randrange(workers)] = range(first, first + draw.choice([0, 1, 1, steps]))
    if twins:
        world.network.has_twins = True
        for share in draw.choice([(), (0.5,), (1,), (0.5, 0.5, 1), (0.5,) * 8]):
            step = draw.randint(1, steps)
            for rank in (it for it in range(workers) if draw.random() < share):
                world.slips[rank] = {step, *world.slips.get(rank, ())}
    span = 1.5 * steps * (step_s + 3 * world.network.latency)
    count = draw.randint(1, 14)
    planned = [Fault(0.001 + draw.random() * span, draw.choice(kinds), []) for _ in range(count)]
    if has_outages:
        planned.append(Fault(draw.random() * span / 2, "spine_down", []))
    planned = [it._replace(draws=[*it.draws]) for it in recorded or planned]
    for fault in planned:
        world.at(fault.at, injector.fire, fault.name, fault.draws)
    if delays:
        world.random.seed(f"delays {delays} of schedule {seed}")
    if grows and workers > 2:
        world.elastic, world.extras = True, draw.randint(1, workers - 2)
        arrivals = sorted(draw.random() * 2 * span for _ in range(world.extras))
        for rank, moment in enumerate(arrivals, workers - world.extras):
            world.at(moment, world.start, rank)
            world.at(moment + draw.random() * span, _give_back, world, rank, draw.random() * span)
    logging.disable()
    try:
        ended = world.run(deadline)
    finally:
        logging.disable(logging.NOTSET)
    breaches = judge(world, full_store="full_store" in injector.fired)
    if _saved_bad_weights_on_the_way_out(world):
        # It must fail for that reason, each time that its launcher starts it.
        gave_up = [each for each in breaches if DIVERGED in each]
        breaches = [each for each in breaches if each not in gave_up]
        breaches += ["liveness: a job that must diverge did not give up"] * (not gave_up)
        injector.fired["saved on the way out just before a divergence"] += 1
    elif not ended:
        breaches.append("liveness: the job did not end")
    return Outcome(seed, breaches, injector.fired + _seen(world), sorted(planned))


def _give_back(world: World, rank: int, seconds: float) -> None:
    if worker := world.ranks.get(rank):
        worker.away_s = seconds
        worker.pre_empt()


def judge(world: World, full_store: bool = False) -> list[str]:
    violations = check(world.events).violations
    breaches = [str(each) for each in violations]
    for at, state in world.unexplained[:1]:
        breaches.append(f"status: at {at:.0f} s the job stood still, and read only {state}")
    first_return = min((each.ended_at for each in world.workers if each.returned), default=None)
    # W26: the store was full when the last checkpoint was due, so the job must fail.
    unsaved = full_store and any("disk is full" in str(each.error) for each in world.workers)
    for worker in world.workers:
        who, model = f"rank {worker.rank}", worker.model
        if model.wrong:
            breaches.append(f"result: {who} applied a wrong sum in step {model.wrong[0]}")
        if worker.misread:
            breaches.append(f"result: {who} merged misread memory in step {worker.misread[0]}")
        if model.dropped:
            breaches.append(f"result: {who} dropped {model.dropped[0]}")
        if model.twice:
            breaches.append(f"result: {who} updated twice for step {model.twice[0]}")
        if rebatched := model.rebatched:
            breaches.append(f"result: {who} kept an update of another batch in step {rebatched[0]}")
        if worker.returned and model.state.own not in (None, model.state.weights):
            breaches.append(f"result: {who} returned with its pod's own weights")
        if worker.returned and model.state.updates < world.steps:
            breaches.append(f"result: {who} returned after {model.state.updates} updates")
        if worker.error and not _is_fair(world, worker, first_return, unsaved):
            breaches.append(f"liveness: {who} failed: {worker.error!r}")
    return breaches + _judge_ledger(world, unsaved) + judge_losses(world) + judge_rank_state(world)


def _saved_bad_weights_on_the_way_out(world: World) -> bool:
    """P11: no step follows the last, to vouch for it, and the job cannot then go behind it."""
    checkpoint = world.cluster.entries[-1].checkpoint if world.cluster.entries else None
    hurried = {each.generation for each in world.of(Regrouped) if each.cause == "pre-empted"}
    position = (checkpoint.generation, checkpoint.step) if checkpoint else (0, 0)
    return position in world.cluster.doomed and position[0] in hurried


def _is_fair(world: World, worker: Worker, first_return: float | None, unsaved: bool) -> bool:
    if missing := re.search(r"no copy of \d+/(\d+)/", str(worker.error)):
        # P11. Fair only if it slept through a restore, while a later generation saved newer steps.
        newest = world.cluster.entries[worker.entries_at_end - 1].checkpoint
        return newest is not None and int(missing[1]) < newest.step
    if _is_own_or_shared_failure(world, worker):
        return True
    # W26: nobody starts the other ranks of a launch that was replaced, or of a job that has ended.
    ended_at = inf if first_return is None else first_return
    is_stranded = worker.launch < world.launch or ended_at <= worker.ended_at
    begun = [event.at for event in world.of(Regrouped) if event.cause == "first"]
    # One that loses a rank as it is let start has a generation in the ledger alone.
    saved = pairwise(world.of(EntrySaved))
    begun += (b.at for a, b in saved if (a.entry.kind, b.entry.kind) == ("finish", "generation"))
    is_relaunch = any(worker.born_at < at and ended_at - 1 < at for at in begun)
    may_not_know = is_relaunch or worker.ended_at < ended_at + LEARNING_S
    waits = unsaved or (is_stranded and not worker.model.has_joined and may_not_know)
    fair = FAIR_ERRORS + LEFT_BEHIND * bool(waits)
    fair += ("is not saved",) if unsaved else ()
    # W23: another launch has every rank, and a process that never trained may yet belong to it.
    others = (it for it in world.workers if it is not worker and it.born_at <= worker.ended_at)
    rivals = [it for it in others if it.rank == worker.rank and it.ended_at > worker.born_at]
    is_rivalled = (rivals or world.launch) and worker.model.has_joined
    fair += (FENCED,) if is_rivalled or worker.launch < world.launch else ()
    return isinstance(worker.error, CotuneError) and any(text in str(worker.error) for text in fair)


def _is_own_or_shared_failure(world: World, worker: Worker) -> bool:
    """A script's error fails the job (W26). A new process's fails none that has trained (W21)."""
    text = str(worker.error)
    if BUG in text:
        return True
    is_mistake = MISSING_FILE in text or "no link for pod" in text
    return is_mistake and (bool(worker.mistake) or not worker.model.has_stepped)


def _judge_ledger(world: World, unsaved: bool) -> list[str]:
    entries = world.cluster.entries
    risky = {entry.configuration.version for entry in entries if entry.configuration.risky}
    versions = {
        (each.stamp.generation, each.stamp.step): each.stamp.version
        for each in world.of(RoundApplied)
    }
    breaches = []
    for checkpoint in (entry.checkpoint for entry in entries if entry.kind == "checkpoint"):
        assert checkpoint
        position = checkpoint.generation, checkpoint.step
        is_last = (checkpoint.generation, checkpoint.step + 1) not in versions
        if position in world.cluster.diverged:
            breaches.append(f"checkpoints: {position} was saved after its loss had gone bad")
        if position not in versions:  # W27: saved on the way out, so no step could vouch for it.
            continue
        if versions[position] in risky and not is_last:
            breaches.append(f"checkpoints: {position} was taken in a risky trial")
        if len(world.cluster.moments[position]) > 1:
            breaches.append(f"checkpoints: {position} has shards of different pods' optimizers")
        if position in world.cluster.doomed:
            breaches.append(f"checkpoints: {position} holds weights that had already gone bad")
    breaches += [f"checkpoints: {each} was collected" for each in world.collected]
    ends = [entry for entry in entries if entry.ending and entry.ending.outcome != "failed"]
    # A job that could not save is recorded as failed, unless it was started again and ended well.
    gave_up = unsaved and not any(worker.returned for worker in world.workers)
    gave_up |= _saved_bad_weights_on_the_way_out(world)
    if not (ends or (gave_up and _has_failed(world))):
        breaches.append("liveness: the ledger never recorded the job's end")
    for end in ends:
        if end.checkpoint is None or end.checkpoint.step < world.steps:
            breaches.append("checkpoints: the job ended without a checkpoint of its last step")
    return breaches


def _has_failed(world: World) -> bool:
    """One that its launcher starts for ever is caught at any moment of that."""
    entries = world.cluster.entries
    again = _saved_bad_weights_on_the_way_out(world)
    return any(entry.ending for entry in (entries if again else entries[-1:]))


def _seen(world: World) -> Counter[str]:
    seen = Counter(f"{entry.kind} entries" for entry in world.cluster.entries)
    seen["rounds"] = len(world.of(StepMeasured))
    seen.update(f"generations: {event.cause}" for event in world.of(Regrouped))
    seen["generations: short of workers"] = sum(bool(e.absent) for e in world.of(Regrouped))
    seen["generations: from a copy"] = sum(
        bool(e.carried) and e.configuration.generation in world.cluster.went_back
        for e in world.cluster.entries
    )
    seen["empty rounds"] = len({each.stamp for each in world.of(RoundApplied) if each.empty})
    seen.update(f"given up: {e.given_up.cause}" for e in world.cluster.entries if e.given_up)
    seen["streamed steps"] = sum(each.setting.streams for each in world.of(RoundApplied))
    seen["generations: mirroring ended"] = sum(it.why == UNLIKE for it in world.of(Regrouped))
    seen["generations: twinning ended"] = sum("twin" in it.why for it in world.of(Regrouped))
    seen["steps taken alone"] = len(world.taken_alone())
    seen["rested steps"] = sum(each.setting.kind.rests for each in world.of(RoundApplied))
    seen["generations: united"] = sum("one model" in each.why for each in world.of(Regrouped))
    seen.update(
        f"took another pod's state: {why} behind"
        for it in world.workers
        for why in it.model.taken_whole
    )
    seen["acknowledged after their generation"] = sum(
        e.checkpoint.generation < e.configuration.generation
        for e in world.cluster.entries
        if e.kind == "checkpoint" and e.checkpoint
    )
    seen["landed after their generation"] = len(late_landings(world))
    seen["generations: from a stash"] = sum(
        e.carried in world.cluster.from_stashes for e in world.cluster.entries
    )
    seen += sum((each.seen for each in world.exchanges.values()), Counter())
    seen["aborts"] = sum(event.rank == 0 for event in world.of(RoundAborted))
    return seen + world.cluster.seen + world.transitions

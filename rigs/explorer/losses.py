"""Judges what lost workers and pre-emptions cost a job: time, and no committed step."""

from itertools import pairwise
from math import inf

from cotune.core.configuration import Position
from cotune.history.events import (
    GenerationEntered,
    RecipeDeclared,
    Regrouped,
    RoundApplied,
    StepMeasured,
)
from rigs.explorer.world import HARMLESS, World

ONLY_STASHED = ", but only stashed"
# In which a pod that trains alone hears from a leader within its reach.
_HEARING_S = 5.0


def judge_losses(world: World) -> list[str]:
    judges = _steps_done_again, _passed_over, _two_sides, _stale_steps, _unsaved, _ways_out
    judges += _evictions, _undos, _saved_alone, _unawaited
    return [breach for judge in judges for breach in judge(world)]


def late_landings(world: World) -> list[RoundApplied]:
    begun = {each.generation: each.at for each in world.of(Regrouped)}
    streamed = (each for each in world.of(RoundApplied) if each.setting.streams)
    return [each for each in streamed if each.at > begun.get(each.stamp.generation + 1, inf)]


def _stale_steps(world: World) -> list[str]:
    """A worker that wakes applies no step that its own launch has given up meanwhile."""
    # P9: an earlier launch that hears no leader trains on, and its steps do not count.
    launch = {it.generation: it.launch for it in world.of(RecipeDeclared)}
    return [
        f"stale step: rank {worker.rank} woke and applied step {step}"
        for worker in world.workers
        for woke_at, (generation, step) in worker.model.on_waking.items()
        if not _may_be_alone(world, (generation, step), woke_at)
        if any(
            e.at < woke_at and e.generation > generation and e.after_step < step
            for e in world.of(GenerationEntered)
            if not world.launch or launch[e.generation] == launch[generation]
        )
    ]


def _steps_done_again(world: World) -> list[str]:
    """A worker that was in the last generation to take a step never goes back, unless it must."""
    stepped = {each.measurement.generation for each in world.of(StepMeasured)}
    breaches = []
    for worker in world.workers:
        for (before, step), (generation, resumed) in worker.model.moves:
            between = range(before + 1, generation + 1)
            must = world.cluster.went_back.intersection(between)
            if resumed < step and not must and not stepped.intersection(between[:-1]):
                lost = f"steps {resumed + 1} to {step}"
                breaches.append(f"lost work: rank {worker.rank} did {lost} again")
    return breaches


def _passed_over(world: World) -> list[str]:
    return [
        f"lost work: generation {generation} began behind rank {worker.rank}, which was in reach"
        for generation, worker in world.passed_over
    ]


def _unawaited(world: World) -> list[str]:
    """P3. A late copy of the lone pod's own request may be granted too, but is never used."""
    used = world.unawaited.intersection(it.generation for it in world.of(GenerationEntered))
    return [f"lost work: generation {it} did not await the pod that was alone" for it in used]


def _two_sides(world: World) -> list[str]:
    """Each group has a rank of the one before, which cannot go on without it.

    Only once all of that one are dead may others save what is left (W6), or those that rested go
    on. A lead that is left behind may still commit the step that all had voted for (W11), no more.
    """
    rested = _rested(world)
    worker_groups = sorted(world.of(Regrouped), key=lambda event: event.generation)
    for before, after in pairwise(worker_groups):
        follows = after.generation == before.generation + 1 and before.cause != "pre-empted"
        participants = (it for it in world.workers if it.rank not in before.absent)
        lives = any(it.born_at <= before.at and after.at < it.ended_at for it in participants)
        follows &= lives or (after.cause != "pre-empted" and before.generation not in rested)
        if follows and len({*before.absent, *after.absent}) == len(world.pods):
            return [f"two sides: generation {after.generation} has no rank of the one before"]
    # What trains on behind a group of every rank is another copy of the job, and not a side of it.
    whole = {each.generation for each in worker_groups if not each.absent}
    newest, late = 0, []
    for event in world.of(StepMeasured):
        generation = event.measurement.generation
        later = range(generation + 1, newest + 1)
        is_late = bool(later) and whole.isdisjoint(later)
        if is_late and not _may_be_alone(world, (generation, event.measurement.step), event.at):
            late.append(generation)
        newest = max(newest, generation)
    both = {first for first, second in pairwise(sorted(late)) if first == second}
    return [f"two sides: generation {each} trained on beside a later one" for each in both]


def _may_be_alone(world: World, step: Position, at: float) -> bool:
    """P3: the lead's pod may train on alone, until it hears that another side has won."""
    taken = (it for it in world.of(RoundApplied) if (it.stamp.generation, it.stamp.step) == step)
    is_unled = any(world.unled[it.rank].any_between(at - _HEARING_S, at) for it in taken)
    return is_unled and step in world.taken_alone()


def _saved_alone(world: World) -> list[str]:
    """P3: such a step is saved only by a generation that has carried it."""
    named = ((it.checkpoint, it.configuration.generation) for it in world.cluster.entries)
    saved = {its.position for its, by in named if its and its.generation == by}
    return [f"two sides: step {it} was taken and saved alone" for it in saved & world.taken_alone()]


def _rested(world: World) -> set[int]:
    """The generations that some pods rested in."""
    begun = (it.configuration for it in world.cluster.entries if it.kind == "generation")
    short = {it.generation for it in world.of(Regrouped) if it.absent}
    return short & {it.generation for it in begun if it.setting.kind.rests}


def _unsaved(world: World) -> list[str]:
    """`unsaved` has the step that a worker was let go with, beyond checkpoint and excused stash."""
    return [
        f"lost work: rank {worker.rank} was let go with step {worker.unsaved} not saved"
        + ONLY_STASHED * worker.is_unsaved_on_disk
        for worker in world.workers
        if worker.unsaved
    ]


def _ways_out(world: World) -> list[str]:
    """Whatever ends a worker, its last step is saved or stashed, or another goes on from there."""
    breaches = []
    for worker in world.workers:
        applied = worker.model.applied
        if not (worker.error and applied and worker.model.has_stepped) or worker.left_it:
            continue
        has_gone_on = (applied[0], applied[1] + 1) in world.taken_alone()
        if not (has_gone_on or world.may_not_save(applied)):
            breaches.append(f"lost work: rank {worker.rank} ended with step {applied[1]} unsaved")
    return breaches


def _evictions(world: World) -> list[str]:
    """A launch that nothing else troubles saves its last step before it gives way.

    A stash will not do. The generation after the step's, which only saves, may hold it.
    """
    entries = world.cluster.entries
    undone = any(entry.configuration.undoes for entry in entries)
    # P15 and W10 allow a stash or a loss for the other faults, and `_ways_out` judges those.
    if undone or world.launch != 1 or world.faults - HARMLESS != {"relaunch"}:
        return []
    saved = {entry.checkpoint.position for entry in entries if entry.checkpoint}
    trained = {each.stamp.generation for each in world.of(RoundApplied)}
    saved |= {(its - 1, last) for its, last in saved if its not in trained}
    return [
        f"lost work: step {step} was left to a second launch"
        for generation, step in (
            it.model.applied for it in world.workers if it.error and it.model.applied
        )
        if not any(its == generation and last >= step for its, last in saved)
        and not _was_trained_on(world, (generation, step))
    ]


def _was_trained_on(world: World, held: tuple[int, int]) -> bool:
    """By the ranks that stayed awake, whose later step is judged instead."""
    begun = (it for it in world.cluster.entries if it.configuration.generation in _rested(world))
    launch = {it.generation: it.launch for it in world.of(RecipeDeclared)}
    stepped = {it.stamp.generation for it in world.of(RoundApplied) if it.stamp.step > held[1]}
    heirs = {it.configuration.generation for it in begun if it.carried} & stepped
    return any(launch[it] == launch[held[0]] and it > held[0] for it in heirs)


def _undos(world: World) -> list[str]:
    """No step of an undone trial is kept, unless a checkpoint holds it already (B4)."""
    breaches = []
    for worker in world.workers:
        for version, tried in worker.model.trials_kept:
            first, *rest = (e for e in world.cluster.entries if e.configuration.version == version)
            # A job that ended well before the undo reached it keeps its last step for a relaunch.
            ends = (e for e in rest if e.ending and e.ending.outcome != "failed")
            undone = first.configuration.undoes
            entry = next((e for e in ends if e.configuration.generation == undone), first)
            saved = entry.checkpoint.step if entry.checkpoint else 0
            if tried > saved:
                breaches.append(f"undo: rank {worker.rank} kept step {tried} of an undone trial")
    return breaches

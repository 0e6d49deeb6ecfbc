"""Which state a new generation starts from: one that workers hold, or else the checkpoint.

Going back is a decision. A request that would start behind committed steps waits for as long as a
lead says that it can save them, and for a bounded time if their holders are silent.
"""

from collections.abc import Mapping
from math import inf
from typing import NamedTuple

from cotune.controller.core.holders import LONGEST_WAIT_S
from cotune.controller.core.job import Job
from cotune.controller.core.records import success_in
from cotune.core.configuration import Position
from cotune.core.entries import GivenUp, LossCause, Manifest, leads_to
from cotune.core.jobs import StartCause
from cotune.core.messages import REDONE_STEPS, TOKEN_BITS, GenerationRequest

# The steps of this long may be missing from the ledger.
_UNSAVED_S = 30.0
# Both sides of a cut notice it within about this of each other.
_OTHER_SIDE_S = 3.0


class Origin(NamedTuple):
    cause: StartCause
    # None for the state that `saved_of` gives.
    carried: Position | None
    step: int
    # Why the workers' last step is of no use, if it is not.
    lost: LossCause | None = None

    @property
    def goes_back(self) -> bool:
        return self.cause in ("diverged", "undone") or self.lost is not None


def saved_of(job: Job) -> Manifest | None:
    """An unacknowledged snapshot stands in for the checkpoint, unless it is sought in vain."""
    listed = job.latest.unacknowledged
    return listed if listed and not job.store_search.has_failed else job.checkpoint


def origin_of(job: Job, request: GenerationRequest) -> Origin:
    cause, checkpoint = _cause(job, request), saved_of(job)
    stashed, saved_step = request.stashed, checkpoint.step if checkpoint else 0
    if stashed and not (_may_have_left(job, request) and stashed[1] > saved_step):
        stashed = None
    stashed, live, copy = (
        held if held and descends(held, checkpoint, dict(job.latest.carried)) else None
        for held in (stashed, request.live, request.copy)
    )
    # A worker that was away may still have the steps that the job has left on purpose.
    went_back, handovers = job.latest.went_back, dict(job.latest.carried)
    live = live if live and live[0] >= went_back else None
    copy = copy if copy and (copy[0] >= went_back or _leads_to(copy, job)) else None
    if stashed and stashed[0] < went_back and not leads_to(stashed, (went_back, inf), handovers):
        stashed = None
    if job.ending and job.ending.is_unsound:  # Only a later step shows that a stash was sound.
        stashed = stashed if stashed and stashed[1] < _front(job)[1] else None
        return Origin(cause, stashed, stashed[1] if stashed else saved_step, "unsound")
    # A stash is offered only if it is ahead of `live`.
    carried = copy if cause in ("diverged", "undone") else stashed or live or copy
    return Origin(cause, carried, carried[1] if carried else saved_step, request.lost)


def carried_upload(job: Job, request: GenerationRequest, origin: Origin) -> Position | None:
    """Only one that each generation since has gone on from. Any other may have been collected."""
    upload, live = request.upload, request.live
    if not (upload and live and origin.carried == live and job.latest.may_acknowledge(upload)):
        return None
    is_behind = upload[0] <= live[0] and upload[1] <= live[1]
    return upload if is_behind and not origin.goes_back else None


def _may_have_left(job: Job, request: GenerationRequest) -> bool:
    """Whether the stash can be this job's, and not that of a deleted one of its name."""
    assert request.stashed
    ending = job.latest.entry.ending if job.latest.entry else None
    # Earlier releases told no lives apart. But a job that has ended well has saved its last step.
    is_saved = ending is not None and ending.outcome not in ("failed", "cancelled")
    is_ours = request.stashed_life == job.latest.life and request.stashed[0] <= job.generation
    return is_ours and not is_saved


def awaited_by(now: float, job: Job, request: GenerationRequest) -> Position | None:
    """The state that the request must wait for, as its holder may yet bring it or save it."""
    origin, front = origin_of(job, request), _front(job)
    doors, spec = job.latest.doors, job.latest.spec
    # As after a rest. Those that trained may have a copy, which is later than the checkpoint.
    was_away = request.live and request.live[0] < job.generation
    is_other_side = was_away and set(doors).isdisjoint(request.doors)
    goes_back = origin.cause in ("diverged", "undone") and not is_other_side
    if goes_back and request.holds:
        return None
    # A lead that slept may hold many steps that the job has left on purpose.
    own = request.holds[1] if request.holds and request.holds[0] >= job.latest.went_back else 0
    reach = max(origin.step, own) + REDONE_STEPS * bool(origin.carried or own)

    def is_later(held: Position) -> bool:
        # Others wait for a sleeper, which may have a copy to save. It must not wait for itself.
        counts = held[0] >= job.latest.went_back or not request.holds
        # One that has applied a last step alone still holds all before it.
        return counts and held[1] > reach and _leads_to((held[0], held[1] - REDONE_STEPS), job)

    if claim := max(filter(is_later, job.holders.claimed(now)), default=None):
        return claim
    # An outage may have come while it fetched the state, so that it holds an earlier one or none.
    has_followed = _is_same_launch(job, request) and not request.only_saves
    may_be_outrun = has_followed and spec and spec.may_go_alone and not goes_back
    if may_be_outrun and job.holders.may_have_gone_alone(now, request):
        return front
    # A generation that had none of this group may have taken steps that no leader has heard of.
    last = job.checkpoint
    only_saved = last and last.since and last.generation == job.generation
    is_level = front[1] <= reach and not (is_other_side and not only_saved)
    if request.live and is_level:
        return None
    if job.trains_on(now):
        return front
    # The workers of a job that has failed go on to save their last step, or stash it.
    has_failed = job.outcome == "failed" and not (is_level or origin.lost == "unsound")
    if not ((job.live or has_failed) and doors and spec):
        return None
    wait_s = 0.0 if goes_back or is_level else _worth_s(job, request, max(front[1] - reach, 0))
    # A leader that is new may not have heard of the generation's last steps.
    saved = job.latest.unacknowledged or job.checkpoint
    is_known = job.generation in (job.trace.position[0], saved and saved.generation)
    is_unheard = job.holds_share and not job.progress.announced
    is_known &= not is_unheard
    # From afar, a firewall's refusal looks like a vacant door. That side needs a second witness.
    has_witness = job.lease.has_hung_up and not job.holders.may_be_firewall
    has_witness |= job.ended_generation >= job.generation
    if job.holders.are_gone(request, job.generation) and (has_witness or not is_other_side):
        if job.holders.have_just_gone(now, request) and wait_s:
            return front
        tried = len(doors) + len(job.latest.holders) * (job.holders.tried > len(doors))
        if (not wait_s and (goes_back or is_known)) or tried >= spec.workers:
            return None
        wait_s = job.lease.silent_after_s / 2  # For one whose door is not on file to speak up.
    elif not (goes_back or is_known):
        wait_s = max(min(wait_s + _UNSAVED_S * is_unheard, LONGEST_WAIT_S), job.lease.awaited_s)
    silences = (its for held, its in job.holders.silences(now).items() if is_later(held))
    silence_s = min([job.lease.silence(now), *silences])
    return front if job.holders.may_answer(now, request, silence_s < wait_s) else None


def may_be_outdone(now: float, job: Job, request: GenerationRequest) -> bool:
    """A cut has kept it from the last step, so the side that applied that may ask first."""
    if not request.live or request.only_saves or origin_of(job, request).goes_back:
        return False
    generation, step = request.live
    lacks_one = (generation, step + 1) in (_front(job), *job.holders.claimed(now))
    # A new leader may have yet to hear of that step.
    may_lack_one = generation == job.generation and job.holds_share and not job.progress.announced
    return (lacks_one or may_lack_one) and job.holders.waited_s(now) < _OTHER_SIDE_S


def is_outdone(request: GenerationRequest, waiting: GenerationRequest | None) -> bool:
    """A group that asked before it can go on from a step that it lacks, wholly or in part."""
    if not (request.holds and waiting and waiting.live and not waiting.lost):
        return False
    if not request.lost:
        is_other_side = set(request.doors).isdisjoint(waiting.doors)
        return is_other_side and waiting.live == (request.holds[0], request.holds[1] + 1)
    return request.lost != "unsound" and waiting.live[1] + REDONE_STEPS >= request.holds[1]


def given_up(job: Job, request: GenerationRequest, origin: Origin) -> GivenUp | None:
    own = request.holds[1] if request.holds and _leads_to(request.holds, job) else 0
    if (last := max(_front(job)[1], own)) <= origin.step:
        return None
    cause: LossCause = "unusable" if own > origin.step else "silent"
    if origin.cause == "diverged" or origin.cause == "undone":
        cause = origin.cause
    elif origin.lost:
        cause = origin.lost
    elif cause == "silent" and _are_gone(job, request):
        cause = "gone"
    return GivenUp(last, cause)


def _are_gone(job: Job, request: GenerationRequest) -> bool:
    """That a lead has exited says nothing of its followers, where their doors can be tried."""
    has_ended = job.ending and not (job.live and job.latest.doors)
    return bool(has_ended) or job.holders.are_gone(request, job.generation)


def _front(job: Job) -> Position:
    """The newest generation's last step that is known of, or else the one that it began after."""
    if job.trace.position[0] == job.generation:
        return job.trace.position
    return job.generation, dict(job.latest.carried).get(job.generation, (0, 0))[1]


def _leads_to(held: Position, job: Job) -> bool:
    """Whether the newest generation is that state's, or has gone on from it."""
    return leads_to(held, (job.generation, inf), dict(job.latest.carried))


def has_missed_end(job: Job, request: GenerationRequest) -> bool:
    """Its workers' own launch has finished the job without them, so it is no relaunch."""
    has_finished = not job.live and success_in(job.ending)
    return bool(has_finished and request.holds and _is_same_launch(job, request))


def _is_same_launch(job: Job, request: GenerationRequest) -> bool:
    return 0 < request.token >> TOKEN_BITS == (job.latest.token or 0) >> TOKEN_BITS


def _worth_s(job: Job, request: GenerationRequest, steps: int) -> float:
    """A new launch waits no longer than doing the steps again takes: their holders may be dead."""
    if _is_same_launch(job, request):
        return LONGEST_WAIT_S
    redo_s = job.trace.seconds_of_last(steps)
    return min(LONGEST_WAIT_S, max(redo_s, job.lease.awaited_s * bool(steps)))


def descends(held: Position, checkpoint: Manifest | None, carried: Mapping[int, Position]) -> bool:
    """A state of an earlier generation may have a later step, on a path that the job has left."""
    generation, step = held
    if checkpoint is None or (generation >= checkpoint.generation and step >= checkpoint.step):
        return True
    if step <= checkpoint.step:
        return False
    while generation > checkpoint.since and generation in carried:
        generation, step = carried[generation]
    return generation == checkpoint.since and step >= checkpoint.step


def _cause(job: Job, request: GenerationRequest) -> StartCause:
    """A lead in a new process knows nothing of the generation before."""
    recent, pending = job.trace.last_steps(1), job.pending
    if recent and recent[-1].diverged and recent[-1].generation == job.generation:
        return "diverged"
    last = request.stashed or request.live
    owes_undo = pending and last and last[0] <= pending.undoes
    if owes_undo and request.cause != "diverged":
        return "undone"
    # A lead that slept may ask to go back from steps that the job has long left.
    is_stale = request.live and request.live[0] < job.trace.position[0]
    if request.cause in ("diverged", "undone") and is_stale:
        return "lost-worker"
    return "lost-worker" if request.cause == "first" and job.generation else request.cause

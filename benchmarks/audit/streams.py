"""The promises about a job whose pods stream, and so hold different weights within a step.

A script is shown the *agreed* weights between steps, and its pod's *own* during one. Whatever the
pods send each other, and however late, the mean of their own must move as one model would have.
"""

from collections import Counter
from collections.abc import Iterator
from itertools import product

import numpy as np

from benchmarks.audit.record import (
    CLOCKS_AGREE_S,
    LARGEST_ACCUMULATION,
    JobRecord,
    Round,
    batches_of,
    process_of,
    unless,
)
from benchmarks.audit.samples import corner_in, mean_corner

# Rounding in fp32. One sample moves each weight by a 32nd or more.
EXACT = 1e-3
# Of the pods' distance, what a settling may leave. It leaves a seventh, and few weights are read.
SETTLED = 0.25
# Of a setting's bits, the fewest that a job may send unless it is pinned.
LEAST_SHARE = 0.25
NOTHING = frozenset()
IN_PART = "settled in part, with a gateway lost"


def one_model_between_steps(job: JobRecord):
    """All ranks see the same weights around a step, and those of a pod the same within it."""
    for each in job.streamed_rounds:
        shown = {sent["before"] for sent in each.sends}, {got["after"] for got in each.gots}
        own = {(job.pod_of(sent), sent["own"]) for sent in each.sends if sent["samples"]}
        alike = len(shown[0]) == len(shown[1]) == 1 and len(own) == len(dict(own))
        yield unless(alike, f"{each} showed {shown}, and by pod {own}")
    for life in job.lives:
        for sent, got in life.steps:
            if got and got["outcome"] == "aborted" and sent["setting"][2]:
                yield unless(got["after"] == sent["before"], f"an aborted step showed {got}")


def pods_count_each_sample_once(job: JobRecord):
    """From one step to the next, the mean of the pods moves by that of the gradients."""
    for each in job.streamed_rounds:
        ends = {pod: job.attempts(each.step + 1, each.got["after"], pod) for pod in each.by_pod}
        ends = {
            pod: next((sent for sent in sends if sent["at"] > each.began), None)
            for pod, sends in ends.items()
        }
        if all(sent and not _holds_agreed(sent) for sent in ends.values()):
            mean = sum(each.shares[pod] * corner_in(sent, "own") for pod, sent in ends.items())
            error = min(abs(mean - right).max() for right in right_means(job, each))
            yield unless(error < EXACT, f"after {each} the pods' mean is off by {error:.3g}")


def right_means(job: JobRecord, each: Round) -> Iterator[np.ndarray]:
    """What the mean of the pods' own weights may be after a step.

    If a pod is lost in it, the others may keep the updates that they had made. Its samples are then
    dropped with the rest of what it had not landed, but none may count twice.
    """
    tries = {pod: _attempts_in(job, each, pod) for pod in each.by_pod}
    start = sum(each.shares[pod] * corner_in(sends[0], "own") for pod, sends in tries.items())
    for spent in spent_in(job, each):
        rest = sorted(set(each.samples) - spent)
        yield start - (mean_corner(rest) * len(rest) / len(each.samples) if rest else 0)
    absent = set(job.plan.pods) - set(each.by_pod)
    before = each.sends[0]["before"]
    # It may have been lost before it began the step, though after the others had.
    earlier = (it for it in job.rounds_at[each.step - 1] if it.got["after"] == before)
    was_there = any(absent & it.by_pod.keys() for it in earlier)
    was_aborted = any(len(sends) > len(each.by_pod[pod]) for pod, sends in tries.items())
    if was_aborted and (was_there or any(job.attempts(each.step, before, p) for p in absent)):
        for counted in product(*(batches_of(sends) for sends in tries.values())):
            samples = [sample for batch in counted for sample in batch]
            if len(set(samples)) == len(samples) and set(samples) <= set(each.samples):
                pairs = zip(tries, counted, strict=True)
                yield start - sum(each.shares[pod] * mean_corner(batch) for pod, batch in pairs)


def _attempts_in(job: JobRecord, each: Round, pod: int) -> list[dict]:
    """A pod's at the step, since it last took the agreed weights for its own."""
    sends = job.attempts(each.step, each.sends[0]["before"], pod)
    # A late landing leaves the agreed weights as they were, so an earlier run may show them too.
    runs = (
        it.began for it in job.rounds_at[each.step - 1] if it.got["after"] == sends[0]["before"]
    )
    until = max(it["at"] for it in each.by_pod[pod])
    since = max((began for began in runs if began < until), default=0)
    sends = [sent for sent in sends if since < sent["at"] <= until]
    # A pod that has updated shows other weights from then on, until it starts afresh.
    fresh = [
        index
        for index, sent in enumerate(sends)
        if _holds_agreed(sent) and not (index and _holds_agreed(sends[index - 1]))
    ]
    return sends[max(fresh, default=0) :]


def _holds_agreed(sent: dict) -> bool:
    return sent["own"] == sent["before"]


def pods_stay_close(job: JobRecord):
    """What a pod has not landed stays within a few steps' worth, and more at fewer bits."""
    if not (rounds := job.streamed_rounds):
        return
    bits = min(each.got["setting"][0] for each in rounds)
    bits *= 1 if "pin" in job.plan.options else LEAST_SHARE
    # A step adds this to the mean square, and one bit a value takes over half of it away.
    step = 1 / min(len(each.samples) * share for each in rounds for share in each.shares.values())
    for each in rounds:
        furthest = max(sends[0]["distance"] for sends in each.by_pod.values())
        text = f"in {each} a pod is {furthest / step:.1f} steps from the agreed weights"
        yield unless(furthest <= (4 + 3 / bits) * step, text)


def pods_keep_their_work(job: JobRecord):
    """Only a lost gateway or pod, or a return to a saved state, drops what has not landed."""
    for verdict, text in _transitions(job):
        yield unless(verdict, text)


def transitions(job: JobRecord) -> Counter:
    """What became of the pods' distances, where they did not simply stream on."""
    return Counter(verdict or "no reason" for verdict, _ in _transitions(job))


def _transitions(job: JobRecord) -> Iterator[tuple[str | None, str]]:
    for each in job.explained_rounds:
        first = min(each.sends, key=lambda sent: sent["at"])
        state = each.step - 1, first["before"], corner_in(first, "shown"), first["at"]
        if not (origins := list(origins_of(job, *state))):
            if any(it.streams for it in job.rounds_at[each.step - 1]):
                yield None, f"{each} began from weights that no step before it explains"
            continue
        last, how = origins[-1]
        lost = "with a gateway" if _lost_a_gateway(job, last, each.got["at"]) else None
        if how == "agreed":
            pods = set(last.by_pod) & set(each.by_pod)
            pods = {pod for pod in pods if not _may_have_added_nothing(job, last, pod)}
            if not each.streams or any(_holds_agreed(_attempts_in(job, each, p)[0]) for p in pods):
                yield lost and f"dropped {lost}", f"{each} dropped what a pod had not landed"
        elif how == "one pod's":
            saved = any(entry.resumes == last.step and entry.undoes for entry in job.entries)
            saved |= any(entry.checkpoint == last.step for entry in job.entries)
            why = "from a saved state" if saved else lost
            yield why and f"one pod's, {why}", f"{each} began from one pod's weights alone"
        elif how != "summed":
            yield how, ""


def _may_have_added_nothing(job: JobRecord, each: Round, pod: int) -> bool:
    sends = each.by_pod[pod]
    samples = {sample for sent in sends for sample in sent["samples"]}
    return _holds_agreed(sends[0]) and any(samples <= spent for spent in spent_in(job, each))


def origins_of(
    job: JobRecord, step: int, digest: str, corner: np.ndarray, at: float
) -> Iterator[tuple[Round, str]]:
    """The rounds that may have left a model with these weights after this step, and how."""
    for each in job.rounds_at[step]:
        is_before = each.began <= at + CLOCKS_AGREE_S
        if is_before and (how := _how_it_follows(job, each, digest, corner, at)[0]):
            yield each, how


def spent_in(job: JobRecord, each: Round) -> set[frozenset[int]]:
    """The samples of a round that its first weights hold already, as read off those weights."""
    if not job.held_ahead:
        for it in job.explained_rounds:  # In order, as each rests on those before it.
            job.held_ahead[it] = _held_ahead(job, it)
    return {held & {*each.samples} for held in job.held_ahead.get(each, {NOTHING})}


def _held_ahead(job: JobRecord, each: Round) -> set[frozenset[int]]:
    if (possible := job.may_be_spent(each)) == {NOTHING}:
        return possible
    first = min(each.sends, key=lambda sent: sent["at"])
    state = first["before"], corner_in(first, "shown"), first["at"]
    origins = dict(origins_of(job, each.step - 1, *state))
    # A step that was done again has a twin, with the same samples and nearly the same weights.
    lasts = [last for last in origins if last.got["after"] == first["before"]] or origins
    known = {first["before"], *(last.got["after"] for last in job.rounds_at[each.step - 1])}
    tries = (sent for sent in job.streamed_at[each.step] if sent["at"] < each.began)
    is_blurred = any(sent["before"] not in known for sent in tries)
    steps, found = range(each.step - LARGEST_ACCUMULATION + 1, each.step), set()
    largest = max((job.batch_of(sent) for n in steps for sent in job.streamed_at[n]), default=0)
    for last in lasts:
        earlier = job.held_ahead.get(last, {NOTHING})
        # Neither a second settling nor one without a pod leaves weights that can be read so.
        if (
            is_blurred
            or origins[last] == IN_PART
            or (len(earlier) > 1 and largest > len(last.samples))
        ):
            return possible
        found |= {held | _how_it_follows(job, last, *state)[1] for held in earlier}
    return found or {NOTHING}


def _how_it_follows(
    job: JobRecord, each: Round, digest: str, corner: np.ndarray, at: float
) -> tuple[str | None, frozenset[int]]:
    """And the samples of the next step that the weights hold, or that they stand for."""
    if not each.streams:
        return "summed" if digest == each.got["after"] else None, NOTHING
    following = [job.attempts(each.step + 1, each.got["after"], pod) for pod in each.by_pod]
    if digest == each.got["after"] and any(following):
        return "agreed", NOTHING
    if any(sends and sends[0]["own"] == digest for sends in following):
        return "one pod's", NOTHING
    # A pod may also hold its update of the next step, if that was aborted.
    for sends in following:
        moves = (corner_in(sends[0], "own") - mean_corner(it) for it in batches_of(sends))
        if any(abs(moved - corner).max() < EXACT for moved in moves):
            return "one pod's", frozenset(range(each.samples[-1] + 1 + job.batch_of(sends[0])))
    # What there is to settle: the pods' distances before the step, and the step.
    left = max(
        np.sqrt(sends[0]["distance"] + 1 / (each.shares[pod] * len(each.samples)))
        for pod, sends in each.by_pod.items()
    )
    errors, rights = {}, list(right_means(job, each))
    for batches in product(*({(), *batches_of(sends)} for sends in following)):
        pairs = zip(each.shares.values(), batches, strict=True)
        before = corner + sum(share * mean_corner(batch) for share, batch in pairs if batch)
        errors[batches] = min(np.sqrt(np.square(before - right).mean()) for right in rights)
    best = min(errors, key=errors.get)
    ahead = frozenset(sum(best, ()))
    if errors[best] <= SETTLED * left:
        return "settled", ahead
    if digest == each.got["after"]:
        return "agreed", NOTHING
    is_excused = errors[best] <= 2 * left and _lost_a_gateway(job, each, at)
    return IN_PART if is_excused else None, ahead


def _lost_a_gateway(job: JobRecord, last: Round, until: float) -> bool:
    """A gradient this small has one in each pod: its lowest rank that is there."""
    gateways = [min(sends, key=lambda sent: sent["rank"]) for sends in last.by_pod.values()]
    failed = {process_of(error) for error in job.of("error") if error["at"] < until}
    return any(job.was_lost(sent, until) or process_of(sent) in failed for sent in gateways)

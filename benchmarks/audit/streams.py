"""The promises about a job whose pods stream, and so hold different weights within a step.

A script is shown the *agreed* weights between steps, and its pod's *own* during one. Whatever the
pods send each other, and however late, the mean of their own must move as one model would have.
Where the script is shown their average instead, the record has both.
"""

from collections import Counter
from collections.abc import Iterator

import numpy as np

from benchmarks.audit.plan import STREAMED_LANDINGS
from benchmarks.audit.record import (
    CLOCKS_AGREE_S,
    JobRecord,
    Round,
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
# An average spans one in so many of the steps, and at most so many.
AVERAGED_PART, MOST_AVERAGED = 16, 128
_MOST_DEVIATIONS = 4


def one_model_between_steps(job: JobRecord):
    """All ranks see the same weights around a step, and those of a pod the same within it."""
    for each in job.streamed_rounds:
        shown = {sent["before"] for sent in each.sends}, {got["after"] for got in each.gots}
        own = {(job.pod_of(sent), sent["own"]) for sent in each.sends if sent["samples"]}
        alike = len(shown[0]) == len(shown[1]) == 1 and len(own) == len(dict(own))
        yield unless(alike, f"{each} showed {shown}, and by pod {own}")
    for life in job.lives:
        for sent, got in life.steps:
            if got and got["outcome"] == "aborted" and sent["setting"][2] in STREAMED_LANDINGS:
                yield unless(got["after"] == sent["before"], f"an aborted step showed {got}")


def averages_follow(job: JobRecord):
    """All ranks see one average, which each step moves a little. Saves and the end keep it."""
    ends = job.of("finish")
    for each in job.explained_rounds:
        if (shown := {got.get("average") for got in each.gots}) != {None}:
            # A job may go back after what was to be its last step.
            stops = (it for it in job.of("stop", step=each.step - 1) if it["at"] < each.got["at"])
            is_last = any(end["weights"] == each.got["after"] for end in ends)
            is_last |= not {*map(process_of, stops)}.isdisjoint(map(process_of, each.sends))
            may_average = each.streams and "target_loss" in job.plan.options
            holds = may_average and len(shown) == 1 and _has_followed(job, each, is_last)
            yield unless(holds, f"{each} showed the averages {shown}")
    for event in (*job.of("export"), *ends):
        if runs := job.rounds_at[event["step"]]:
            shown = {each.got.get("average") for each in runs}
            # A new average is just the latest weights, until a settling moves those.
            shown |= {each.got["after"] for each in runs if "average" not in each.got}
            shown |= {None} if _was_united(job, event) else set()
            yield unless(event.get("average") in shown, f"not one of {shown} is in {event}")


def _was_united(job: JobRecord, event: dict) -> bool:
    """X20: the latest weights are shown again once it sums, and it saved that step only then."""
    saved = (it for it in job.entries if it.checkpoint == event["step"])
    opening = job.generations.get(next((it.generation for it in saved), 0))
    is_resumed = bool(opening) and opening[0].resumes == event["step"]
    return is_resumed and opening[0].setting[2] not in STREAMED_LANDINGS


def _has_followed(job: JobRecord, each: Round, is_last: bool) -> bool:
    gain = max(AVERAGED_PART / (each.step + AVERAGED_PART - 1), 1 / MOST_AVERAGED)
    if is_last and job.plan.outcome == "reached":  # It ends with the very model that was judged.
        gain = 0.0
    # X26: a last commit also settles, which moves the latest weights once more.
    average = corner_in(each.got, "average")
    latest = corner_in(each.got, "aim" if is_last else "latest")
    if abs(latest - corner_in(each.got, "latest")).max() > _MOST_DEVIATIONS * _most_left(each):
        return False
    # A launch may have shown the script only the latest weights, and yet kept the average.
    gots = [it.got for it in job.rounds_at[each.step - 1] if it.streams]
    starts = [corner_in(got, "average" if "average" in got else "latest") for got in gots]
    # The first step has none, so the second's begins at its own weights. Only a settling shows it.
    starts += [latest] * (is_last and each.step == 2)
    errors = (abs(start + gain * (latest - start) - average).max() for start in starts)
    return any(error < EXACT for error in errors)


def pods_count_each_sample_once(job: JobRecord):
    """From one step to the next, the mean of the pods moves by that of the gradients.

    Where they have settled between, `pods_keep_their_work` holds them to that rounding instead.
    """
    for each in job.streamed_rounds:
        # A late landing leaves the agreed weights as they were, so a later run may show them too.
        runs = (it.began for it in job.rounds_at[each.step] if it.got["after"] == each.got["after"])
        until = min((began for began in runs if began > each.began), default=np.inf)
        tries = {pod: job.attempts(each.step + 1, each.got["after"], pod) for pod in each.by_pod}
        tries = {p: [it for it in its if each.began < it["at"] < until] for p, its in tries.items()}
        # An aborted try must leave no trace, so the last begins where the first did.
        for turn in (0, -1) if all(tries.values()) else ():
            ends = {pod: sends[turn] for pod, sends in tries.items()}
            if not any(map(_holds_agreed, ends.values())):
                mean = sum(each.shares[pod] * corner_in(sent, "own") for pod, sent in ends.items())
                error = abs(mean - right_mean(each)).max()
                yield unless(error < EXACT, f"after {each} the pods' mean is off by {error:.3g}")


def right_mean(each: Round) -> np.ndarray:
    """What the mean of the pods' own weights must be after a step."""
    start = sum(each.shares[pod] * corner_in(its[0], "own") for pod, its in each.by_pod.items())
    return start - mean_corner(each.samples)


def _holds_agreed(sent: dict) -> bool:
    return sent["own"] == sent["before"]


def pods_stay_close(job: JobRecord):
    """What a pod has not landed stays within a few steps' worth, and more at fewer bits."""
    if not (rounds := job.streamed_rounds):
        return
    bits = min(each.got["setting"][0] for each in rounds)
    bits *= 1 if "pin" in job.plan.options else LEAST_SHARE
    # A step adds this to the mean square, and one bit a value takes over half of it away.
    step = job.longest_step**2
    for each in rounds:
        furthest = max(sends[0]["distance"] for sends in each.by_pod.values())
        text = f"in {each} a pod is {furthest / step:.1f} steps from the agreed weights"
        yield unless(furthest <= (4 + 3 / bits) * step, text)


def pods_keep_their_work(job: JobRecord):
    """No fault drops what has not landed."""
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
        if how == "agreed":
            pods = set(last.by_pod) & set(each.by_pod)
            if not each.streams or any(_holds_agreed(each.by_pod[p][0]) for p in pods):
                yield None, f"{each} dropped what a pod had not landed"
        elif how != "summed":
            yield how, ""


def origins_of(
    job: JobRecord, step: int, digest: str, corner: np.ndarray, at: float
) -> Iterator[tuple[Round, str]]:
    """The rounds that may have left a model with these weights after this step, and how."""
    for each in job.rounds_at[step]:
        is_before = each.began <= at + CLOCKS_AGREE_S
        if is_before and (how := _how_it_follows(job, each, digest, corner)):
            yield each, how


def _how_it_follows(job: JobRecord, each: Round, digest: str, corner: np.ndarray) -> str | None:
    is_agreed = digest == each.got["after"]
    if not each.streams:
        return "summed" if is_agreed else None
    # An earlier launch may have settled on these very weights, and streamed on from them.
    following = (it for pod in each.by_pod for it in job.attempts(each.step + 1, digest, pod))
    if is_agreed and any(sent["at"] > each.began - CLOCKS_AGREE_S for sent in following):
        return "agreed"
    error = corner - right_mean(each)
    # X26 allows half of a tensor's step, and streaming.md now only an eighth.
    is_rounding = abs(error).max() <= job.longest_step / 8 + EXACT
    if is_rounding and np.sqrt(np.square(error).mean()) <= SETTLED * _most_left(each):
        return "settled"
    return "agreed" if is_agreed else None


def _most_left(each: Round) -> float:
    """That a pod has to settle: its distance before the step, and the step."""
    steps = {pod: 1 / (share * len(each.samples)) for pod, share in each.shares.items()}
    return max(np.sqrt(each.by_pod[pod][0]["distance"] + step) for pod, step in steps.items())

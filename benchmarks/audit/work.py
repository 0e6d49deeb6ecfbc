"""The promises about a job's work: it is summed rightly, counted once, and not done again."""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import pairwise

import numpy as np

from benchmarks.audit.plan import PODS
from benchmarks.audit.record import (
    CLOCKS_AGREE_S,
    PARTITIONS,
    RETURN_S,
    JobRecord,
    Round,
    process_of,
    unless,
)
from benchmarks.audit.samples import SIDE, corner_in, digest, gradient_of, mean_corner
from benchmarks.audit.streams import origins_of

# A rank's own share is 0 if it was left out and 2 if counted twice. Feedback delays some of it.
OWN_SHARE = {8: (0.9, 1.1), 4: (0.9, 1.1), 2.7: (0.9, 1.1), 2: (0.5, 1.4), 1: (0.3, 1.4)}

# In the cautious form and the bold, as a mean square over that of one step.
_MOST_OWED = 2, 16
_DIVERGED_STEPS = 4
_LEAST_WAIT_S, _LONGEST_WAIT_S = 8.0, 120.0


def one_configuration_a_round(job: JobRecord):
    for where in job.rounds:
        gots, sends = where.gots, where.sends
        if sends is None:
            yield f"{where} is not the sum of at most one contribution from each rank"
            continue
        mixed = {(*sent["setting"], sent["before"]) for sent in sends}
        results = {(*each["setting"], each["after"], each["seen"]) for each in gots}
        yield unless(len(mixed) == len(results) == 1, f"{where} merged {mixed} into {results}")


def right_sum(job: JobRecord):
    """Exact at 32 and 16 bits, and within the codec's error down to 1 bit. Below, only fair."""
    for summed in job.explained_rounds:
        if not summed.streams:
            bits = summed.got["setting"][0]
            holds = _is_sum(summed, bits) if bits >= 1 else _is_even(summed)
            yield unless(holds, f"a wrong sum at {bits:g} bits: {summed.gots}")


def _is_even(summed: Round) -> bool:
    """It holds every rank (C7), and those of a pod equally, as they are summed before coding.

    Each pod leaves out a share of its own (X8), which `left_out_values_arrive` follows.
    """
    own = {sent["rank"]: len(sent["samples"]) for sent in summed.sends if sent["samples"]}
    noise, by_pod = summed.got["norm"] / SIDE**2 / min(own.values()) ** 0.5, defaultdict(list)
    for got in filter(lambda got: got["rank"] in own, summed.gots):
        by_pod[summed.pods[got["rank"]]].append(got["own_share"])
    return all(min(its) > 0 and np.ptp(its) < 8 * noise for its in by_pod.values())


def _is_sum(summed: Round, bits: float) -> bool:
    gots, right = summed.gots, gradient_of(summed.samples)
    if bits >= 16:
        is_exact = all(g["sum"] == digest(right) and g["off_whole"] < 0.25 for g in gots)
        return is_exact and all(g["in_proportion"] for g in gots)
    low, high = OWN_SHARE[max(rung for rung in OWN_SHARE if rung <= bits)]
    holds = all(low < each["own_share"] < high for each in gots)
    norm = np.linalg.norm(right)
    return holds and (bits < 2.7 or abs(gots[0]["norm"] - norm) <= 0.05 * norm)


def left_out_values_arrive(job: JobRecord):
    """X8: over any run of coded sums, what has not arrived stays within a few steps' worth."""
    owed, steps, begun = 0.0, 0, [entry for entry in job.entries if entry.kind == "generation"]
    for last, each in pairwise(job.explained_rounds):
        if each.streams or each.got["setting"][0] >= 16:
            continue
        # P12: residuals are not kept.
        is_new = any(last.began < it.seen and it.absent < each.got["at"] for it in begun)
        is_alike = all(each.got[key] == last.got[key] for key in ("setting", "count"))
        if is_new or not is_alike or each.sends[0]["before"] != last.got["after"]:
            owed, steps = 0.0, 0
        moved = corner_in(each.sends[0], "shown") - corner_in(each.got, "latest")
        owed, steps = owed + mean_corner(each.samples) - moved, steps + 1
        worth = np.square(owed).mean() * len(each.samples)
        text = f"{worth:.1f} steps' worth has not arrived, of {steps} up to {each}"
        yield unless(worth < _MOST_OWED[each.got["setting"][0] < 2], text)


def each_sample_once(job: JobRecord):
    """A round takes the samples that follow those in its weights, but for any that were skipped."""
    taken = {digest(np.zeros((SIDE, SIDE), np.float32)): {(0, 0)}}
    skipped = {s for sent in job.of("sent") if np.isnan(sent["loss"]) for s in sent["samples"]}
    for each in job.explained_rounds:
        samples, sent = each.samples, each.sends[0]
        state = each.step - 1, sent["before"], corner_in(sent, "shown"), sent["at"]
        ends = {end for step, end in taken.get(sent["before"], ()) if step < each.step} or {
            it.samples[-1] + 1 for it, _ in origins_of(job, *state)
        }
        first = samples[0]
        follows = any(end <= first and skipped.issuperset(range(end, first)) for end in ends)
        whole = samples == list(range(first, first + len(samples)))
        yield unless(follows and whole, f"after {ends} samples, {each} took {samples}")
        taken.setdefault(each.got["after"], set()).add((each.step, samples[-1] + 1))


def pods_repeat_the_batch(job: JobRecord):
    """Each pod that applies a mirrored step has computed its whole batch, and each sample once."""
    for each in filter(lambda it: it.mirrors, job.explained_rounds):
        for pod, sends in each.by_pod.items():
            samples = sorted(sample for sent in sends for sample in sent["samples"])
            # A worker that is killed before it logs its result leaves no trace here.
            has_all = sum(job.pod_of(it) == pod for it in each.sends) == job.plan.pods.count(pod)
            is_part = not has_all and samples == sorted({*samples} & {*each.samples})
            yield unless(is_part or samples == each.samples, f"pod {pod} took {samples} in {each}")


def rank_state_is_exact(job: JobRecord):
    """Each rank's `state` is its own, and has seen just the steps that the job has kept."""
    for sent in job.of("sent") if job.plan.has_state else ():
        own, (_, steps) = sent["trails"]["own"], sent["trails"]["common"]
        yield unless(own == [sent["rank"], steps], f"{sent} lacks its own `state`")
    for each in job.explained_rounds if job.plan.has_state else ():
        yield unless(len(each.sends) == len(job.plan.pods), f"{each} went on without a rank")


def no_step_done_again(job: JobRecord):
    """A job goes back only if it undoes something, or has no worker left that holds the step."""
    for last, following in pairwise(job.standing_rounds):
        again = last.got["step"] + 1 - following.got["step"]
        if again > 0 and not _why_it_went_back(job, last, following):
            yield f"{again} steps up to {last.got} were done again at {following.got['at']:.1f}"
        elif {*map(process_of, last.sends)} != {*map(process_of, following.sends)}:
            yield None


def steps_done_again(job: JobRecord) -> Counter:
    """By the reason that excuses them."""
    counts = Counter()
    if lost := len(job.explained_rounds) - len(job.standing_rounds):
        counts["taken alone, and the other side won"] = lost
    for last, following in pairwise(job.standing_rounds):
        if (again := last.got["step"] + 1 - following.got["step"]) > 0:
            counts[_why_it_went_back(job, last, following) or "no reason"] += again
    return counts


def _why_it_went_back(job: JobRecord, last: Round, following: Round) -> str | None:
    since, until = last.began, following.got["at"]
    # The steps are gone once a generation begins behind them, however long its first step takes.
    behind = (it for it in job.entries if it.kind == "generation" and it.resumes < last.step)
    gone = min((it.seen for it in behind if since < it.absent and it.seen < until), default=until)
    healed_after = min(gone, following.began) - RETURN_S
    alive = [sent for sent in last.sends if not job.has_died(sent, gone)]
    left = [sent for sent in alive if not job.was_silent(sent, gone, healed_after)]
    bad = (sent for sent in job.of("sent") if since < sent["at"] < until and np.isnan(sent["loss"]))
    if max(Counter(sent["rank"] for sent in bad).values(), default=0) >= _DIVERGED_STEPS:
        return "divergence"  # W25: the loss is not finite in 4 steps in a row.
    is_gone = {*map(process_of, last.gots)}.isdisjoint(map(process_of, left))
    if is_gone and last.step == following.step:
        return "one step's holders lost"  # W11, W12.
    awaited_s = _holders_awaited_s(job, last, following)
    if all(job.was_silent(sent, gone, healed_after, awaited_s) for sent in alive):
        return "all holders lost"  # P11, W24.
    if job.plan.has_state and len(alive) < len(job.plan.pods):
        return "a rank with state was killed"  # W15.
    if job.plan.has_state and _was_signalled_a_step_apart(job, last, gone):
        return "a signal met ranks with state a step apart"  # W10.
    lacks_pod = last.streams and last.by_pod.keys() - {*map(job.pod_of, left)}
    if lacks_pod and not job.plan.has_state:
        return "a streaming pod was lost"  # X28, X29: its last worker is dead, or long silent.
    for new in job.entries:
        if new.undoes and since < new.seen and new.absent < until:
            return "trial undone"  # W25: it goes back to a copy or its checkpoint.
    return None


def _holders_awaited_s(job: JobRecord, last: Round, following: Round) -> float:
    """W24: 120 s within one launch, and in a new one as long as the steps took, but 8 s or more."""
    veterans = {process_of(sent) for sent in job.of("sent") if sent["at"] < last.got["at"]}
    if not veterans.isdisjoint(map(process_of, following.sends)):
        return _LONGEST_WAIT_S
    lost = (it for it in job.explained_rounds if following.step <= it.step <= last.step)
    took_s = {it.step: it.got["at"] - it.began for it in lost if it.began <= last.began}
    return min(max(_LEAST_WAIT_S, sum(took_s.values())), _LONGEST_WAIT_S)


def _was_signalled_a_step_apart(job: JobRecord, last: Round, until: float) -> bool:
    """A cut kept some ranks from that step, and had not healed when the signal came."""
    hosts = {PODS[pod] for pod in job.plan.pods}
    cuts = [f for f in job.record.of("fault") if f["host"] in hosts and f["action"] in PARTITIONS]
    return len(last.gots) < len(last.sends) and any(
        last.began < signal["at"] < min(cut["at"] + cut["seconds"], until)
        for cut in cuts
        for signal in job.of("signal", action="term")
        if last.began < cut["at"] < last.got["at"] + CLOCKS_AGREE_S
    )


def one_side_goes_on(job: JobRecord):
    """Between two steps that a process took with no restore, no round went on without it.

    But for rounds whose workers were all killed before it stepped again: it has taken over,
    which B4 allows from any step that is not behind a checkpoint.
    """
    rounds = sorted(job.standing_rounds, key=lambda each: each.began)
    starts, offered = [each.began for each in rounds], defaultdict(set)
    for sent in job.of("sent"):
        offered[process_of(sent)].add((sent["step"], sent["before"]))
    for life in job.lives:
        done = [step for step in life.done if id(step[0]) not in job.lost_alone]
        if rounds and len(done) > 1:
            sent, got = done[-1]
            # A pod that follows takes a mirrored step late, and it dates from when the lead's did.
            led = (it.began for it in job.rounds_at[got["step"]] if it.mirrors and got in it.gots)
            until = min([sent["began"], *led]) - CLOCKS_AGREE_S
            since = done[0][1]["at"] + CLOCKS_AGREE_S
            own = offered[process_of(life.restore)]
            during = rounds[bisect_left(starts, since) : bisect_left(starts, until)]
            during = [it for it in during if it.got["at"] < until]
            again = _repeated(during, done)
            beside = [
                each.got
                for each in during
                if (each in again or (each.got["step"], each.sends[0]["before"]) not in own)
                and not _was_taken_over(job, each, done)
            ]
            yield unless(not beside, f"{beside[:1]} ran beside {process_of(life.restore)}")


def _repeated(rounds: list[Round], own: list[tuple[dict, dict]]) -> set[Round]:
    """Two sides that sum exactly have the same weights, so only their losses tell them apart.

    One such step is for `no_step_done_again` to judge. Two in a row make a second side.
    """
    applied = {got["step"]: got for _, got in own if got["outcome"] == "applied"}
    later = (it for it in rounds if applied.get(it.step, it.got)["at"] < it.got["at"])
    again = {it.step: it for it in later if applied[it.step]["loss"] != it.got["loss"]}
    return {each for step, each in again.items() if step - 1 in again}


def _was_taken_over(job: JobRecord, by_others: Round, own: list[tuple[dict, dict]]) -> bool:
    next_step = min(sent["began"] for sent, got in own if got["at"] > by_others.began)
    kills = job.of("signal", action="kill")
    killed = {process_of(kill) for kill in kills if kill["at"] < next_step}
    return killed.issuperset(map(process_of, by_others.sends))

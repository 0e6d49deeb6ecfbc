"""The promises about a job's work: it is summed rightly, counted once, and not done again."""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import pairwise

import numpy as np

from benchmarks.audit.plan import PODS
from benchmarks.audit.record import CLOCKS_AGREE_S, JobRecord, Round, process_of, unless
from benchmarks.audit.samples import MICRO_BATCH, SIDE, corners_of, digest, gradient_of

# A rank's own share is 0 if it was left out and 2 if counted twice. Feedback delays some of it.
OWN_SHARE = {8: (0.9, 1.1), 4: (0.9, 1.1), 2: (0.5, 1.4), 1: (0.3, 1.4)}
# Of the whole sum, for changes at 4 bits: a crossing is off by a tenth, and few weights are read.
CODED_ERROR = 0.15
# The last round, and the one under way.
LOCAL_ROUNDS_AGAIN = 2


def one_configuration_a_round(job: JobRecord):
    for gots, sends in job.rounds:
        where = f"step {gots[0]['step']} at {gots[0]['at']:.1f}"
        if sends is None:
            yield f"{where} is not the sum of at most one contribution from each rank"
            continue
        mixed = {(*sent["setting"], sent["before"]) for sent in sends}
        results = {(*each["setting"], each["after"], each["seen"]) for each in gots}
        yield unless(len(mixed) == len(results) == 1, f"{where} merged {mixed} into {results}")


def right_sum(job: JobRecord):
    """Exact at 32 and 16 bits, and within the codec's error down to 1 bit."""
    for gots, sends in job.explained_rounds:
        if (bits := gots[0]["setting"][0]) >= 1:
            right = gradient_of(sample for sent in sends for sample in sent["samples"])
            if bits >= 16:
                holds = all(g["sum"] == digest(right) and g["off_whole"] < 0.25 for g in gots)
            else:
                low, high = OWN_SHARE[bits]
                holds = all(low < each["own_share"] < high for each in gots)
                holds &= bits < 4 or abs(gots[0]["norm"] / np.linalg.norm(right) - 1) < 0.05
            yield unless(holds, f"a wrong sum at {bits:g} bits: {gots}")


def each_sample_once(job: JobRecord):
    """A round takes the samples that follow those in its weights, but for any that were skipped."""
    taken = {digest(np.zeros((SIDE, SIDE), np.float32)): {0}}
    skipped = {s for sent in job.of("sent") if np.isnan(sent["loss"]) for s in sent["samples"]}
    for gots, sends in job.explained_rounds:
        samples = sorted(sample for sent in sends for sample in sent["samples"])
        ends = taken.get(sends[0]["before"], ())
        first = samples[0]
        follows = any(end <= first and skipped.issuperset(range(end, first)) for end in ends)
        whole = samples == list(range(first, first + len(samples)))
        yield unless(follows and whole, f"after {ends} samples, {gots[0]} took {samples}")
        taken.setdefault(gots[0]["after"], set()).add(samples[-1] + 1)


def local_steps_add_up(job: JobRecord):
    """Gradients do not depend on the weights, so the agreed ones sum each sample once."""
    if job.plan.local_steps == 1:
        return
    for restore in job.of("restore"):
        holds = is_sum(job, restore, job.sums[restore["step"]])
        yield unless(holds, f"not the sum of its first {restore['step']} steps: {restore}")
    # Pods stop at different steps, so the end is no whole number of batches.
    if not job.of("finish"):
        return
    last = max(job.lives, key=lambda life: life.restore["at"] * bool(life.done)).restore
    samples = set(range(last["step"] * MICRO_BATCH * len(job.plan.pods)))
    newest = {process_of(life.restore): life for life in job.lives}
    for end in job.of("finish"):
        samples.update(s for sent, _ in newest[process_of(end)].done for s in sent["samples"])
    right = corners_of(samples).sum(0)
    for end in job.of("finish"):
        yield unless(is_sum(job, end, right), f"not the sum of all its samples: {end}")


def is_sum(job: JobRecord, event: dict, right: np.ndarray) -> bool:
    error = job.summed(event) - right
    if job.plan.name != "coded":
        return abs(error).max() < 0.25
    return np.linalg.norm(error) <= CODED_ERROR * np.linalg.norm(right)


def no_step_done_again(job: JobRecord):
    """A job goes back only if it undoes something, or has no worker left that holds the step."""
    if job.plan.local_steps > 1:
        yield from _local_steps_again(job)
    for last, following in pairwise(job.explained_rounds):
        again = last.got["step"] + 1 - following.got["step"]
        if again > 0 and not _why_it_went_back(job, last, following):
            yield f"{again} steps up to {last.got} were done again at {following.got['at']:.1f}"
        elif {*map(process_of, last.sends)} != {*map(process_of, following.sends)}:
            yield None


def steps_done_again(job: JobRecord) -> Counter:
    """By the reason that excuses them."""
    counts = Counter()
    for last, following in pairwise(job.explained_rounds):
        if (again := last.got["step"] + 1 - following.got["step"]) > 0:
            counts[_why_it_went_back(job, last, following) or "no reason"] += again
    return counts


def _local_steps_again(job: JobRecord):
    steps = [got for got in job.of("got") if got["outcome"] == "applied"]
    times = [got["at"] for got in steps]
    for life in job.lives:
        if life.done and (index := bisect_left(times, life.restore["at"])):
            last, most = steps[index - 1], LOCAL_ROUNDS_AGAIN * job.plan.local_steps
            holds = last["step"] - life.restore["step"] <= most
            holds = holds or _was_lost(job, last, life.restore["at"])
            yield unless(holds, f"{last} was followed by step {life.restore['step'] + 1}")


def _why_it_went_back(job: JobRecord, last: Round, following: Round) -> str | None:
    since, until = last.began, following.got["at"]
    if process_of(last.got) in job.ousted and process_of(following.got) not in job.ousted:
        return "second launch"
    if any(since < sent["at"] < until and np.isnan(sent["loss"]) for sent in job.of("sent")):
        return "divergence"
    if all(_was_lost(job, got, until) for got in last.gots):
        return "all holders lost"
    cuts = (f for f in job.record.of("fault") if f["worker"] and f["action"] in ("cut", "split"))
    is_unheard = len(last.gots) < len(last.sends) and last.got["step"] == following.got["step"]
    if is_unheard and any(since < cut["at"] < until for cut in cuts):
        return "one side heard the commit"
    for old, new in pairwise(job.entries):
        # What is saved on the way out of a trial is the step before it.
        if (new.undoes or old.risky) and since < new.seen and new.absent < until:
            return "trial undone" if new.undoes else "ended in a trial"
    return None


def _was_lost(job: JobRecord, got: dict, until: float) -> bool:
    """Its process was killed, silent or cut off; or was told to go while nothing could be saved."""
    host = PODS[job.plan.pods[got["rank"]]]

    def during(event: dict) -> bool:
        return event["at"] < until and got["at"] - CLOCKS_AGREE_S < event["at"] + event["seconds"]

    actions = {
        s["action"] for s in job.of("signal") if process_of(s) == process_of(got) and during(s)
    }
    faults = [fault for fault in job.record.of("fault") if during(fault)]
    return bool(
        actions - {"term"}
        or ("term" in actions and any(fault["action"] == "fill" for fault in faults))
        or any(f["host"] == host and f["action"] in ("cut", "split", "orphan") for f in faults)
        or any(got["at"] < boot["at"] < until for boot in job.record.of("boot", host=host))
    )


def one_side_goes_on(job: JobRecord):
    """Between two steps that a process took with no restore, no round went on without it."""
    rounds = sorted(job.explained_rounds, key=lambda each: each.began)
    starts, offered = [each.began for each in rounds], defaultdict(set)
    for sent in job.of("sent"):
        offered[process_of(sent)].add((sent["step"], sent["before"]))
    for life in job.lives:
        if rounds and len(done := life.done) > 1:
            since, until = done[0][1]["at"] + CLOCKS_AGREE_S, done[-1][0]["began"] - CLOCKS_AGREE_S
            own = offered[process_of(life.restore)]
            beside = [
                each.got
                for each in rounds[bisect_left(starts, since) : bisect_left(starts, until)]
                if each.got["at"] < until and (each.got["step"], each.sends[0]["before"]) not in own
            ]
            yield unless(not beside, f"{beside[:1]} ran beside {process_of(life.restore)}")

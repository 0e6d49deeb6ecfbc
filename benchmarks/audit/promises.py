"""The promises. Each yields once for each piece of evidence: None if it holds, or else why not."""

import json
import math
from bisect import bisect_left
from itertools import pairwise

import numpy as np

from benchmarks.audit.plan import CONTROL_INTERVAL_S, FLEET_CAP, JOBS, PINNED_BITS, PODS, TOO_LATE
from benchmarks.audit.record import Entry, JobRecord, Life, Record, in_force
from benchmarks.audit.samples import MICRO_BATCH, SIDE, digest, gradient_of

CLOCKS_AGREE_S = 0.1
# A sender may run ahead by one bucket, a quarter of an interval's grant.
BURST_S = CONTROL_INTERVAL_S / 4
# Before a job has any grant, only its roll call crosses the spine.
ROLL_CALL_BYTES = 4096
RATE_WINDOWS_S = 1.25 * CONTROL_INTERVAL_S, 10 * CONTROL_INTERVAL_S
DIVERGED_AFTER_STEPS = 4
# A rank's own share is 0 if it was left out and 2 if counted twice. Feedback delays some of it.
OWN_SHARE = {8: (0.9, 1.1), 4: (0.9, 1.1), 2: (0.5, 1.4), 1: (0.3, 1.4)}


def unless(holds: object, text: str) -> str | None:
    return None if holds else text


def one_configuration_a_round(job: JobRecord):
    for got, gots, sends in job.rounds:
        where = f"step {got['step']} at {got['at']:.1f}"
        if sends is None:
            yield f"{where} is not the sum of one contribution from each rank"
            continue
        mixed = {(*sent["setting"], sent["before"]) for sent in sends}
        results = {(*each["setting"], each["after"], each["seen"]) for each in gots}
        yield unless(len(mixed) == len(results) == 1, f"{where} merged {mixed} into {results}")


def right_sum(job: JobRecord):
    """Exact at 32 and 16 bits, and within the codec's error down to 1 bit."""
    for got, gots, sends in job.rounds:
        bits = got["setting"][0]
        if sends and bits >= 1:
            right = gradient_of(sample for sent in sends for sample in sent["samples"])
            if bits >= 16:
                holds = all(g["sum"] == digest(right) and g["off_whole"] < 0.25 for g in gots)
            else:
                low, high = OWN_SHARE[bits]
                holds = all(low < each["own_share"] < high for each in gots)
                holds &= bits < 4 or abs(got["norm"] / np.linalg.norm(right) - 1) < 0.05
            yield unless(holds, f"a wrong sum at {bits:g} bits: {gots}")


def each_sample_once(job: JobRecord):
    """Weights and data go on from where the last step or the restored one left them."""
    workers, start = len(job.plan.pods), digest(np.zeros((SIDE, SIDE), np.float32))
    after = {(0, start): {0}}
    for life in job.lives:
        for sent, got in life.done:
            taken = _first_sample(sent) + workers * len(sent["samples"])
            after.setdefault((got["step"], got["after"]), set()).add(taken)
    for life in job.lives:
        step, state = life.restore["step"], None
        for sent, got in life.done:
            first, step = _first_sample(sent), step + 1
            batches = range(sent["rank"], workers * sent["setting"][1], workers)
            dealt = [first + b * MICRO_BATCH + i for b in batches for i in range(MICRO_BATCH)]
            follows = first in after.get((step - 1, sent["before"]), ())
            follows &= state in (None, (sent["before"], first)) and got["step"] == step
            moved = (got["after"] != sent["before"]) == (got["outcome"] == "applied")
            yield unless(follows and moved and sent["samples"] == dealt, f"out of line: {sent}")
            state = got["after"], first + workers * len(dealt)


def _first_sample(sent: dict) -> int:
    return sent["samples"][0] - sent["rank"] * MICRO_BATCH


def saved_settings_only(job: JobRecord):
    """Each step ran under what the ledger names for that step, and only once that was saved."""
    for life in job.lives:
        fits = _generation_of(job, life) is not None
        for _ in life.steps:
            yield unless(fits, f"no saved generation explains the steps after {life.restore}")


def _generation_of(job: JobRecord, life: Life, after: int = 0) -> list[Entry] | None:
    """The versions that the life ran under. Scripts are not told their generation."""
    for first in job.entries:
        resumes = first.kind == "generation" and first.checkpoint == life.restore["step"]
        if not resumes or first.generation <= after:
            continue
        if not first.absent - CLOCKS_AGREE_S < life.restore["at"]:
            continue
        versions = job.generations[first.generation]
        replaced = job.generations.get(first.generation + 1)
        if life.done and replaced and replaced[0].seen + CLOCKS_AGREE_S < life.restore["at"]:
            continue
        unheard = [versions[:-1]] * (len(versions) > 1 and job.was_carried_over(versions[-1]))
        for known in (versions, *unheard):
            steps = ((sent, in_force(known, sent["step"])) for sent, _ in life.steps)
            if all(_runs_under(sent, entry) for sent, entry in steps):
                return known
    return None


def _runs_under(sent: dict, entry: Entry) -> bool:
    return sent["setting"] == entry.setting and sent["began"] > entry.absent - CLOCKS_AGREE_S


def no_version_skipped(job: JobRecord):
    """Before a version is replaced, a round has committed under it."""
    done = [(sent, got) for life in job.lives for sent, got in life.done]
    for old, new in pairwise(job.entries):
        if new.version != old.version:
            # It may have run just before a restart that still found it pending.
            named = (entry for versions in job.generations.values() for entry in versions)
            steps = {entry.step for entry in named if entry.version == old.version}
            ran = any(s["step"] in steps and s["setting"] == old.setting for s, _ in done)
            in_order = new.version == old.version + 1
            in_order &= new.generation > old.generation or new.step > old.step
            yield unless(ran and in_order, f"{old} was replaced by {new} before it ran")


def nothing_saved_is_lost(record: Record):
    """No member ever answers with less than an earlier read saw, or with another entry."""
    reads, contents = record.of("read"), {}
    ends, newest = [read["at"] for read in reads], [{}]
    for read in reads:
        newest.append(
            newest[-1] | {j: max(n, newest[-1].get(j, 0)) for j, n in read["heads"].items()}
        )
        known = newest[bisect_left(ends, read["began"])]
        holds = all(read["heads"].get(job, 0) >= number for job, number in known.items())
        for entry in read["new"]:
            key = entry["configuration"]["job"], entry["number"]
            holds &= contents.setdefault(key, entry) == entry
        yield unless(holds, f"at {read['at']:.1f} member {read['member']} went back from {known}")


def trains_on_without_controller(job: JobRecord):
    """Steps that began and ended while no member answered. That they ran is the evidence."""
    times = [read["at"] for read in job.record.of("read")]
    gaps = [(a, b) for a, b in pairwise(times) if b - a > 2 * CONTROL_INTERVAL_S]
    for life in job.lives:
        fits = _generation_of(job, life) is not None
        for sent, got in life.done:
            if sent["rank"] == 0 and any(a < sent["began"] and got["at"] < b for a, b in gaps):
                yield unless(fits, f"step {sent['step']} guessed a setting")


def restarts_from_newest(job: JobRecord):
    for life in job.lives:
        if life.done:
            step, saved = (
                life.restore["step"],
                job.acknowledged_by(life.restore["at"] - CLOCKS_AGREE_S),
            )
            yield unless(step >= saved, f"{life.restore} is behind the acknowledged step {saved}")
    for old, new in pairwise(job.entries):
        if new.kind == "generation" or new.checkpoint < old.checkpoint:
            yield unless(new.checkpoint >= old.checkpoint, f"{new} goes back from {old}")


def checkpoints_can_be_read(job: JobRecord):
    """An export or a fork holds the very weights that the workers had after that step."""
    for export in job.of("export"):
        newest = export["step"] >= job.acknowledged_by(export["began"]) or not export["newest"]
        real = (export["step"], export["weights"]) in job.weights_after
        yield unless(real and newest, f"a wrong or old checkpoint: {export}")
    for command in job.record.of("command"):
        if command.get("must") and command["words"][1].startswith(job.name) and command["error"]:
            yield unless(command["answer"], f"{command['words']} failed: {command['error']}")


def within_grant(job: JobRecord):
    for began, ended, pod, sent, allowed in rate_windows(job):
        text = f"pod {pod} sent {sent} of {allowed:.0f} bytes from {began:.2f} to {ended:.2f}"
        yield unless(sent <= allowed, text)


def rate_windows(job: JobRecord):
    spans = _grant_spans(job)
    for pod in set(job.plan.pods):
        counts = job.record.of("bytes", pod=pod)
        times = [count["at"] for count in counts]
        for seconds in RATE_WINDOWS_S:
            for first in counts:
                last = counts[min(bisect_left(times, first["at"] + seconds), len(counts) - 1)]
                a, b = first["began"], last["at"]
                if (sent := last["sent"][job.name] - first["sent"][job.name]) > 0:
                    held = (c for c, since, until in spans if since < b and a < until)
                    yield (
                        a,
                        b,
                        pod,
                        sent,
                        max(held, default=0) * (b - a + BURST_S) or ROLL_CALL_BYTES,
                    )


def _grant_spans(job: JobRecord) -> list[tuple[float, float, float]]:
    """A ceiling may be used from its saving until an interval after a later version has run."""
    ran, generation = {}, 0
    for life in job.lives:
        if life.restore["rank"] == 0 and life.done:
            versions = _generation_of(job, life, generation) or []
            generation = versions[0].generation if versions else generation
            for sent, got in life.done if versions else ():
                if not job.was_carried_over(entry := in_force(versions, sent["step"])):
                    ran.setdefault(entry.version, got["at"])
    spans = []
    for entry in job.entries:
        replaced = min((at for v, at in ran.items() if v > entry.version), default=math.inf)
        spans.append((entry.ceiling, entry.absent, replaced + CONTROL_INTERVAL_S))
    return spans


def within_fleet_cap(record: Record):
    """In each read of the ledger, the newest ceilings on a link add up to no more than its cap."""
    entries = {}
    for read in record.of("read"):
        entries |= {(e["configuration"]["job"], e["number"]): e for e in read["new"]}
        granted = [0.0] * len(PODS)
        for job in JOBS:
            entry = entries.get((job.name, read["heads"].get(job.name)))
            for pod in set(job.pods) if entry and entry["kind"] != "finish" else ():
                granted[pod] += entry["configuration"]["grant"]["ceiling"]
        yield unless(max(granted) <= FLEET_CAP + 1, f"at {read['at']:.1f} links grant {granted}")


def bad_settings_stay_ruled_out(job: JobRecord):
    """A version that is pending at a restart runs again, by design. No new one may."""
    failed = {}
    for life in job.lives:
        skipped = [got for _, got in life.done if got["outcome"] == "skipped"]
        if life.restore["rank"] == 0 and len(skipped) >= DIVERGED_AFTER_STEPS:
            failed.setdefault(tuple(skipped[0]["setting"]), skipped[DIVERGED_AFTER_STEPS - 1]["at"])
    for setting, since in failed.items():
        again = [
            new
            for old, new in pairwise(job.entries)
            if tuple(new.setting) == setting and new.version > old.version and new.absent > since
        ]
        yield unless(not again, f"{setting} diverged at {since:.1f}, and came back in {again[:1]}")


def commands_hold(record: Record):
    """Status shows the last acknowledged order, or a later one whose answer was lost."""
    possible = {"frozen": [False]} | {job: [None] for job in PINNED_BITS}
    for command in record.of("command"):
        if what := command.get("sets"):
            possible[what] = [command["to"], *([] if command["answer"] else possible[what])]
        elif command["words"] == ["status"] and (fleet := (command["answer"] or {}).get("fleet")):
            shown = {job["name"]: job["pinned"] for job in fleet["jobs"]} | {
                "frozen": fleet["frozen"]
            }
            holds = all(shown.get(what) in values for what, values in possible.items())
            yield unless(holds, f"at {command['at']:.1f}, {json.dumps(shown)} and not {possible}")


def pins_are_obeyed(job: JobRecord):
    orders = [c for c in job.record.of("command") if c.get("sets") == job.name]
    for order, following in pairwise(orders):
        for old, new in pairwise(job.entries) if order["answer"] and order["to"] else ():
            during = order["at"] < new.absent and new.seen < following["began"]
            if during and new.version > old.version:
                yield unless(new.setting == order["to"], f"{new} ignores the pin {order['to']}")


def every_job_finishes(job: JobRecord):
    """All ranks end alike, with that step saved. The only error is a replaced process's."""
    ends = job.of("finish")
    last = {(end["step"], end["weights"]) for end in ends}
    saved = {(export["step"], export["weights"]) for export in job.of("export")}
    everyone = {end["rank"] for end in ends} == set(range(len(job.plan.pods)))
    yield unless(everyone and len(last) == 1 and last <= saved, f"it ended with {ends}")
    trained = {(restore["rank"], restore["process"]) for restore in job.of("restore")}
    for error in job.of("error"):
        # A replacement whose forerunner woke in time is kept waiting until the job ends.
        spare = TOO_LATE in error["text"] and (error["rank"], error["process"]) not in trained
        if not spare and "has taken over rank" not in error["text"]:
            yield f"rank {error['rank']} failed at {error['at']:.1f}: {error['text']}"


def nodes_stay_up(record: Record):
    yield from (None for fault in record.of("fault") if not fault["worker"])
    yield from (f"at {crash['at']:.1f} {crash['text']}" for crash in record.of("crash"))


OF_EACH_JOB = (
    one_configuration_a_round,
    right_sum,
    each_sample_once,
    saved_settings_only,
    no_version_skipped,
    trains_on_without_controller,
    restarts_from_newest,
    checkpoints_can_be_read,
    within_grant,
    bad_settings_stay_ruled_out,
    pins_are_obeyed,
    every_job_finishes,
)
OF_THE_CLUSTER = nothing_saved_is_lost, within_fleet_cap, commands_hold, nodes_stay_up

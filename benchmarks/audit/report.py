"""Judges a record, and then spoiled copies of it, to show that each check can fail."""

import json
import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path

from benchmarks.audit import spoilers
from benchmarks.audit.plan import BROKEN, CONTROLLERS, HELD, JOBS, NO_VERDICT, PODS
from benchmarks.audit.promises import OF_EACH_JOB, OF_THE_CLUSTER, rate_windows
from benchmarks.audit.record import JobRecord, Record, Round
from benchmarks.audit.streams import transitions
from benchmarks.audit.traffic import kinds_on_the_spine
from benchmarks.audit.work import steps_done_again

BINDING_SHARE = 0.8
BREACHES_SHOWN = 3
MOST_JUDGES = 8


def report(folder: Path, as_json: bool) -> int:
    lines = [line for path in folder.rglob("*.jsonl") for line in path.read_text().splitlines()]
    text = f"[{','.join(lines)}]"
    promises = *OF_EACH_JOB, *OF_THE_CLUSTER
    with ProcessPoolExecutor(min(len(os.sched_getaffinity(0)), MOST_JUDGES)) as pool:
        found = pool.map(partial(verdict_of, text=text), promises)
        counts = tally(Record(json.loads(text)))
    verdicts = {promise.__name__: each for promise, each in zip(promises, found, strict=True)}
    summary = {"promises": verdicts, **counts}
    print(json.dumps(summary, indent=2)) if as_json else show(**summary)
    return exit_code(verdicts.values(), counts["mishaps"])


def exit_code(verdicts, mishaps: Counter) -> int:
    if any(each["breaches"] for each in verdicts):
        return BROKEN
    return HELD if not mishaps and all(each["can_fail"] for each in verdicts) else NO_VERDICT


def verdict_of(promise, text: str) -> dict:
    evidence, breaches = weigh(promise, Record(json.loads(text)))
    edits = [edit for name, edit in vars(spoilers).items() if name.startswith(promise.__name__)]
    missed = []
    for spoil in edits:
        try:
            spoil(spoiled := Record(json.loads(text)))
        except (LookupError, StopIteration):
            missed.append(f"{spoil.__name__} found nothing to spoil in this run")
        else:
            if set(weigh(promise, spoiled)[1]) <= set(breaches):
                missed.append(f"{spoil.__name__} went unnoticed")
    can_fail = bool(edits) and not missed
    return {"evidence": evidence, "breaches": breaches, "can_fail": can_fail, "missed": missed}


def weigh(promise, record: Record) -> tuple[int, list[str]]:
    if promise in OF_THE_CLUSTER:
        findings = list(promise(record))
    else:
        jobs = [JobRecord(record, plan) for plan in JOBS]
        findings = [text and f"{job.name}: {text}" for job in jobs for text in promise(job)]
    return len(findings), list(dict.fromkeys(filter(None, findings)))


def tally(record: Record) -> dict[str, Counter]:
    struck = {fault["number"]: fault for fault in record.of("fault")}.values()
    jobs = [JobRecord(record, plan) for plan in JOBS]
    shares = [(job.name, sent / most) for job in jobs for *_, sent, most in rate_windows(job)]
    return {
        "mishaps": Counter(each["text"] for each in record.of("mishap")),
        "faults": Counter(f"{fault['action']} {_victim(fault)}" for fault in struck),
        "rounds by setting": Counter(
            "{0:g} {2}".format(*each.got["setting"]).strip() for job in jobs for each in job.rounds
        ),
        "rounds by crew": Counter(
            _participants(job, each) for job in jobs for each in job.explained_rounds
        ),
        "rounds by job": Counter(job.name for job in jobs for _ in job.rounds),
        "streamed rounds": Counter(job.name for job in jobs for _ in job.streamed_rounds),
        "stretches": sum(map(kinds_on_the_spine, jobs), Counter()),
        "switches": sum(map(_switches, jobs), Counter()),
        "pods' distances": sum(map(transitions, jobs), Counter()),
        "steps done again": sum(map(steps_done_again, jobs), Counter()),
        "entries": Counter(entry.kind for job in jobs for entry in job.entries),
        "rate windows": Counter(
            f"bound in {name}" if share > BINDING_SHARE else "slack" for name, share in shares
        ),
        "commands": Counter(
            command["words"][0] + ("" if command["answer"] else " unanswered")
            for command in record.of("command")
        ),
    }


def _switches(job: JobRecord) -> Counter:
    pairs = pairwise(each.kind for each in job.explained_rounds)
    return Counter(f"{old} to {new}" for old, new in pairs if old != new)


def _participants(job: JobRecord, each: Round) -> str:
    ranks = {sent["rank"] for sent in each.sends}
    return "whole" if len(ranks) == len(job.plan.pods) else "short" if 0 in ranks else "no rank 0"


def _victim(fault: dict) -> str:
    if fault["worker"]:
        return {None: "job", 0: "rank 0"}.get(fault["worker"][1], "worker")
    if fault["host"] in PODS:
        return "pod"
    return (
        "leader" if fault["leader"] else "controller" if fault["host"] in CONTROLLERS else "store"
    )


def show(promises: dict, **counts: Counter) -> None:
    for name, counted in counts.items():
        print(
            f"{name}, {counted.total()}:", ", ".join(f"{k} {n}" for k, n in sorted(counted.items()))
        )
    print(f"\n{'promise':<30} evidence  breaches  spoiled record")
    for name, verdict in promises.items():
        spoiled = "caught" if verdict["can_fail"] else "NOT CAUGHT"
        print(f"{name:<30} {verdict['evidence']:>8}  {len(verdict['breaches']):>8}  {spoiled}")
        for breach in verdict["breaches"][:BREACHES_SHOWN] + verdict["missed"]:
            print(f"    {breach:.600}")

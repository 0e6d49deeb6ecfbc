"""The promises. Each yields once for each piece of evidence: None if it holds, or else why not."""

import json
import math
from bisect import bisect_left
from itertools import groupby, pairwise

from benchmarks.audit import streams, traffic, work
from benchmarks.audit.plan import (
    CONTROL_INTERVAL_S,
    FLEET_CAP,
    JOBS,
    OUTAGE_S,
    PINS,
    PODS,
    REVOKED,
    STREAMED_LANDINGS,
    TOO_LATE,
)
from benchmarks.audit.record import (
    CLOCKS_AGREE_S,
    Entry,
    JobRecord,
    Record,
    in_force,
    process_of,
    setting_in,
    unless,
)
from benchmarks.audit.samples import corner_in

# P16: a sender may run ahead by one bucket, a quarter of an interval's grant.
BURST_S = CONTROL_INTERVAL_S / 4
# Before a job has any grant, only its roll call and keepalives cross the spine: for each
# rank this much, and as much again in ten seconds.
ROLL_CALL_BYTES = 4096
RATE_WINDOWS_S = 1.25 * CONTROL_INTERVAL_S, 10 * CONTROL_INTERVAL_S
DIVERGED_AFTER_STEPS = 4
# For a job that ends only at its target, and for any other.
LEAST_MILD_BITS, LEAST_HARMLESS_BITS = 8, 16
# By the number of pods.
LEAST_HARMLESS_STREAMED = {2: 0.35, 3: 0.7}
# A store node or a replica that missed a revocation asks the others this often.
REVOCATION_SPREADS_S = 3.0


def saved_settings_only(job: JobRecord):
    """Each step ran under what the ledger names for that step, and only once that was saved."""
    for life in job.lives:
        for sent, _ in life.done:
            yield unless(_versions_for(job, sent), f"no saved version explains {sent}")


def _versions_for(job: JobRecord, sent: dict) -> list[Entry]:
    """Those that the step may have run under, since scripts are not told their generation."""
    # The first copy of a job runs until it hears of the second (P9), and so does a pod alone.
    is_ousted = process_of(sent) in job.ousted or id(sent) in job.lost_alone
    found = []
    for number, versions in job.generations.items():
        following = job.generations.get(number + 1)
        is_over = following and following[0].seen + CLOCKS_AGREE_S < sent["began"]
        if versions[0].absent - CLOCKS_AGREE_S > sent["began"] or (is_over and not is_ousted):
            continue
        unheard = [versions[:-1]] * (len(versions) > 1 and job.was_carried_over(versions[-1]))
        entries = (in_force(known, sent["step"]) for known in (versions, *unheard))
        redone = _as_redone(job, sent, versions[0])
        found += [e for e in entries if _runs_under(sent, e) or _runs_under(redone, e)]
    return found


def _as_redone(job: JobRecord, sent: dict, first: Entry) -> dict:
    """X27: an aborted step is redone with the batch that it had."""
    bits, accumulation, landing = sent["setting"]
    tries = (job.attempts(sent["step"], sent["before"], pod) for pod in job.plan.pods)
    begun = {it["setting"][1] for sends in tries for it in sends if it["at"] < first.seen}
    keeps = sent["step"] == first.step and accumulation <= max(begun, default=0)
    return sent | {"setting": [bits, first.setting[1], landing]} if keeps else sent


def _runs_under(sent: dict, entry: Entry) -> bool:
    return sent["setting"] == entry.setting and sent["began"] > entry.absent - CLOCKS_AGREE_S


def no_version_skipped(job: JobRecord):
    """Before a version is replaced, a round has committed under it. Clients see no empty one."""
    done = [sent for life in job.lives for sent, _ in life.done]
    for old, new in pairwise(job.entries):
        ran_empty = old.is_empty and _has_failed_at(job, old.setting, new.seen)
        if old.version != new.version and not ran_empty:
            # Each generation that carries it names a step, and it may have run in any of them.
            named = (entry for versions in job.generations.values() for entry in versions)
            ran = any(
                _is_first_under(job, sent, entry) and sent["at"] < new.seen
                for entry in named
                if (entry.version, entry.setting) == (old.version, old.setting)
                for sent in done
            )
            in_order = new.version == old.version + 1
            in_order &= new.generation > old.generation or new.step > old.step
            yield unless(ran and in_order, f"{old} was replaced by {new} before it ran")


def _is_first_under(job: JobRecord, sent: dict, entry: Entry) -> bool:
    """Only a generation's first step can be one that is redone."""
    if sent["step"] != entry.step:
        return False
    redone = _as_redone(job, sent, entry) if entry.kind == "generation" else sent
    return _runs_under(sent, entry) or _runs_under(redone, entry)


def _has_failed_at(job: JobRecord, setting: list, by: float) -> bool:
    """All of a job's launches have the same options, so only this empties a round (P7)."""
    skipped = (got for got in job.of("got", outcome="skipped") if got["at"] < by)
    return any(got["setting"] == setting for got in skipped)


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
        for sent, got in life.done:
            if any(a < sent["began"] and got["at"] < b for a, b in gaps):
                yield unless(_versions_for(job, sent), f"step {sent['step']} guessed a setting")


def restarts_from_newest(job: JobRecord):
    exports = [(export["at"], export["step"]) for export in job.of("export")]
    for life in job.lives:
        if life.done:
            then = life.restore["at"] - CLOCKS_AGREE_S
            saved = job.acknowledged_by(then)
            saved = max([saved, *(step for at, step in exports if at < then)])
            text = f"{life.restore} is behind the acknowledged step {saved}"
            yield unless(life.restore["step"] >= saved, text)
    for old, new in pairwise(job.entries):
        if new.kind == "generation" or new.checkpoint < old.checkpoint:
            holds = new.resumes >= new.checkpoint >= old.checkpoint
            yield unless(holds, f"{new} goes back from {old}")


def _is_whole(job: JobRecord, event: dict) -> bool:
    """Its weights are those after its step: the workers' very own, or the streaming pods' mean."""
    state = event["step"], event["weights"], corner_in(event, "weights"), event["at"]
    if not any(each.streams for each in job.rounds_at[event["step"]]):
        return state[:2] in job.weights_after
    # A job ends on its last run of the step. An earlier one may have been saved.
    runs = job.rounds_at[event["step"]][-1 if event["kind"] == "finish" else 0 :]
    ways = (how for each, how in streams.origins_of(job, *state) if each in runs)
    return any(how.startswith(("summed", "settled")) for how in ways)


def checkpoints_can_be_read(job: JobRecord):
    """An export or a fork holds a whole model after that step. The agreed weights lag behind."""
    for export in job.of("export"):
        newest = export["step"] >= job.acknowledged_by(export["began"]) or not export["newest"]
        real = _is_whole(job, export)
        yield unless(real and newest, f"a wrong or old checkpoint: {export}")
    for command in job.record.of("command"):
        if command.get("must") and command["words"][1].startswith(job.name) and command["error"]:
            yield unless(command["answer"], f"{command['words']} failed: {command['error']}")


def within_grant(job: JobRecord):
    for began, ended, pod, sent, allowed in rate_windows(job):
        text = f"pod {pod} sent {sent} of {allowed:.0f} bytes from {began:.2f} to {ended:.2f}"
        yield unless(sent <= allowed, text)


def rate_windows(job: JobRecord):
    spans, roll_call = _grant_spans(job), ROLL_CALL_BYTES * len(job.plan.pods)
    for pod in set(job.plan.pods):
        counts = job.record.of("bytes", pod=pod)
        times = [count["at"] for count in counts]
        for seconds in RATE_WINDOWS_S:
            for first in counts:
                last = counts[min(bisect_left(times, first["at"] + seconds), len(counts) - 1)]
                a, b = first["began"], last["at"]
                if (sent := last["sent"].get(job.name, 0) - first["sent"].get(job.name, 0)) > 0:
                    held = (c for c, since, until in spans if since < b and a < until)
                    yield (
                        a,
                        b,
                        pod,
                        sent,
                        max(held, default=0) * (b - a + BURST_S) or roll_call * (1 + seconds / 10),
                    )


def _grant_spans(job: JobRecord) -> list[tuple[float, float, float]]:
    """A ceiling may be used from its saving until an interval after a later version has run."""
    # A job has one version pending at most, so the saving of one shows that the last has run.
    ran = {entry.version - 1: entry.seen for entry in reversed(job.entries)}
    for life in job.lives:
        for sent, got in life.done:
            version = min((entry.version for entry in _versions_for(job, sent)), default=0)
            ran[version] = min(got["at"], ran.get(version, math.inf))
    spans = []
    for entry in job.entries:
        replaced = min((at for v, at in ran.items() if v > entry.version), default=math.inf)
        spans.append((entry.ceiling, entry.absent, replaced + CONTROL_INTERVAL_S))
    return spans


def within_fleet_cap(record: Record):
    """In each read of the ledger, the ceilings of the jobs then training fit each link's cap."""
    entries, spans = {}, {job.name: _training_spans(JobRecord(record, job)) for job in JOBS}
    for read in record.of("read"):
        entries |= {(e["configuration"]["job"], e["number"]): e for e in read["new"]}
        granted = [0.0] * len(PODS)
        # A job that lies wholly in the store's pod uses no link.
        for job in filter(lambda job: any(job.pods), JOBS):
            entry = entries.get((job.name, read["heads"].get(job.name)))
            trains = any(a < read["began"] and read["at"] < b for a, b in spans[job.name])
            for pod in set(job.pods) if trains and entry and entry["kind"] != "finish" else ():
                granted[pod] += entry["configuration"]["grant"]["ceiling"]
        yield unless(max(granted) <= FLEET_CAP + 1, f"at {read['at']:.1f} links grant {granted}")


def _training_spans(job: JobRecord) -> list[tuple[float, float]]:
    """Up to each step, but for the wait for a new generation, in which the share may be free."""
    begun = [entry for entry in job.entries if entry.kind == "generation"]
    spans = []
    for life in job.lives:
        for last, at in pairwise(got["at"] for _, got in life.done):
            since = max([last, *(entry.seen for entry in begun if entry.absent < at)])
            if spans and spans[-1][1] == since:
                since, _ = spans.pop()
            spans.append((since, at))
    return spans


def bad_settings_stay_ruled_out(job: JobRecord):
    """No new version names a setting that has diverged."""
    failed = {}
    for life in job.lives:
        for (outcome, setting), run in groupby((got for _, got in life.done), _outcome_and_setting):
            if outcome == "skipped" and len(gots := list(run)) >= DIVERGED_AFTER_STEPS:
                failed.setdefault(setting, gots[DIVERGED_AFTER_STEPS - 1]["at"])
    for setting, since in failed.items():
        again = [
            new
            for old, new in pairwise(job.entries)
            if tuple(new.setting) == setting and new.version > old.version and new.absent > since
        ]
        yield unless(not again, f"{setting} diverged at {since:.1f}, and came back in {again[:1]}")


def _outcome_and_setting(got: dict) -> tuple:
    return got["outcome"], tuple(got["setting"])


def no_harm_by_default(job: JobRecord):
    """A setting that can hurt has the owner's word, the operator's, or a claim of evidence."""
    options = job.plan.options
    pins = [c for c in job.record.of("command") if c.get("sets") == job.name]
    for entry in job.entries:
        bits, accumulation, landing = entry.setting
        pods = len(set(job.plan.pods))
        harmless = LEAST_MILD_BITS if "target_loss" in options else LEAST_HARMLESS_BITS
        if streamed := landing in STREAMED_LANDINGS:
            may_stream = "target_loss" in options or options.get("tolerance")
            harmless = LEAST_HARMLESS_STREAMED[pods] if may_stream else math.inf
        # With no target the schedule is finite, and no evidence will do.
        is_tried = entry.warrant == "evidence" and "target_loss" in options
        least = options.get("min_bits", 0 if is_tried else harmless)
        allowed = bits >= least and accumulation <= options.get("max_accumulation", 1)
        allowed &= not (streamed and options.get("max_local_steps") == 1)
        # To mirror or rest needs the owner's word. To twin needs only that they said nothing.
        is_asked = "mirror" not in options if landing == "twin" else options.get(landing)
        allowed &= streamed or not landing or bool(is_asked)
        if pin := options.get("pin"):
            # A group that knows of no other pod does not stream.
            allowed = entry.setting in (list(pin), [32, pin[1], ""])
        elif entry.number == 1 and entry.warrant != "evidence":
            allowed &= accumulation == 1 and bits >= harmless
        allowed |= any(pin["to"] == entry.setting and pin["began"] < entry.seen for pin in pins)
        yield unless(allowed, f"nobody allowed {entry}")


def revoked_ticket_stops(job: JobRecord):
    """It starts nothing and saves nothing. A running job stops once it reaches a replica."""
    if job.name != REVOKED:
        return
    since = min((each["at"] for each in job.of("revoke") if each["done"]), default=None)
    yield unless(since, "the ticket could not be revoked")
    late = {
        process_of(e) for e in job.of("start") if since and e["at"] > since + REVOCATION_SPREADS_S
    }
    for got in job.of("got") if since else ():
        if got["outcome"] == "applied" and got["at"] > since:
            in_time = got["at"] < since + OUTAGE_S[1] + REVOCATION_SPREADS_S
            yield unless(in_time and process_of(got) not in late, f"it trained on: {got}")
    yield from (None for _ in late)
    for entry in job.entries if since else ():
        if entry.absent > since:
            yield unless(entry.kind == "finish", f"{entry} was saved after {since:.1f}")


def commands_hold(record: Record):
    """Status shows the last acknowledged order, or a later one whose answer was lost."""
    possible = {"frozen": [False]} | {job: [None] for job in PINS}
    for command in record.of("command"):
        # Other jobs' pins come from other threads, and so in no order with `status`.
        if (what := command.get("sets")) in possible:
            possible[what] = [command["to"], *([] if command["answer"] else possible[what])]
        elif command["words"] == ["status"] and (fleet := (command["answer"] or {}).get("fleet")):
            pins = {job["name"]: job["pinned"] for job in fleet["jobs"]}
            shown = {name: pin and setting_in(pin) for name, pin in pins.items()}
            shown["frozen"] = fleet["frozen"]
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
    """All end alike, with that step saved. The only errors are those that the docs name."""
    states = [each["state"] for each in job.of("state")]
    # A job that is revoked before the ledger has heard of it is never listed.
    is_unknown = job.name == REVOKED and not (states or job.entries or job.of("got"))
    yield unless(
        is_unknown or states == [job.plan.outcome], f"it reads {states}, not {job.plan.outcome}"
    )
    if job.name != REVOKED:
        ends = job.of("finish")
        last = {(end["weights"], end["outcome"]) for end in ends}
        saved = {(export["weights"], job.plan.outcome) for export in job.of("export")}
        # Faults go on past the end of a short job, which may then end with some ranks away.
        # W11: a quorum will do, and even rank 0 may be absent at the end.
        needed = len(job.plan.pods) / (1 if job.plan.ends == 1 else 2)
        enough = len({end["rank"] for end in ends}) >= needed and not _lingering_ranks(job, ends)
        alike = len({end["step"] for end in ends}) == len(last) == 1
        yield unless(enough and alike and last <= saved, f"it ended with {ends}")
        yield unless(not ends or _is_whole(job, ends[0]), f"its end lacks some work: {ends[:1]}")
    for error in job.of("error"):
        if not _is_fair(job, error):
            yield f"rank {error['rank']} failed at {error['at']:.1f}: {error['text']}"


def _lingering_ranks(job: JobRecord, ends: list[dict]) -> set[int]:
    """Faults go on past a short job's end, so a rank may have come too late, or been struck."""
    late = [error for error in job.of("error") if TOO_LATE in error["text"]]
    ranks = set(range(len(job.plan.pods))) - {each["rank"] for each in (*ends, *late)}
    newest = {each["rank"]: each for each in sorted(job.of("launch"), key=lambda it: it["at"])}
    killed = {process_of(each) for each in job.of("signal") if each["action"] in ("kill", "term")}
    return {rank for rank in ranks if rank in newest and process_of(newest[rank]) not in killed}


def _is_fair(job: JobRecord, error: dict) -> bool:
    text = error["text"]
    if "has taken over rank" in text:  # W13: a replacement takes the rank.
        return any(s["action"] == "replace" and s["at"] < error["at"] for s in job.of("signal"))
    if "another lead has begun" in text:  # W23: the earlier of two launches ends so.
        return process_of(error) in job.ousted
    if TOO_LATE in text:  # W22: a worker that was away cannot reopen the job.
        # Only the last checkpoint is then awaited, so nobody takes another step.
        return not any(got["at"] > error["at"] + CLOCKS_AGREE_S for got in job.of("got"))
    if "its loss was not finite" in text:  # P13: such a step is never saved.
        return bool(job.plan.needs_bits)
    # A7: a revoked ticket stops its job.
    return job.name == REVOKED and ("revoked" in text or "cancelled" in text)


def nodes_stay_up(record: Record):
    yield from (None for fault in record.of("fault") if not fault["worker"])
    yield from (f"at {crash['at']:.1f} {crash['text']}" for crash in record.of("crash"))


OF_EACH_JOB = (
    work.one_configuration_a_round,
    work.right_sum,
    work.left_out_values_arrive,
    work.each_sample_once,
    work.pods_repeat_the_batch,
    streams.one_model_between_steps,
    streams.averages_follow,
    streams.pods_count_each_sample_once,
    streams.pods_stay_close,
    streams.pods_keep_their_work,
    work.rank_state_is_exact,
    work.no_step_done_again,
    work.one_side_goes_on,
    saved_settings_only,
    no_version_skipped,
    trains_on_without_controller,
    restarts_from_newest,
    checkpoints_can_be_read,
    within_grant,
    traffic.no_gradient_crosses,
    bad_settings_stay_ruled_out,
    no_harm_by_default,
    pins_are_obeyed,
    revoked_ticket_stops,
    every_job_finishes,
)
OF_THE_CLUSTER = nothing_saved_is_lost, within_fleet_cap, commands_hold, nodes_stay_up

"""Workers run only saved configurations: every one, in order, from the step that each names."""

from itertools import pairwise
from math import inf

from msgspec.structs import replace

from cotune.core.configuration import Grant
from cotune.core.entries import Entry
from cotune.history.check.evidence import JobEvidence
from cotune.history.check.verdict import Promise, Verdict
from cotune.history.events import EntrySaved, RoundApplied


def check_log(job: JobEvidence, verdict: Verdict) -> None:
    """The ledger by itself: entries are never replaced or lost, and versions only count up."""
    verdict.evidence["saved-first"] += len(job.log)
    first_seen = {event.entry.number: event.entry for event in job.log}
    for event in job.saved:
        if event.entry != first_seen[event.entry.number]:
            text = f"entry {event.entry.number} was replaced by another"
            verdict.breach("saved-first", event.at, job.name, text)
    for earlier, later in pairwise(job.log):
        if fault := _log_fault(earlier.entry, later.entry):
            text = f"entry {later.entry.number} {fault}"
            verdict.breach("saved-first", later.at, job.name, text)


def _log_fault(earlier: Entry, later: Entry) -> str | None:
    old, new = earlier.configuration, later.configuration
    if later.number != earlier.number + 1:
        return f"follows entry {earlier.number}"
    if new.version - old.version not in (0, 1):
        return f"goes from version {old.version} to {new.version}"
    if new.generation != old.generation + (later.kind == "generation"):
        return f"({later.kind}) goes from generation {old.generation} to {new.generation}"
    if later.withdrawn:
        return f"withdraws version {later.withdrawn}, as release 0.4.0 could, and so skips it"
    grant = _carried(old.grant, new.grant) if later.kind == "generation" else old.grant
    if new.version == old.version and (new.setting, new.grant) != (old.setting, grant):
        return f"changes what version {old.version} means"
    return None


def _carried(old: Grant, new: Grant) -> Grant:
    """A generation may lower a version's ceiling, and add only what silent launches hold of it."""
    ceiling = old.ceiling + max(0.0, new.stranded - old.stranded)
    return replace(old, ceiling=ceiling, stranded=new.stranded).lowered(new.ceiling)


def check_switches(job: JobEvidence, verdict: Verdict) -> None:
    """What the workers ran, against the ledger. `check_rounds` shows that they all ran the same."""
    # A deferral replaces the step that its version named before.
    named: dict[tuple[int, int], EntrySaved] = {}
    for event in job.log:
        if event.entry.kind in ("generation", "change", "deferral"):
            configuration = event.entry.configuration
            named[configuration.generation, configuration.version] = event
    versions_run = {event.stamp.version for event in job.rounds.values()}
    withdrawn = {event.entry.withdrawn for event in job.log[1:]}  # `check_log` reports these.
    first_skipped = min(job.versions.keys() - versions_run - withdrawn, default=inf)

    previous: RoundApplied | None = None
    for (generation, step), applied in job.rounds.items():
        verdict.evidence["never-guessed"] += 1
        saved = named.get((generation, applied.stamp.version))
        if breach := _switch_fault(job, applied, previous, saved, first_skipped):
            promise, fault = breach
            text = f"step {step} of generation {generation} {fault}"
            verdict.breach(promise, applied.at, job.name, text)
            return
        previous = applied


def _switch_fault(
    job: JobEvidence,
    applied: RoundApplied,
    previous: RoundApplied | None,
    saved: EntrySaved | None,
    first_skipped: float,
) -> tuple[Promise, str] | None:
    stamp = applied.stamp
    ran = f"ran under version {stamp.version}"
    if saved is None:
        return "saved-first", f"{ran}, which was never saved for that generation"
    configuration = saved.entry.configuration
    if applied.setting != configuration.setting:
        return "never-guessed", f"{ran} at {applied.setting}, not {configuration.setting} as saved"
    if applied.empty != bool(configuration.why_empty):
        return "never-guessed", f"{ran}, which was {'not ' * applied.empty}saved to run empty"
    if previous is not None and previous.stamp.generation == stamp.generation:
        if stamp.version == previous.stamp.version:
            return None
        if stamp.version < previous.stamp.version:
            return "saved-first", f"{ran}, going back from version {previous.stamp.version}"
    if job.exact_times and applied.at < saved.at:
        return "saved-first", f"{ran} before it was saved"
    if first_skipped < stamp.version:
        return "saved-first", f"{ran}, skipping version {first_skipped}"
    if stamp.step != configuration.effective_step:
        return "never-guessed", f"first {ran}, which names step {configuration.effective_step}"
    return None

"""Chooses a job's next entry from all that is owed to the ledger."""

from collections.abc import Callable
from math import inf

from msgspec.structs import replace

from cotune.controller.core.job import Job
from cotune.controller.core.links import Links
from cotune.controller.core.origins import (
    awaited_by,
    carried_upload,
    given_up,
    has_missed_end,
    may_be_outdone,
    origin_of,
    saved_of,
)
from cotune.controller.core.records import KEPT_HANDOVERS, JobRecord
from cotune.controller.core.rules import why_empty, within_limits
from cotune.controller.core.thinning import thinned
from cotune.controller.core.turns import Turns
from cotune.core.configuration import Configuration, Grant, Position, Reason
from cotune.core.entries import Ending, Entry, EntryKind, GivenUp, Manifest
from cotune.core.jobs import JobSpec
from cotune.core.messages import MAX_HOLDERS, GenerationRequest
from cotune.tuning.policy import Decision


class Author:
    """`open_generation` gives the policy's choice for a job's next generation.

    With `has_store`, none begins from the ledger's checkpoint until the store has been surveyed.
    """

    def __init__(
        self,
        links: Links,
        open_generation: Callable[[float, Job, GenerationRequest], Decision],
        turns: Turns,
        has_store: bool,
    ) -> None:
        self._links, self._turns, self._has_store = links, turns, has_store
        self._open_generation = open_generation

    def next_record(self, now: float, job: Job, write_s: float, frozen: bool) -> JobRecord | None:
        """The job's record with one more entry, or None if none is due.

        A checkpoint goes first: once a generation or the job has ended, it could not be recorded.
        """
        if job.is_catching_up:
            return job.catch_up(now)
        if job.behind:
            return None
        newest = job.newest
        if newest and (manifest := job.take_manifest() or job.crossed):
            return _saving(job, newest, manifest)
        if newest and (job.live or job.may_state_its_end) and (ending := job.take_ending(now)):
            return _appended(job, "finish", newest, ending=ending)
        if job.request:
            return self._generation(now, job, job.request, frozen)
        missed, decision = job.take_change()
        if newest and missed and job.pending and job.running:
            job.progress.missed()
            step = max(job.progress.earliest_step(now, write_s), newest.effective_step + 1)
            return _appended(job, "deferral", replace(newest, effective_step=step))
        if decision and job.changeable:
            return self._change(now, job, decision, write_s, frozen)
        return None

    def _change(
        self, now: float, job: Job, decision: Decision, write_s: float, frozen: bool
    ) -> JobRecord | None:
        spec, newest = job.latest.spec, job.newest
        assert spec and newest
        decision = within_limits(now, decision, job, spec, frozen)
        grant = self._links.bounded(now, decision.grant, job, spec)
        undoes = newest.generation if decision.undo and newest.risky else 0
        if _is_same(newest, decision, grant) and not undoes:
            return None
        # A pending version outlives its generation, and would lead the next into this setting.
        if job.unhealthy and decision.setting == newest.setting:
            return None
        step = job.progress.earliest_step(now, write_s)
        version = _version(job, newest.generation, step, decision, grant)
        if _moves(newest, version) or grant.ceiling != newest.grant.ceiling:
            self._turns.moved(spec)
        return _appended(job, "change", replace(version, undoes=undoes))

    def _generation(
        self, now: float, job: Job, request: GenerationRequest, frozen: bool
    ) -> JobRecord | None:
        if has_missed_end(job, request):  # Its lead stops once it has heard the last entry.
            return None
        spec, newest = request.spec, job.newest
        origin = origin_of(job, request)
        goes_on = origin.carried and origin.carried == request.live
        is_unsure = self._has_store and (not job.surveyed or job.findings.lost(job.latest))
        if (is_unsure and not goes_on) or awaited_by(now, job, request):
            return None
        if may_be_outdone(now, job, request):
            return None
        is_unseen = job.findings.crossing(job.latest) in ("unknown", "missing")
        if is_unseen and not (origin.carried or job.store_search.has_failed):
            return None
        if self._links.may_be_using_grant(job):
            if not job.has_halved(now):
                return None
            job.fell_silent()
        if self._links.may_have_strays(now, job, request):
            return None
        opening = job.opening or job.propose_opening(self._open_generation(now, job, request))
        generation = job.generation + 1
        step = origin.step + 1
        decision = within_limits(now, opening, job, spec, frozen)
        if spec.mode == "observe":
            # Under a cap, it must not take the room that was made for other jobs too.
            unlimited = self._links.unlimited(spec)
            ceiling = unlimited if unlimited < inf else decision.grant.ceiling
            decision = replace(decision, grant=Grant(ceiling, decision.grant.floor))
        grant = self._links.bounded(now, decision.grant, job, spec)
        # No round would run a version that a saving generation was given.
        if kept := newest if request.only_saves else job.pending:
            grant = self._links.carried(now, kept.grant, job, spec)
            configuration = replace(kept, generation=generation, effective_step=step, grant=grant)
        elif newest and _is_same(newest, decision, grant) and _may_stay(newest, spec):
            configuration = replace(newest, generation=generation, effective_step=step)
        else:
            configuration = _version(job, generation, step, decision, grant)
        has_diverged = origin.cause == "diverged"
        why = "" if request.only_saves else why_empty(job, decision, spec, has_diverged)
        configuration = replace(configuration, why_empty=why)
        if not self._links.lets_start(configuration.grant, job, spec):
            return None
        if newest and _moves(newest, configuration) and not self._turns.take(now, spec):
            return None
        lost, saved = given_up(job, request, origin), saved_of(job)
        job.generation_opened(now, configuration)
        record = _appended(job, "generation", configuration, carried=origin.carried, lost=lost)
        assert record.entry
        entry = replace(record.entry, upload=carried_upload(job, request, origin))
        if request.only_saves:
            entry, record = replace(entry, only_saves=True), replace(record, saves=record.saves + 1)
        if saved is not entry.unacknowledged:
            entry = replace(entry, unacknowledged=None)
        record = replace(record, entry=entry, first_version=configuration.version)
        if origin.goes_back:
            record = replace(record, went_back=generation)
        elif lost and not origin.carried:
            record = replace(record, restores=record.restores + 1)
        if origin.carried:
            carried = (*record.carried, (generation, origin.carried))[-KEPT_HANDOVERS:]
            record = replace(record, carried=carried)
        group, before = {*request.doors, *request.holders}, job.latest.doors + job.other_holders
        left = tuple(it for it in before if it not in group and origin.carried)[:MAX_HOLDERS]
        record = replace(record, holders=request.holders, earlier_holders=left)
        return replace(record, spec=spec, token=request.token, doors=request.doors)


def keeping(configuration: Configuration, reason: Reason) -> Decision:
    """The decision that changes nothing."""
    c = configuration
    return Decision(c.job, c.setting, c.grant, reason, c.risky, c.warrant)


def switches(old: Configuration, new: Configuration | Decision) -> bool:
    """Whether more changes than the grant."""
    rewarranted = new.warrant is not None and new.warrant != old.warrant
    return old.setting != new.setting or old.risky != new.risky or rewarranted


def _moves(old: Configuration, new: Configuration) -> bool:
    return old.setting != new.setting or old.grant.priority != new.grant.priority


def _may_stay(configuration: Configuration, spec: JobSpec) -> bool:
    return spec.permits(configuration.setting, configuration.warrant)


def _is_same(configuration: Configuration, decision: Decision, grant: Grant) -> bool:
    return configuration.grant == grant and not switches(configuration, decision)


def _version(
    job: Job, generation: int, step: int, decision: Decision, grant: Grant
) -> Configuration:
    version = job.newest.version + 1 if job.newest else 1
    setting, reason = decision.setting, decision.reason
    return Configuration(
        job.name,
        generation,
        version,
        step,
        setting,
        grant,
        reason,
        decision.risky,
        decision.warrant,
    )


def _saving(job: Job, newest: Configuration, manifest: Manifest) -> JobRecord:
    if manifest.is_crossing:
        record = _appended(job, "unacknowledged", newest)
        assert record.entry
        return replace(record, entry=replace(record.entry, unacknowledged=manifest, upload=None))
    # Or the empty rounds of a finished job's launches would push out all of its other checkpoints.
    others, record = job.latest.checkpoints, job.with_account(job.latest)
    is_same_step = others and record.own_step(others[-1]) == manifest.own_step
    if is_same_step and record.is_unchanged(others[-1], manifest.step):
        others = others[:-1]
    kind: EntryKind = "checkpoint" if job.live else "finish"
    ending = None if job.live else job.ending
    return _appended(job, kind, newest, thinned((*others, manifest)), ending)


def _appended(
    job: Job,
    kind: EntryKind,
    configuration: Configuration,
    checkpoints: tuple[Manifest, ...] | None = None,
    ending: Ending | None = None,
    carried: Position | None = None,
    lost: GivenUp | None = None,
) -> JobRecord:
    kept = checkpoints or job.latest.checkpoints
    checkpoint = kept[-1] if kept else None
    entry = Entry(job.number + 1, kind, configuration, checkpoint, ending, carried, lost)
    upload, listed = job.latest.upload, job.latest.unacknowledged
    if checkpoints:
        upload = upload if upload and upload > kept[-1].position else None
        listed = listed if listed and listed.step > kept[-1].step else None
    entry = replace(entry, upload=upload, unacknowledged=listed)
    return replace(job.latest, entry=entry, checkpoints=kept)

"""An operator's commands about one job."""

from collections.abc import Iterable
from difflib import get_close_matches

from msgspec import convert
from msgspec.structs import replace

from cotune.controller.core.admission import weight_fault
from cotune.controller.core.advice import terms_of
from cotune.controller.core.job import Job
from cotune.controller.core.records import JobRecord
from cotune.controller.core.work import (
    Adopt,
    Cancel,
    JobCommand,
    Override,
    Pin,
    Release,
    Reserve,
    Seed,
    Weigh,
)
from cotune.core.configuration import Setting
from cotune.core.errors import InputError
from cotune.core.jobs import as_typed
from cotune.core.overrides import NO_OVERRIDES, Overrides
from cotune.core.terms import Limits


def apply_command(now: float, job: Job, command: JobCommand, last_life: int, era: str) -> None:
    """Raises `InputError`, having changed nothing, if the command cannot be obeyed.

    No earlier job of the name had a life above `last_life`. `era` is the ledger's.
    """
    match command:
        case Reserve():
            _require_unused(job)
            if not job.latest.life:
                # Clocks may disagree, but only they tell of the lives that a restore has lost.
                life = max(last_life + 1, int(now * 1e6))
                job.adopt(JobRecord(life=life, era=job.findings.era))
        case Seed(checkpoint=checkpoint, own_step=own_step):
            checkpoint = replace(checkpoint, own_step=own_step)
            # A repeat is harmless, and follows a failover that hid the first one's success.
            if job.latest.checkpoints == (checkpoint,):
                return
            _require_unused(job)
            is_whole = job.findings.holds(JobRecord(checkpoints=(checkpoint,)))
            if job.surveyed and not (job.latest.is_forking and is_whole):
                raise InputError(f"the copy for job {job.name!r} was deleted; repeat the fork")
            job.seeded(checkpoint, own_step)
        case Adopt(step=step):
            record = job.findings.merged(job.with_account(job.latest))
            if job.testimony.number <= record.number:
                # Strays of a job that runs are uploads under way.
                job.adopt(None if job.running else job.findings.adopting(job.name, record, step))
                return
            if job.testimony.evidence is None:
                number = job.testimony.number
                raise InputError(f"no lead of job {job.name!r} has sent entry {number} yet")
            job.testimony.accept()
        case Cancel():
            about_to_start = job.request or (job.latest.has_begun and not job.latest.entry)
            if not (about_to_start or job.cancelled or job.behind):
                _require_live(job)
            job.cancel()
            if job.behind and job.testimony.evidence:  # Its end must follow its lead's entry.
                job.testimony.accept()
        case Release():
            if job.behind:
                raise _lost_entries(job)
            job.write_off(now)
        case Pin(setting=setting):
            _require_live(job)
            if setting:
                _require_offered(job, setting)
            job.pin(setting)
        case Weigh(weight=weight):
            _require_live(job)
            if weight is not None and (fault := weight_fault(weight)):
                raise InputError(fault)
            job.weigh(weight)
            job.note_terms(now, era)
        case Override(terms=terms, resets=resets):
            _require_live(job)
            _require_room(job, terms)
            job.override(replace(NO_OVERRIDES if resets else job.overrides, **terms.given))
            job.note_terms(now, era)


def require_at_rest(job: Job, is_owing: bool) -> None:
    """Nothing may use the job's checkpoints, or be about to write its record."""
    if job.behind:
        raise _lost_entries(job)
    if job.live or job.request:
        advice = "it has yet to stop" if job.cancelled else "cancel it first"
        raise InputError(f"job {job.name!r} has not ended: {advice}")
    if is_owing or job.saved is not job.latest:
        raise InputError(f"job {job.name!r} is being saved; try again")


def unknown_job(name: str, known: Iterable[str]) -> InputError:
    hint = "".join(f"; did you mean {near!r}?" for near in get_close_matches(name, known, n=1))
    return InputError(f"there is no job named {name!r}{hint}")


def _require_unused(job: Job) -> None:
    # The seed itself is in the store by now, in generation 0.
    is_stored = any(each.generation for each in job.findings.strays)
    record = job.findings.merged(job.latest)
    if any(record.edition) or job.seed or job.request or job.behind:
        raise InputError(f"there is already a job named {job.name!r}")
    if is_stored:
        raise InputError(
            f"there is already a job named {job.name!r} in the store; if that job was deleted, and"
            " has uploaded since, repeat `cotune delete`"
        )
    if job.cancelled or record.cancelled:
        raise InputError(f"the name {job.name!r} belongs to a cancelled job")


def _lost_entries(job: Job) -> InputError:
    return InputError(f"the ledger has lost entries of job {job.name!r}; see `cotune adopt`")


def _require_live(job: Job) -> None:
    if job.behind:
        raise _lost_entries(job)
    if job.latest.entry is None:
        raise InputError(f"no job named {job.name!r} has started")
    # A launcher may be about to start a failed job again.
    if not job.live and job.outcome != "failed":
        raise InputError(f"job {job.name!r} has ended")


def _require_room(job: Job, terms: Overrides) -> None:
    spec = job.latest.spec
    assert spec
    for name, value in terms.given.items():
        why = "its workers run cotune 0.5.1, or a replay, and cannot change their terms"
        if spec.limits is not None:
            why = convert(spec.limits, Limits).objection(name, value, spec.default)
        if why:
            raise InputError(f"job {job.name!r} cannot have {as_typed({name: value})}, as {why}")


def _require_offered(job: Job, setting: Setting) -> None:
    assert job.latest.spec
    if not job.latest.spec.allows(setting):
        offered = job.latest.spec.offered
        if setting.kind.keeps_off_spine and all(each.kind != setting.kind for each in offered):
            raise InputError(
                f"job {job.name!r} takes no {setting.kind.name} steps; "
                f"its terms are {terms_of(job.latest.spec)}"
            )
        summed = sorted({each.bits for each in offered if not each.kind.sends_weights})
        streamed = min((each.bits for each in offered if each.kind.sends_weights), default=None)
        bits = ", ".join(f"{bits:g}" for bits in summed)
        counts = ", ".join(map(str, sorted({each.accumulation for each in offered})))
        if setting.kind.sends_weights:
            counts += (
                f", and streams at {streamed:g} bits or more" if streamed else ", and no streaming"
            )
        raise InputError(
            f"job {job.name!r} does not offer {setting}; "
            f"it offers bits {bits} and accumulation {counts}"
        )

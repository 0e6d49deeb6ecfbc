"""What no policy may overrule: no harm, owners' limits and modes, pins, freezes and links' caps."""

from collections.abc import Collection

from msgspec.structs import replace

from cotune.controller.core.job import Job
from cotune.core.configuration import Reason, Setting
from cotune.core.jobs import JobSpec
from cotune.tuning.policy import LONGEST_TRIAL_S, Decision

FROZEN = Reason("frozen", "tuning is frozen")


def within_limits(
    now: float, decision: Decision, job: Job, spec: JobSpec, frozen: bool
) -> Decision:
    """The decision, with a setting that the owner and the operator allow, and that does no harm."""
    newest = job.newest
    forced = _forced(now, job, spec, frozen, decision.failed)
    if forced := forced or _objection(decision, job, spec, frozen):
        setting, reason = forced
        if not (newest and newest.setting == decision.setting == setting) or decision.risky:
            decision = replace(decision, setting=setting, reason=reason, risky=False, warrant=None)
    warrant = "pin" if decision.setting == job.pinned else decision.warrant
    setting = decision.setting
    strays = not spec.permits(setting, None) if newest else setting != spec.default
    return replace(decision, warrant=warrant if strays else None)


def why_empty(job: Job, opening: Decision, spec: JobSpec, has_diverged: bool) -> str:
    """Why a new generation must not train under the version that is pending, if it must not."""
    if not (pending := job.pending):
        return ""
    if not spec.permits(pending.setting, pending.warrant):
        return f"the job's options forbid {pending.setting}"
    streams_unpinned = pending.setting.kind.pods_differ and pending.warrant != "pin"
    if spec.minds_drift and streams_unpinned and not opening.setting.kind.pods_differ:
        return f"the job may have yet to take its exact steps before {pending.setting}"
    last = job.confirmed.setting if has_diverged and job.confirmed else None
    if pending.setting in (last, *opening.diverged) and pending.setting != opening.setting:
        return f"the job has diverged at {pending.setting}"
    return ""


def _forced(
    now: float, job: Job, spec: JobSpec, frozen: bool, failed: Collection[Setting]
) -> tuple[Setting, Reason] | None:
    """The setting that a job must have, whatever the policy wants."""
    if pinned := job.pin_for(spec):
        return pinned, Reason("pinned", f"an operator pinned the job at {pinned}")
    if spec.mode != "full":
        return spec.default, Reason("mode", f"in mode {spec.mode} the job keeps its own setting")
    # A trial publishes no checkpoint, so it must not stay in place.
    if job.newest and job.newest.risky:
        if frozen:
            return _safe(job.proven, spec, failed), Reason(
                "frozen", "tuning is frozen, which ends the trial"
            )
        if job.has_been_on_trial(now, LONGEST_TRIAL_S):
            return _safe(job.proven, spec, failed), Reason(
                "overdue", "the trial held checkpoints back"
            )
    return None


def _objection(
    decision: Decision, job: Job, spec: JobSpec, frozen: bool
) -> tuple[Setting, Reason] | None:
    """What a job runs instead, if a policy may not give it this setting."""
    wanted, held = decision.setting, job.newest.setting if job.newest else None
    failed = decision.failed
    if frozen and wanted not in (held, spec.default):
        return _safe(held, spec, failed), FROZEN
    if wanted not in spec.offered:
        return _safe(held, spec, failed), Reason(
            "limits", f"{wanted} is outside the owner's limits"
        )
    if decision.warrant == "rival":
        return None
    is_as_written = wanted.kind.keeps_off_spine and wanted.accumulation == spec.default.accumulation
    is_untried = (spec.opens_as_written and not is_as_written) or decision.warrant != "evidence"
    if is_untried and held is None and wanted != spec.default:
        return spec.default, Reason("opening", "a job starts from its owner's recipe")
    if decision.warrant != "evidence":
        if spec.needs_evidence(wanted):
            return _safe(held, spec, failed), Reason(
                "harm", f"nothing shows that {wanted} does no harm"
            )
    elif spec.needs_word(wanted):
        return _safe(held, spec, failed), Reason(
            "harm", f"only the owner's word can allow {wanted}"
        )
    # The policy did not choose what follows, and may have seen a coarser setting fail.
    finer = max(wanted, held or wanted, key=lambda it: (it.kind.pods_differ, it.bits))
    if wanted.accumulation != spec.default.accumulation and (spec.fixed_batch or job.counts_steps):
        own = replace(finer, accumulation=spec.default.accumulation)
        may_count = "its script may count steps: give the job its scheduler"
        cause = may_count if job.counts_steps else "no max_accumulation was given"
        return _safe(own, spec, failed), Reason(
            "batch", f"the job keeps its owner's batch, as {cause}"
        )
    largest = job.spoilage.largest_accumulation(spec.default.accumulation)
    if wanted.accumulation > largest:
        alike = (s for s in spec.harmless if (s.bits, s.landing) == (finer.bits, finer.landing))
        fitting = (each for each in alike if each.accumulation <= largest and each not in failed)
        why = Reason("spoilage", f"bad micro-batches would spoil too many steps at {wanted}")
        return _safe(max(fitting, default=None), spec, failed), why
    return None


def _safe(setting: Setting | None, spec: JobSpec, failed: Collection[Setting]) -> Setting:
    is_safe = setting and setting not in failed and spec.permits(setting, None)
    return setting if setting and is_safe else spec.default

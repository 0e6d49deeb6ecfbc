"""What keeps a job from a faster setting, and what its owner would gain by allowing one."""

from collections.abc import Sequence
from math import isfinite

from cotune.core.accounts import Advice, Price
from cotune.core.configuration import Setting
from cotune.core.jobs import JobSpec
from cotune.tuning.policy import Assessment

# A smaller forecast gain is lost in the forecast's error.
_WORTH_SAYING = 0.1


def price_of(spec: JobSpec, each: Assessment) -> Price | None:
    if not (each.round_s and each.alone_s and each.batches) or each.sent_bytes is None:
        return None
    if not (isfinite(each.round_s + each.sent_bytes + sum(each.batches)) and min(each.batches)):
        return None
    # A job with no target runs its budget whatever the harm, which shows in its loss instead.
    batches, worst = (1.0, 1.0) if spec.target_loss is None else each.batches
    fewest = min(batches**2 / worst, 1.0 if spec.finite else batches)
    return Price(each.setting, each.round_s, each.alone_s, each.sent_bytes, batches, worst, fewest)


def options_for(spec: JobSpec, setting: Setting) -> dict[str, float]:
    """The options by which an owner vouches for a setting that could do harm."""
    safe = (spec.default, *spec.harmless)
    options: dict[str, float] = {}
    if setting.bits < min(each.bits for each in safe):
        options["min_bits"] = setting.bits
    if all(setting.accumulation != each.accumulation for each in safe):
        options["max_accumulation"] = max(setting.accumulation, spec.default.accumulation)
    if setting.local_steps > max(each.local_steps for each in safe):
        options["max_local_steps"] = setting.local_steps
    return options


def why_not(spec: JobSpec, setting: Setting) -> str:
    """Of a setting that looks faster than the policy's choice."""
    if not spec.needs_evidence(setting):
        return "its gain is too small, too unsure or too costly to other jobs"
    options = _written(options_for(spec, setting))
    return "it is not shown to be harmless" + f"; allow it with {options}" * bool(options)


def advise(spec: JobSpec, assessments: Sequence[Assessment], held: Setting) -> tuple[Advice, ...]:
    """The best setting that each option opens, and that several do if that is better still."""
    usable = [each for each in assessments if not each.ruled_out and each.left_s is not None]
    prices = {each.setting: price for each in usable if (price := price_of(spec, each))}
    if not (assessments and (preferred := prices.get(assessments[0].setting))):
        return ()
    if spec.mode != "full":
        found = held in prices and _advice('mode="full"', prices[held], preferred, False)
        return (found,) if found else ()
    best: dict[str, Advice | None] = {}
    for each in sorted(usable, key=lambda each: each.left_s or 0.0):
        if each.setting in prices and (options := options_for(spec, each.setting)):
            key = next(iter(options)) if len(options) == 1 else ""
            if key not in best:
                best[key] = _advice(_written(options), preferred, prices[each.setting], True)
    several = best.pop("", None)
    single = sorted(filter(None, best.values()), key=lambda each: -each.least_gain)
    if several and all(several.least_gain > each.least_gain + _WORTH_SAYING for each in single):
        single.append(several)
    return tuple(single)


def _advice(option: str, now: Price, then: Price, can_hurt: bool) -> Advice | None:
    share = then.batch_s * then.batches / (now.batch_s * now.batches)
    if share > 1 - _WORTH_SAYING:
        return None
    error = then.error_against(now)
    most, least = (
        share * batches / then.batches for batches in (then.worst_batches, then.fewest_batches)
    )
    return Advice(option, then.setting, 1 - most * error, 1 - least / error, can_hurt)


def _written(options: dict[str, float]) -> str:
    return ", ".join(f"{name}={value:g}" for name, value in options.items())

"""What keeps a job from a faster setting, and what its owner would gain by allowing one."""

from collections.abc import Sequence
from math import ceil, isfinite
from statistics import median

from msgspec.structs import replace

from cotune.core.accounts import Price, Suggestion
from cotune.core.configuration import FULL_BITS, MIRROR, Setting
from cotune.core.harm import Doubt
from cotune.core.jobs import JobSpec, Options, as_typed
from cotune.core.measurements import Measurement
from cotune.core.terms import Limits
from cotune.tuning.policy import Assessment

# A smaller forecast gain is lost in the forecast's error.
_WORTH_SAYING = 0.25
# The narrowest use of an option is named by itself, though a wider one may gain more.
_LEAST = {"tolerance": "streaming", "min_bits": "cautious"}


def price_of(spec: JobSpec, each: Assessment) -> Price | None:
    if not (each.round_s and each.alone_s and each.batches) or each.sent_bytes is None:
        return None
    if not (isfinite(each.round_s + each.sent_bytes + sum(each.batches)) and min(each.batches)):
        return None
    # A job with no target runs its budget whatever the harm, which shows in its loss instead.
    batches, worst = (1.0, 1.0) if spec.target_loss is None else each.batches
    fewest = min(batches**2 / worst, 1.0 if spec.finite else batches)
    price = Price(each.setting, each.round_s, each.alone_s, each.sent_bytes, batches, worst, fewest)
    return price._replace(is_extrapolated=each.is_extrapolated)


def options_for(spec: JobSpec, setting: Setting) -> Options:
    """The options by which an owner vouches for a setting that could do harm."""
    safe = (spec.default, *spec.harmless)
    options: Options = {}
    is_coarser = all(setting.bits < each.bits for each in safe if each.kind == setting.kind)
    if is_coarser and (spec.iid_data or not spec.terms.allow(setting)):
        # A tolerance would allow far more harm than the cautious form does.
        is_safe = setting.is_cautious_within(spec.safe_bound)
        tolerance = None if is_safe else spec.terms.tolerance_for(setting)
        options |= {"tolerance": tolerance} if tolerance else {"min_bits": setting.bits}
    if all(setting.accumulation != each.accumulation for each in safe):
        options["max_accumulation"] = max(setting.accumulation, spec.default.accumulation)
    if setting.kind.pods_differ and not (spec.iid_data or "min_bits" in options):
        options["iid_data"] = True
    return options


def why_not(spec: JobSpec, setting: Setting, recent: Sequence[Measurement]) -> str:
    """Of a setting that looks faster than the policy's choice."""
    if _upsets_count(spec, setting, recent):
        return "its script sets the rate by a count of steps, so the batch must stay"
    if not spec.needs_evidence(setting):
        if spec.minds_drift and setting.kind.pods_differ and not _is_cleared(recent[-1]):
            return "its weights may still be changing too fast to stream within its tolerance"
        return "its gain is too small, too unsure or too costly to other jobs"
    if cause := _bar(spec, setting):
        return f"only a pin allows it, as {cause}"
    options = as_typed(options_for(spec, setting))
    return "it is not shown to be harmless" + f"; allow it with {options}" * bool(options)


def advise(
    spec: JobSpec, assessments: Sequence[Assessment], recent: Sequence[Measurement]
) -> tuple[Suggestion, ...]:
    """The best setting that each option opens. A wider word must clearly beat the narrower ones."""
    usable = [each for each in assessments if not each.ruled_out and each.left_s is not None]
    prices = {each.setting: price for each in usable if (price := price_of(spec, each))}
    if not (recent and assessments and (preferred := prices.get(assessments[0].setting))):
        return ()
    compute_s = median(step.compute_s / step.setting.batches for step in recent)

    def beats(then: Price, now: Price) -> bool:
        """No setting makes a batch quicker than its computing."""
        then_s = max(then.batch_s, compute_s) * then.batches
        return then_s < (1 - _WORTH_SAYING) * now.batch_s * now.batches

    if spec.mode != "full":
        is_worth = spec.default in prices and beats(preferred, prices[spec.default])
        return (Suggestion('mode="full"', preferred.setting, can_hurt=False),) * is_worth
    best: dict[str, tuple[Options, Price]] = {}
    for each in sorted(usable, key=lambda each: each.left_s or 0.0):
        price = prices.get(each.setting)
        is_quicker = (each.left_s or 0.0) < (assessments[0].left_s or 0.0)
        if not (price and is_quicker and beats(price, preferred)):
            continue
        is_open = not (_bar(spec, each.setting) or _upsets_count(spec, each.setting, recent))
        if is_open and (options := options_for(spec, each.setting)):
            best.setdefault(_word(spec, each.setting, options), (options, price))
    spine_s = median(step.parts.spine_s if step.parts else 0.0 for step in recent)
    mirrored = Setting(FULL_BITS, recent[-1].setting.accumulation, landing=MIRROR)
    would_pay = bool(spec.hint_to_mirror(compute_s * mirrored.batches, spine_s))
    found = [Suggestion("mirror=True", mirrored, can_hurt=False)] * would_pay
    for word, (options, price) in best.items():
        narrower = best.keys() - {word} if word == "several" else best.keys() & {_LEAST.get(word)}
        if all(beats(price, best[each][1]) for each in narrower):
            found.append(Suggestion(as_typed(options), price.setting, can_hurt=True))
        if word == "tolerance" and spec.length:
            share = ceil(100 * spec.terms._replace(tolerance=0.0).shortfall(price.setting)) / 100
            if share <= 1 and beats(price._replace(batches=1 + share), preferred):
                more = {"extra_training": share} | ({} if spec.iid_data else {"iid_data": True})
                found.append(Suggestion(as_typed(more), price.setting, can_hurt=False))
    return tuple(found)


def _word(spec: JobSpec, setting: Setting, options: Options) -> str:
    name, *others = options.keys() - {"iid_data"} or {"streaming"}
    if name == "tolerance":
        is_least = options[name] == spec.options_to_stream.get(name)
    else:
        is_least = name == "min_bits" and setting.is_cautious_within(spec.safe_bound)
    return "several" if others else _LEAST[name] if is_least else name


def terms_of(spec: JobSpec, pin: Setting | None = None) -> str:
    """What its owner has asked of its loss."""
    terms = ["not told by its release" if spec.given is None else spec.given or "the defaults"]
    if to_stream := spec.options_to_stream:
        terms[0] += f" ({as_typed(to_stream)} would let it stream)"
    if pin and pin.kind.pods_differ:
        terms.append("but nothing guards its loss while it is pinned to stream")
    elif spec.streams_unguarded and spec.may_stream:
        terms.append("no streaming, as its pods cannot keep its optimizer's moments alike")
    elif spec.minds_drift and spec.may_stream and not spec.doubts:
        terms.append("streaming only while its drift keeps to its budget")
    if spec.target_is_held_out:
        terms.append(f"held_out_target={spec.target_loss:g}")
    if spec.why_untwinned and spec.why_untwinned != spec.why_unmirrored and len(spec.pod_sizes) > 1:
        terms.append(f"no twins, as {spec.why_untwinned}")
    if spec.why_unmirrored:
        terms.append(f"no mirroring, as {spec.why_unmirrored}")
    elif spec.limits and (limits := Limits.of(spec)).can_twin and limits.mirror is False:
        terms.append("so it forgoes twins, which are exact and send no gradient")
    for doubt in spec.doubts:
        kept_to = "its owner's setting" if doubt == Doubt.STALLED else "sums of floats"
        terms.append(f"{kept_to} only, as {doubt}")
    return ", ".join(terms)


def _bar(spec: JobSpec, setting: Setting) -> str:
    """What would keep the job from it under wider limits too, as a relaunch keeps its doubts."""
    if setting.kind.pods_differ and spec.streams_unguarded:
        return "its pods cannot keep its optimizer's moments alike"
    allowed = replace(spec, harmless=(setting,))
    heeded = (it for it in Doubt if it in spec.doubts)
    return next((it.value for it in heeded if not allowed.doubted(it).harmless), "")


def _is_cleared(step: Measurement) -> bool:
    return step.setting.kind.pods_differ or bool(step.signals.cleared_pods)


def _upsets_count(spec: JobSpec, setting: Setting, recent: Sequence[Measurement]) -> bool:
    is_other = setting.accumulation != spec.default.accumulation
    return is_other and any(step.signals.counts_steps for step in recent)

"""What an owner says of a job, and what the tuner may therefore do with it.

The training library and the simulator both call `decide_terms`, so they cannot disagree.
"""

import json
from dataclasses import asdict, dataclass
from typing import Any, Literal

from msgspec import convert
from msgspec.structs import replace

from cotune.core.configuration import FULL_BITS, HALF_BITS, MIRROR, REST, SAFE_BITS, TWIN, Setting
from cotune.core.harm import CAUTIOUS_BY_DEFAULT, MILD_BITS, USUAL_TOLERANCE, Doubt
from cotune.core.jobs import DEFAULT_MAX_ACCUMULATION, JobSpec, as_typed
from cotune.core.overrides import Overrides

# The loss that a target is of. The script judges a held-out one.
Target = Literal["none", "training", "held-out"]
# What the kind of a schedule tells of its rate. Of a `LambdaLR`, that is nothing.
Trend = Literal["holds", "unknown", "falls"]

# The harm of fewer streamed bits to a final loss is unmeasured, and a higher floor bars streaming.
LEAST_MEASURED_BITS, MOST_STREAMED_BITS = 0.0625, 2.0


@dataclass(frozen=True, kw_only=True)
class Limits:
    """What the owner has said. docs/options.md describes the options of these names."""

    target: Target = "none"
    has_budget: bool = False
    rate: Trend = "holds"
    is_pinned: bool = False
    min_bits: float | None = None
    max_accumulation: int | None = None
    max_local_steps: int | None = None
    tolerance: float | None = None
    extra_training: float | None = None
    average_weights: bool = True
    # Its `lr`, or the end of its loop, may follow a count that would lag at a larger batch.
    may_count_steps: bool = False
    mirror: bool | None = None
    rest: bool = False
    # Its data and its trainer let a rank make another's passes.
    can_mirror: bool = False
    # A twin process could make them, out of the script's sight.
    can_twin: bool = False
    # Its passes may meet in collectives, so if it mirrors all ranks must make as many.
    has_group: bool = False

    @classmethod
    def of(cls, spec: JobSpec) -> "Limits":
        """The script's; else the operator's or the ticket's, as far as the script leaves room."""
        said = asdict(own := convert(spec.limits, cls))
        given = {name: it for name, it in spec.defaults.given.items() if said[name] is None}
        for name, value in (*given.items(), *spec.overrides.given.items()):
            said |= {} if own.objection(name, value, spec.default) else {name: value}
        if own.tolerance != 0 == said["tolerance"] and said["min_bits"] is not None:
            # Beside no tolerance, a floor would open the coarse sums that any tolerance bars.
            said["min_bits"] = max(said["min_bits"], SAFE_BITS)
        return cls(**said)

    @property
    def plain(self) -> dict[str, Any]:
        """For `JobSpec.limits`. numpy's float is no type that a controller reads."""
        return dict(json.loads(json.dumps(asdict(self))))

    def objection(self, name: str, value: float, own: Setting) -> str:
        """Why nobody but the script may give this term."""
        said = getattr(self, name)
        if self.is_pinned:
            return "its script has a pin"
        if said is not None and (value < said if name.startswith("min_") else value > said):
            return f"its script says {as_typed({name: said})}, which is a limit"
        if name == "min_bits" and said is None and value < HALF_BITS and self.tolerance == 0:
            return "its script says tolerance=0, which is a limit"
        if name == "mirror" and value and not self.can_mirror:
            return "its data or its trainer does not let it mirror"
        if name == "max_accumulation":
            largest = said or max(DEFAULT_MAX_ACCUMULATION, own.accumulation)
            if not own.accumulation <= value <= largest:
                return f"its script runs at accumulations from {own.accumulation} to {largest}"
            if self.may_count_steps and value > own.accumulation:
                return "its script may count steps, and passes no budget or no stateful_schedule"
        return ""

    @property
    def typed(self) -> str:
        names = "tolerance", "extra_training", "min_bits", "max_accumulation", "max_local_steps"
        given = {name: it for name in (*names, "mirror") if (it := getattr(self, name)) is not None}
        return ", ".join(filter(None, ["a pin" * self.is_pinned, as_typed(given)]))

    @property
    def gives_no_word(self) -> bool:
        has_terms = self.is_pinned or self.tolerance or self.extra_training
        return self.min_bits is None and not has_terms

    @property
    def ban_on_streaming(self) -> str | None:
        if self.max_local_steps == 1:
            return "max_local_steps=1"
        return "tolerance=0" if self.tolerance == 0 and not self.extra_training else None

    @property
    def may_mirror(self) -> bool:
        """No hash shows what else a pass does, so only the owner can know."""
        return bool(self.mirror) and self.can_mirror

    @property
    def may_twin(self) -> bool:
        """It needs no word, as the script sees an ordinary step, and all else is checked."""
        return self.mirror is None and self.can_twin

    @property
    def opens_coder(self) -> bool:
        return not self.is_pinned and self.min_bits is not None and self.min_bits <= MILD_BITS

    @property
    def watches_target(self) -> bool:
        """Only its held-out target can end the job, so it must notice if it stops nearing that."""
        has_other_end = self.has_budget or self.rate == "falls"
        return self.target == "held-out" and not (has_other_end or self.is_pinned)

    @property
    def is_open_ended(self) -> bool:
        """Harm costs the job only time, and its owner has left it to the tuner."""
        return self.watches_target and self.gives_no_word and not self.ban_on_streaming

    @property
    def is_finite(self) -> bool:
        """With no target, a script ends its job by a count of its own."""
        may_run_out = self.has_budget or self.target == "none" or self.rate != "holds"
        return may_run_out and not self.is_open_ended

    @property
    def heeded(self) -> frozenset[Doubt]:
        """A pin or a named sum is the owner's risk, but a floor is no demand to stream."""
        heeded = set(Doubt)
        if self.is_pinned or ((self.min_bits or 0) > MOST_STREAMED_BITS and not self.tolerance):
            heeded = {Doubt.STALLED, Doubt.EDITS} if self.opens_coder else {Doubt.STALLED}
        if self.is_finite or not self.gives_no_word:
            heeded.discard(Doubt.FALLING_RATE)
        if not self.watches_target:
            heeded.discard(Doubt.STALLED)
        return frozenset(heeded)

    def offers(self, setting: Setting, own_accumulation: int = 1) -> bool:
        largest = self.max_accumulation or max(DEFAULT_MAX_ACCUMULATION, own_accumulation)
        if setting.bits < (self.min_bits or 0) or setting.accumulation > largest:
            return False
        if setting.kind.sends_weights and setting.bits < LEAST_MEASURED_BITS:
            has_floor = self.min_bits is not None and not self.is_finite
            if not (has_floor or self.is_open_ended):
                return False
        if setting.kind.repeats_compute:
            return self.may_twin if setting.kind.predicts else self.may_mirror
        if setting.kind.rests:  # Nothing shows what a rank's script would have done meanwhile.
            return self.rest
        return not (setting.kind.pods_differ and self.ban_on_streaming)


def decide_terms(spec: JobSpec, limits: Limits) -> JobSpec:
    """`spec` offers all that the job is able to run, and says what its optimizer and data are."""
    own, is_finite = spec.default, limits.is_finite
    exact = [it for it in spec.offered if it == Setting(FULL_BITS, it.accumulation)]
    is_said = limits.mirror is not None
    is_free = not (limits.is_pinned or spec.why_unmirrored or spec.why_untwinned)
    mirrored = (replace(it, landing=way) for way in (MIRROR, TWIN) for it in exact)
    mirrored = (it for it in mirrored if not (limits.is_pinned or spec.refusal(it.kind)))
    may_rest = not (limits.is_pinned or spec.never_rests)
    rested = (replace(it, landing=REST) for it in exact if may_rest)
    able = dict.fromkeys((*spec.offered, *mirrored, *rested))
    offered = (it for it in able if it == own or limits.offers(it, own.accumulation))
    spec = replace(
        spec,
        offered=tuple(offered),
        given=limits.typed,
        could_mirror=limits.can_mirror and is_free and not (limits.can_twin or is_said),
        even_shares=spec.even_shares or (limits.has_group and limits.may_mirror),
        finite=is_finite,
        fixed_batch=limits.max_accumulation is None,
        averages=limits.average_weights and limits.target == "held-out" and not is_finite,
        tolerance=_tolerance(limits),
        extra_training=float(limits.extra_training or 0),
        heeded=tuple(it.value for it in Doubt if it in limits.heeded),
    )
    harmless = (each for each in spec.offered if _is_harmless(each, spec, limits))
    return replace(spec, harmless=tuple(harmless))


def under(spec: JobSpec, overrides: Overrides) -> JobSpec:
    """A spec as its workers made it, with its ticket's terms and these of an operator.

    The controller, the lead and every worker call this as a generation begins.
    """
    if spec.limits is None or not (overrides.given or spec.defaults.given):
        return spec
    new = replace(spec, overrides=overrides, doubts=())
    new = decide_terms(new, Limits.of(new))
    new = replace(new, minds_drift=new.must_mind_drift).after(spec)
    return new.placed(spec.pod_sizes) if spec.pod_sizes else new


def _tolerance(limits: Limits) -> float:
    if limits.tolerance is not None:
        return float(limits.tolerance)
    # A run cannot see its own harm, and a finite one cannot make up for it.
    is_strict = limits.extra_training or (limits.is_finite and limits.gives_no_word)
    return 0.0 if is_strict else USUAL_TOLERANCE


def _is_harmless(setting: Setting, spec: JobSpec, limits: Limits) -> bool:
    """A limit that the owner gave is their word for all within it."""
    own, named, bits = spec.default, limits.min_bits, setting.bits
    is_other_batch = spec.fixed_batch and setting.accumulation != own.accumulation
    if is_other_batch or (
        setting.kind.pods_differ and (spec.streams_unguarded or not spec.iid_data)
    ):
        return False
    if named is None:
        is_exact = spec.whitens and not (spec.tolerance or spec.extra_training)
        least = min((FULL_BITS if is_exact else HALF_BITS) if spec.finite else MILD_BITS, own.bits)
    else:  # Below the safe bits, a tolerance decides.
        least = max(named, SAFE_BITS) if limits.tolerance and spec.finite else named
    # The tuner would take one that fixes its bits just when a safe one has had to send more.
    if limits.opens_coder and SAFE_BITS <= least < bits < MILD_BITS and not setting.bound:
        return False
    # A count of local steps lowers a floor, but is no word for streaming.
    if setting.kind.sends_weights and not (spec.finite and named is None):
        bits *= limits.max_local_steps or 1
    may_code = CAUTIOUS_BY_DEFAULT and limits.tolerance is None
    return bits >= least or (may_code and setting.is_cautious_within(spec.safe_bound))

"""What the controller decides for a job.

Throughout cotune, sizes are bytes, rates are bytes a second and times are seconds. Steps,
generations, versions and entry numbers count from 1; ranks, pods, replicas and attempts from 0.
"""

from enum import IntEnum
from math import sqrt
from typing import Literal, TypeAlias

from msgspec import Struct
from msgspec.structs import force_setattr

from cotune.core.kinds import MIRRORED, RESTED, STREAMED, SUMMED, TWINNED, StepKind

FULL_BITS, HALF_BITS = 32.0, 16.0
# The rung of a streaming pod's own sum. A large model's moves in half as many bits.
IN_POD_BITS = 16.0

# A generation and a step in it. A job's measurements, and its states, are in this order.
Position: TypeAlias = tuple[int, int]

# Why a job may run a setting that can hurt it.
#   evidence: the policy has measured the setting on this job or its family
#   rival: the operator chose a policy that makes no promise about harm
#   pin: an operator pinned it
#   pending: only 0.3.0 and before stored this, for a version that outlived its launch's limits
Warrant = Literal["evidence", "rival", "pin", "pending"]

# When what a streaming pod sends after a step is taken up: before the next step, or a step later.
# It is empty for a summed step. Any new kind must be a value here too: older releases refuse one
# that they do not know, but would drop a new field of `Setting`, and so run a sum.
Landing = Literal["", "on-time", "split", "late", "mirror", "rest", "twin"]
MIRROR: Landing = "mirror"
REST: Landing = "rest"
TWIN: Landing = "twin"
# Those of exact steps that send no gradient.
OFF_SPINE: tuple[Landing, ...] = (MIRROR, REST, TWIN)
# Those of a streamed step.
LANDINGS: tuple[Landing, ...] = ("on-time", "split", "late")
_KINDS: dict[Landing, StepKind] = {
    "": SUMMED,
    MIRROR: MIRRORED,
    REST: RESTED,
    TWIN: TWINNED,
    **dict.fromkeys(LANDINGS, STREAMED),
}
# A split landing of 1 bit sends this much on time, and others by their root: 0.06 of 0.45.
_ON_TIME_OF_ONE_BIT = 0.09
# Blocks alone do harm under so many bits for each other pod.
_LEAST_BLOCK_BITS = 0.3
# Pods drift apart with the learning rate. Under this share of its peak, their bits fall with it, to
# the second share at least, and only one step in so many waits. journal/streaming-step.md has data.
_CALM_RATE, _LEAST_CALM_BITS, _CALM_ON_TIME_EVERY = 0.5, 0.3, 4
# Weights move fastest at first. So until this step a pin's bits go as one over the step, up to so
# many: journal/drift.md.
OPENING_STEPS, _MOST_OPENING_BITS = 128, 4.0
# A job that streams to its target sends what fits its link, down to this share of its bits.
LEAST_FITTING_SHARE = 1 / 8
# On a scarce link, a setting of up to so many bits goes on down to this share.
_SCARCE_BITS, _SCARCE_SHARE = 0.25, 1 / 32

# How the bounded coder rounds a sum of under 16 bits. It is empty for floats, and for streaming.
#   cautious: each value's error is independent noise, and next to nothing arrives late
#   bold: small values wait until they have added up, which takes fewer bits and can harm
Form = Literal["", "cautious", "bold"]
# The widest bound that a job gets without its owner's word, and that for an optimizer which can
# swing as SGD does. They are those of cautious rungs below.
SAFE_BOUND, FINE_BOUND = 0.25, 0.0625
# That of 8 bits, for an optimizer that has no safe bound.
FINEST_BOUND = 1 / 64
# The rungs that fix the bound, and so the harm. Each is named by the bits that it usually takes.
BOUNDED_RUNGS: dict[float, tuple[Form, float]] = {
    5.0: ("cautious", FINE_BOUND),
    2.7: ("cautious", SAFE_BOUND),
    1.9: ("cautious", 0.5),
    1.4: ("cautious", 1.0),
    0.9: ("bold", 0.8),
}
SAFE_BITS = next(bits for bits, rule in BOUNDED_RUNGS.items() if rule == ("cautious", SAFE_BOUND))
# Any other rung fixes the bits, and the bound follows. The form is cautious from so many on.
_LEAST_CAUTIOUS_BITS = 1.5


class Packing(IntEnum):
    """How a sum at 16 bits saves bytes on the spine. Its result is the same, to the bit."""

    NONE = 0
    # The bytes that hold the exponents are compressed.
    BYTES = 1
    # Matrices go as factors, and each value's distance from their product.
    GUESSES = 2


def in_pod_bits(rung: float) -> float:
    """What moves between a pod's machines. Only the spine is worth coding for."""
    return FULL_BITS if rung >= FULL_BITS else IN_POD_BITS


def fewest_fitting(bits: float) -> float:
    """The fewest that workers may come down to from a streamed setting's bits, on any link."""
    return bits * (_SCARCE_SHARE if bits <= _SCARCE_BITS else LEAST_FITTING_SHARE)


class Setting(
    Struct, frozen=True, order=True, array_like=True, cache_hash=True, omit_defaults=True
):
    """The knobs that change what a round computes. `bits` names a rung of the ladder."""

    bits: float
    accumulation: int
    # Only 0.2.0 stored more than 1. It runs as its bits over so many steps, landing late.
    local_steps: int = 1
    landing: Landing = ""
    # The rung gives these two. They are saved, so that no later ladder changes a version's meaning.
    form: Form = ""
    # A value's largest error, as a share of its scale. At 0, it is whatever gives the bits.
    bound: float = 0.0

    def __post_init__(self) -> None:
        if self.bits < HALF_BITS and not (self.form or self.kind.sums_in_pod):
            by_rate = "cautious" if self.bits >= _LEAST_CAUTIOUS_BITS else "bold"
            form, bound = BOUNDED_RUNGS.get(self.bits, (by_rate, 0.0))
            force_setattr(self, "form", form)
            force_setattr(self, "bound", bound)

    @classmethod
    def of(cls, bits: float, accumulation: int, way: int | Landing = 1) -> "Setting":
        """As people give it: with a landing, or with the local steps that came before those."""
        if isinstance(way, str):
            return cls(bits, accumulation, landing=way)
        return cls(bits / way, accumulation, landing="late") if way > 1 else cls(bits, accumulation)

    @property
    def kind(self) -> StepKind:
        return STREAMED if self.local_steps > 1 else _KINDS[self.landing]

    @property
    def streams(self) -> bool:
        """For training scripts. The library asks for a fact of `kind`."""
        return self.kind is STREAMED

    @property
    def can_harm(self) -> bool:
        return self.bits < self.kind.harmless_bits

    def is_cautious_within(self, bound: float) -> bool:
        return self.form == "cautious" and 0 < self.bound <= bound

    @property
    def step_bits(self) -> float:
        return self.bits / self.local_steps

    @property
    def lateness(self) -> int:
        """0 for one model, and from 1 in the order of `LANDINGS`."""
        return 1 + LANDINGS.index(self.landing or "late") if self.kind.sends_weights else 0

    def parts(
        self, bits: float | None = None, step: int = 0, rate_share: float = 1.0
    ) -> tuple[float, float]:
        """Of the bits that a streaming pod sends after a step, those on time and those late.

        `rate_share` is the learning rate over its peak so far.
        """
        bits, is_calm = self.step_bits if bits is None else bits, rate_share < _CALM_RATE
        bits *= max(rate_share / _CALM_RATE, _LEAST_CALM_BITS) if is_calm else 1
        split = _ON_TIME_OF_ONE_BIT * sqrt(bits)
        if is_calm:
            split *= 0 if step % _CALM_ON_TIME_EVERY else 2
        on_time = {"on-time": bits, "split": min(split, bits / 2)}.get(self.landing, 0.0)
        return on_time, bits - on_time

    def pinned_parts(self, step: int, rate_share: float = 1.0) -> tuple[float, float]:
        """A pin's `parts`. Its opening crosses on time if it can, as late bits feed a swing."""
        on_time, late = self.parts(None, step, rate_share)
        bits = self.step_bits
        more = max(min(bits * OPENING_STEPS / step, _MOST_OPENING_BITS) - bits, 0.0)
        return (on_time + more, late) if on_time else (on_time, late + more)

    def needs_factors(self, pods: int) -> bool:
        """Whether it streams so few bits that factors are worth their time on any link."""
        return self.step_bits < _LEAST_BLOCK_BITS * (pods - 1)

    @property
    def batches(self) -> int:
        """A worker's micro-batches in one round."""
        return self.accumulation * self.local_steps

    @property
    def gradient_bits(self) -> float:
        """The rung whose error an update must allow for. A streaming job's bits are for weights."""
        return FULL_BITS if self.kind.sums_in_pod else self.bits

    def __str__(self) -> str:
        if self.kind.keeps_off_spine:
            return f"{self.bits:g} bits x{self.accumulation}, {self.kind.name}"
        local = f", {self.local_steps} local steps" if self.local_steps > 1 else ""
        streaming = f", streaming {self.landing.replace('-', ' ')}" if self.landing else ""
        bounded = f", {self.form} bound {self.bound:g}" if self.bound else ""
        return f"{self.bits:g} bits x{self.accumulation}{local}{streaming}{bounded}"


class Grant(Struct, frozen=True):
    """What a job may send over the spine link of each of its pods; its gateways share it."""

    ceiling: float
    # The job's part of `min_share`: its senders do not yield below this, however full the link.
    floor: float
    # Jobs that send at once share the free capacity in proportion to this.
    priority: float = 1.0
    # The part of the ceiling that earlier launches may still use, as they can hear of no cut.
    stranded: float = 0.0

    def usable(self, share: float) -> float:
        """The most that a launch with this share may send."""
        return min(self.ceiling * share, self.ceiling - self.stranded)

    def lowered(self, ceiling: float) -> "Grant":
        if self.ceiling <= ceiling:
            return self
        return Grant(ceiling, min(self.floor, ceiling), self.priority, self.stranded)


class Reason(Struct, frozen=True):
    """Why something was decided: a stable code for programs, and a sentence for people."""

    code: str
    text: str


class Configuration(Struct, frozen=True):
    """One version of a job's settings, in force from `effective_step` until the next."""

    job: str
    generation: int
    version: int
    effective_step: int
    setting: Setting
    grant: Grant
    reason: Reason
    # The setting may harm learning, so no snapshot taken under it is published.
    risky: bool = False
    # None unless the setting needs evidence, or the job opens at it and not at its own.
    warrant: Warrant | None = None
    # Before it runs, the job goes back to before the trial that this generation was in.
    undoes: int = 0
    # If given, this generation must not train at the setting. It runs one empty round, and ends.
    why_empty: str = ""


class Stamp(Struct, frozen=True, order=True, array_like=True):
    """Names one attempt at one round of a job. Data with different stamps is never merged."""

    generation: int
    step: int
    attempt: int
    version: int

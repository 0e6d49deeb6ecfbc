"""The settings that an owner's limits leave to the tuner, and which of them need no evidence."""

import math
from dataclasses import dataclass
from typing import Any, TypeGuard, get_args

from msgspec.structs import replace

from cotune.codecs.ladder import RUNGS
from cotune.core.configuration import FULL_BITS, LANDINGS, SAFE_BITS, Landing, Setting
from cotune.core.errors import InputError
from cotune.core.harm import CAUTIOUS_BY_DEFAULT, MILD_BITS, Doubt
from cotune.core.jobs import DEFAULT_MAX_ACCUMULATION, JobSpec, Mode

STREAMED_BITS = (2.0, 1.0, 0.7, 0.5, 0.35, 0.25, 0.125, 0.0625)
# Their harm to a final loss is unmeasured, so they need `min_bits`, and a target as the only end.
TARGET_ONLY_BITS = (0.03125, 0.015625, 0.0078125)
Pin = tuple[float, int] | tuple[float, int, int | Landing]


@dataclass(frozen=True)
class Limits:
    accumulation: int
    pin: Pin | None
    min_bits: float | None
    max_accumulation: int | None
    max_global_batch: int | None
    # Samples in a step at accumulation 1, where the loader tells.
    global_micro_batch: int | None
    max_local_steps: int | None = None
    tolerance: float | None = None
    extra_training: float | None = None

    @property
    def default(self) -> Setting:
        pin: Any = self.pin or (FULL_BITS, self.accumulation)
        try:
            bits, accumulation, way = (*pin, 1) if len(pin) == 2 else pin
            if way in LANDINGS or (isinstance(way, int) and way > 0):
                return Setting.of(float(bits), accumulation, way)
        except (TypeError, ValueError):
            pass
        words = "pin must be (bits, accumulation), or to stream (bits, accumulation, landing)"
        raise InputError(f"{words} with a landing of {', '.join(map(repr, LANDINGS))}; not {pin!r}")

    def offered(self, is_finite: bool = True) -> tuple[Setting, ...]:
        default, largest = self.default, self._largest_accumulation()
        for name, share in ("tolerance", self.tolerance), ("extra_training", self.extra_training):
            if share is not None and not (_is_number(share) and 0 <= share <= 1):
                raise InputError(f"{name} is a share from 0 to 1, as 0.05 is for 5%; not {share!r}")
        least = 0.0 if self.min_bits is None else self.min_bits
        if not (isinstance(least, int | float) and least >= 0):
            raise InputError(f"min_bits must be a number, 0 or more, not {least!r}")
        if default.kind.sends_weights and not 0 < default.bits <= FULL_BITS:
            raise InputError(f"a pin streams at above 0 and up to 32 bits, not {default.bits:g}")
        if not default.kind.sends_weights and default.bits not in RUNGS:
            rungs = ", ".join(f"{bits:g}" for bits in RUNGS)
            raise InputError(f"pin names {default.bits:g} bits, but the rungs are {rungs}")
        require_positive(int, pin=default.accumulation, max_local_steps=self.max_local_steps)
        if default.kind.pods_differ and (ban := self._ban_on_streaming):
            raise InputError(f"the job is pinned to stream, but {ban} forbids that")
        if (self.pin or (FULL_BITS,))[0] < least or default.accumulation > largest:
            raise InputError(
                f"the job's own setting, {default}, is outside its limits: at least "
                f"{least:g} bits, and accumulation of at most {largest}"
            )
        if self.pin:
            return (default,)
        accumulations = {2**power for power in range(largest.bit_length())} | {self.accumulation}
        ways = [Setting(bits, 1) for bits in RUNGS]
        if not self._ban_on_streaming:
            streamed = STREAMED_BITS + (
                () if is_finite or self.min_bits is None else TARGET_ONLY_BITS
            )
            ways += [Setting(bits, 1, landing="split") for bits in streamed]
        allowed = (way for way in ways if way.bits >= least)
        return tuple(replace(way, accumulation=n) for way in allowed for n in sorted(accumulations))

    def vouch(self, spec: JobSpec) -> JobSpec:
        spec = _sendable(spec)
        frees_batch = self.max_accumulation is not None or self.max_global_batch is not None
        if self.extra_training and not spec.length:
            budget = "max_steps, or epochs or max_samples with a loader that has a length"
            raise InputError(f"extra_training lengthens a budget, so it needs {budget}")
        if self.extra_training:
            spec = replace(spec, extra_training=float(self.extra_training), tolerance=0.0)
        elif spec.finite and self.min_bits is None and self.pin is None:
            # A run cannot see its own harm, and this one cannot make up for it.
            spec = replace(spec, tolerance=0.0)
        if self.tolerance is not None:
            spec = replace(spec, tolerance=float(self.tolerance))
        is_exact = spec.whitens and not (spec.tolerance or spec.extra_training)
        may_code = CAUTIOUS_BY_DEFAULT and self.tolerance is None
        local_steps = self.max_local_steps or 1
        named = self.min_bits
        if named is not None and self.tolerance and spec.finite:
            named = max(named, SAFE_BITS)  # Below that, the tolerance decides.
        spec = spec.vouched(named, frees_batch, local_steps, is_exact, may_code)
        # The tuner would take one that fixes its bits just when a safe one has had to send more.
        least = named or 0
        kept = (it for it in spec.harmless if it.bound or not least < it.bits < MILD_BITS)
        codes_safely = self.opens_coder and least >= SAFE_BITS
        return replace(spec, harmless=tuple(kept)) if codes_safely else spec

    @property
    def opens_coder(self) -> bool:
        return not self.pin and self.min_bits is not None and self.min_bits <= MILD_BITS

    @property
    def heeded(self) -> frozenset[Doubt]:
        """A pin or a named sum is the owner's risk, but a floor is no demand to stream."""
        if self.pin or ((self.min_bits or 0) > max(STREAMED_BITS) and not self.tolerance):
            return frozenset({Doubt.EDITS} if self.opens_coder else ())
        return frozenset(Doubt) - (set() if self.gives_no_word else {Doubt.FALLING_RATE})

    @property
    def gives_no_word(self) -> bool:
        return self.min_bits is None and not (self.pin or self.tolerance or self.extra_training)

    def length(
        self,
        max_samples: int | None,
        max_steps: int | None,
        epochs: int | None,
        epoch_batches: int | None,
    ) -> int | None:
        """The steps that the job takes at its own setting, where its loader tells."""
        own, ends = self.default.accumulation, []
        if max_samples and self.global_micro_batch:
            ends.append(math.ceil(max_samples / (own * self.global_micro_batch)))
        if max_steps:
            ends.append(math.ceil(max_steps * self.accumulation / own))
        if epochs and epoch_batches:
            ends.append(epochs * math.ceil(epoch_batches / own))
        return min(ends, default=None)

    @property
    def _ban_on_streaming(self) -> str | None:
        if self.max_local_steps == 1:
            return "max_local_steps=1"
        return "tolerance=0" if self.tolerance == 0 and not self.extra_training else None

    def _largest_accumulation(self) -> int:
        largest = self.max_accumulation or max(DEFAULT_MAX_ACCUMULATION, self.default.accumulation)
        if self.max_global_batch is None:
            return largest
        if self.global_micro_batch is None:
            raise InputError(
                "max_global_batch needs a loader with a batch_size; use max_accumulation"
            )
        return min(largest, self.max_global_batch // self.global_micro_batch)


def _sendable(spec: JobSpec) -> JobSpec:
    """With its options in the plain types that a controller reads. numpy's float is not one."""
    target = spec.target_loss
    if target is not None and not (_is_number(target) and not math.isnan(target)):
        raise InputError(f"target_loss must be a number, not {target!r}")
    if not isinstance(spec.family, str | None):
        raise InputError(f"family must be a string, not {spec.family!r}")
    if not _is_number(spec.weight):
        raise InputError(f"weight must be a number above 0, not {spec.weight!r}")
    return replace(
        spec,
        target_loss=None if target is None else float(target),
        family=spec.family and str(spec.family),
        weight=float(spec.weight),
    )


def _is_number(value: object, kind: type[int] | type[float] = float) -> TypeGuard[float]:
    return isinstance(value, int | kind) and not isinstance(value, bool)


def require_positive(kind: type[int] | type[float], **options: object) -> None:
    for name, value in options.items():
        if value is not None and not (_is_number(value, kind) and 0 < value < math.inf):
            number = "whole number" if kind is int else "number"
            raise InputError(f"{name} must be a {number} above 0, not {value!r}")


def require_mode(mode: str) -> None:
    if mode not in get_args(Mode):
        raise InputError(f"mode must be one of {', '.join(get_args(Mode))}, not {mode!r}")

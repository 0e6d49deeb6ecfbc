"""The settings that the library can run, and checks on the limits that an owner gives them."""

import math
from typing import Any, TypeGuard, get_args

from msgspec.structs import replace

from cotune.codecs.ladder import RUNGS
from cotune.core.configuration import FULL_BITS, LANDINGS, OFF_SPINE, Landing, Setting
from cotune.core.errors import InputError
from cotune.core.jobs import DEFAULT_MAX_ACCUMULATION, Mode
from cotune.core.terms import LEAST_MEASURED_BITS, MOST_STREAMED_BITS, Limits

STREAMED_BITS = (MOST_STREAMED_BITS, 1.0, 0.7, 0.5, 0.35, 0.25, 0.125, LEAST_MEASURED_BITS)
TARGET_ONLY_BITS = (0.03125, 0.015625, 0.0078125)
Pin = tuple[float, int] | tuple[float, int, int | Landing]


def own_setting(pin: Pin | None, accumulation: int, limits: Limits) -> Setting:
    """The pin, or else an exact step. One outside the owner's limits is refused."""
    own, least = _setting_of(pin or (FULL_BITS, accumulation)), limits.min_bits or 0
    if own.kind.sends_weights and not 0 < own.bits <= FULL_BITS:
        raise InputError(f"a pin streams at above 0 and up to 32 bits, not {own.bits:g}")
    if own.kind.keeps_off_spine and own.bits != FULL_BITS:
        words = f"a {own.kind.name} step is exact, so its pin has 32 bits, not {own.bits:g}"
        raise InputError(words)
    if not own.kind.sends_weights and own.bits not in RUNGS:
        rungs = ", ".join(f"{bits:g}" for bits in RUNGS)
        raise InputError(f"pin names {own.bits:g} bits, but the rungs are {rungs}")
    require_positive(int, pin=own.accumulation)
    if own.kind.pods_differ and (ban := limits.ban_on_streaming):
        raise InputError(f"the job is pinned to stream, but {ban} forbids that")
    if (pin or (FULL_BITS,))[0] < least or own.accumulation > _largest(own, limits):
        raise InputError(
            f"the job's own setting, {own}, is outside its limits: at least "
            f"{least:g} bits, and accumulation of at most {_largest(own, limits)}"
        )
    return own


def runnable(own: Setting, limits: Limits) -> tuple[Setting, ...]:
    if limits.is_pinned:
        return (own,)
    powers = {2**power for power in range(_largest(own, limits).bit_length())}
    ways = [Setting(bits, 1) for bits in RUNGS]
    ways += [Setting(bits, 1, landing="split") for bits in STREAMED_BITS + TARGET_ONLY_BITS]
    accumulations = sorted(powers | {own.accumulation})
    return tuple(replace(way, accumulation=n) for way in ways for n in accumulations)


def _largest(own: Setting, limits: Limits) -> int:
    given = limits.max_accumulation
    return max(DEFAULT_MAX_ACCUMULATION, own.accumulation) if given is None else given


def _setting_of(pin: Any) -> Setting:
    try:
        bits, accumulation, way = (*pin, 1) if len(pin) == 2 else pin
        if way in LANDINGS + OFF_SPINE or (isinstance(way, int) and way > 0):
            return Setting.of(float(bits), accumulation, way)
    except (TypeError, ValueError):
        pass
    words = "pin must be (bits, accumulation), (32, accumulation, 'twin', 'mirror' or 'rest'), or"
    words += " to stream (bits, accumulation, landing)"
    raise InputError(f"{words} with a landing of {', '.join(map(repr, LANDINGS))}; not {pin!r}")


def is_number(value: object, kind: type[int] | type[float] = float) -> TypeGuard[float]:
    return isinstance(value, int | kind) and not isinstance(value, bool)


def require_positive(kind: type[int] | type[float], **options: object) -> None:
    for name, value in options.items():
        if value is not None and not (is_number(value, kind) and 0 < value < math.inf):
            number = "whole number" if kind is int else "number"
            raise InputError(f"{name} must be a {number} above 0, not {value!r}")


def require_mode(mode: str) -> None:
    if mode not in get_args(Mode):
        raise InputError(f"mode must be one of {', '.join(get_args(Mode))}, not {mode!r}")

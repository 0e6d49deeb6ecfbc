"""A job's steps as `explain` shows them, in bounded room.

The newest steps are kept one by one. The whole run is kept in spans, which widen as it grows.
"""

from copy import copy
from math import isfinite
from typing import NamedTuple

import msgspec
from msgspec import Struct

from cotune.core.configuration import Position, Setting
from cotune.core.measurements import Measurement
from cotune.core.messages import ORIGIN

RECENT_STEPS = 100
MAX_SPANS = 128
_KEPT_STAYS = 8


class Stay(NamedTuple):
    """Steps in a row at one setting."""

    setting: Setting
    seconds: float
    ended_at: float


class Span(Struct, array_like=True, gc=False):
    """Steps in a row. `generation`, `setting` and `learning_rate` are those of the last."""

    generation: int
    first: int
    last: int
    steps: int
    setting: Setting
    learning_rate: float | None
    # The mean, which is NaN if any step's was.
    loss: float | None
    # The worst.
    codec_error: float | None
    skipped: int
    seconds: float
    # On the leader's clock. 0 in a ledger that was written before this was kept.
    ended_at: float = 0.0
    # Its last few, if it has had more than one.
    several: tuple[Stay, ...] = ()
    # The mean.
    sent_bits: float | None = None

    @property
    def stays(self) -> tuple[Stay, ...]:
        return self.several or (Stay(self.setting, self.seconds, self.ended_at),)

    def absorb(self, later: "Span") -> None:
        (*stays, last), (first, *rest) = self.stays, later.stays
        if last.setting == first.setting:
            stays += first._replace(seconds=last.seconds + first.seconds), *rest
        else:
            stays += last, first, *rest
        self.several = tuple(stays[-_KEPT_STAYS:]) if len(stays) > 1 else ()
        steps = self.steps + later.steps
        self.loss = _towards(self.loss, later.loss, later.steps / steps)
        self.sent_bits = _towards(self.sent_bits, later.sent_bits, later.steps / steps)
        if later.codec_error is not None:
            self.codec_error = max(later.codec_error, self.codec_error or 0.0)
        # A restart goes back, so a later step may have a lower number.
        if later.generation != self.generation:
            self.generation, self.first = later.generation, min(self.first, later.first)
        self.last = max(self.last, later.last)
        self.steps, self.setting, self.learning_rate = steps, later.setting, later.learning_rate
        self.skipped += later.skipped
        self.seconds, self.ended_at = self.seconds + later.seconds, later.ended_at

    @property
    def diverged(self) -> bool:
        return self.loss is not None and not isfinite(self.loss)


def _towards(mean: float | None, later: float | None, share: float) -> float | None:
    if mean is None or later is None:
        return later if mean is None else mean
    return mean + (later - mean) * share


_pack = msgspec.msgpack.Encoder().encode
_unpack = msgspec.msgpack.Decoder(Span).decode


class Trace(Struct):
    """Spans are held encoded, in a third of the memory."""

    position: Position = ORIGIN
    recent: list[bytes] = []
    # Every step before `recent`, `width` to a span, of which the last is still `filling`.
    earlier: list[bytes] = []
    filling: Span | None = None
    width: int = 1

    def add(self, measurement: Measurement, ended_at: float = 0.0) -> None:
        m, signals = measurement, measurement.signals
        self.append(
            Span(
                m.generation,
                m.step,
                m.step,
                1,
                m.setting,
                signals.learning_rate,
                signals.loss,
                m.codec_error,
                int(m.skipped),
                m.step_s,
                ended_at,
                sent_bits=signals.sent_bits,
            )
        )

    def append(self, step: Span) -> None:
        self.position = (step.generation, step.last)
        self.recent.append(_pack(step))
        if len(self.recent) > RECENT_STEPS:
            self._age(_unpack(self.recent.pop(0)))

    def last_steps(self, count: int = RECENT_STEPS) -> list[Span]:
        return list(map(_unpack, self.recent[-count:]))

    def seconds_of_last(self, steps: int) -> float:
        seconds = 0.0
        for span in reversed(self.spans() if steps > RECENT_STEPS else self.last_steps(steps)):
            taken = min(steps, span.steps)
            seconds, steps = seconds + span.seconds * taken / span.steps, steps - taken
        return seconds

    def spans(self) -> list[Span]:
        """All of them, oldest first."""
        filling = [copy(self.filling)] if self.filling else []
        return [*map(_unpack, self.earlier), *filling, *self.last_steps()]

    def _age(self, step: Span) -> None:
        filling = self.filling
        if filling and filling.steps < self.width:
            filling.absorb(step)
            return
        self.filling = step
        if filling:
            self.earlier.append(_pack(filling))
        if len(self.earlier) == MAX_SPANS:
            spans = list(map(_unpack, self.earlier))
            for left, right in zip(spans[::2], spans[1::2], strict=True):
                left.absorb(right)
            self.earlier = list(map(_pack, spans[::2]))
            self.width *= 2

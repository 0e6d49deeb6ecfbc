"""The rungs that send each value as a floating-point number.

A payload is the values, end to end. If most are zero it has only the others, then their patterns,
and then the length of those. A payload without patterns is known by its size, so a dense gradient
pays nothing for them. journal/zeros.md has the measurements. A packed one ends in a length of 0.
"""

from collections.abc import Iterable, Sequence
from itertools import accumulate, pairwise
from math import prod

import msgspec
import numpy as np

from cotune.codecs.interface import Payload, Usage
from cotune.codecs.kernels import add_up
from cotune.codecs.lossless.packer import Packer
from cotune.codecs.patterns import Outline, Pattern
from cotune.codecs.spec import FP32, CodecSpec
from cotune.core.configuration import Packing
from cotune.core.gradients import Floats, Shapes

# With more of its values live, leaving out a chunk's zeros costs more time than it saves bytes.
MOST_PACKED_SHARE = 0.125
# A prime, so that a glance at every so many values meets all columns.
GLANCE_STRIDE = 1021
# A glance at so many tells the live share to about a sixth of `MOST_PACKED_SHARE`. A shorter one is
# believed only if it finds this share live.
_SURE_GLANCE, _SURELY_DENSE = 256, 0.75
_LENGTH_BYTES = 4
_PACKED = bytes(_LENGTH_BYTES)


class _Zeros(msgspec.Struct, array_like=True):
    sender: int
    # Of each tensor.
    outlines: list[Outline]


class FloatCoder:
    """It remembers a sender's last patterns, so it must read all its sparse payloads or none."""

    def __init__(self, spec: CodecSpec, shapes: Shapes, pod_index: int) -> None:
        self._shapes, self._pod_index = shapes, pod_index
        self._type = np.dtype(np.float32 if spec == FP32 else np.uint16)
        self._places = _spans(map(prod, shapes))
        self._count = self._places[-1].stop
        self.size, self.usage = self._count * self._type.itemsize, Usage()
        # By sender: as last committed, and in the round under way.
        self._patterns: dict[int, list[Pattern]] = {}
        self._next_patterns: dict[int, list[Pattern]] = {}
        self._packer = Packer(shapes, spec.packing is Packing.GUESSES) if spec.packing else None
        # What it last packed, and the plain values, which saves it unpacking them.
        self._packed: tuple[bytes, memoryview] | None = None

    def encode(self, pod_sum: Floats, step: int, out: Floats | None = None) -> Payload:
        self.abandon()
        payload = self._write(2 * self._pod_index, pod_sum)
        self.usage = Usage(len(pod_sum), len(payload))
        return payload

    def merge(self, payloads: Sequence[Payload]) -> Payload:
        total = np.empty(self._count, np.float32)
        self.finish(payloads, total)
        payload = self._write(2 * self._pod_index + 1, total)
        self.usage = self.usage._replace(merged_bytes=len(payload))
        return payload

    def finish(self, payloads: Sequence[Payload], out: Floats) -> None:
        views = [self._unpacked(memoryview(payload).cast("B")) for payload in payloads]
        self._packed = None
        add_up([view for view in views if len(view) == self.size], out)
        for view in views:
            if len(view) != self.size:
                self._add_sparse(view, out)

    def commit(self) -> None:
        self._patterns |= self._next_patterns

    def abandon(self) -> None:
        self._next_patterns, self.usage, self._packed = {}, Usage(), None

    def scale_residuals(self, share: float) -> None:
        pass

    def _write(self, sender: int, values: Floats) -> Payload:
        if not _is_mostly_zero(values):
            return self._pack(self._plain(values))
        last, tensors = self._last_patterns(sender), [values[place] for place in self._places]
        patterns = self._next_patterns[sender] = list(map(Pattern.next_of, last, tensors))
        told = msgspec.msgpack.encode(_Zeros(sender, list(map(Pattern.outline, patterns, last))))
        bodies = list(map(self._plain, map(Pattern.take, patterns, tensors)))
        padding = bytes(sum(map(len, bodies)) + len(told) + _LENGTH_BYTES == self.size)
        return b"".join([*bodies, padding, told, len(told).to_bytes(_LENGTH_BYTES, "little")])

    def _plain(self, values: Floats) -> memoryview:
        """At 32 bits it is a view of `values`, not a copy."""
        if values.dtype != self._type:
            exact, values = values, np.empty(len(values), self._type)
            add_up([exact.data], values)
        return values.view(np.uint8).data

    def _pack(self, plain: memoryview) -> Payload:
        if not self._packer or len(packed := self._packer.pack(plain) + _PACKED) >= self.size:
            return plain
        self._packed = packed, plain
        return packed

    def _unpacked(self, payload: memoryview) -> memoryview:
        if not self._packer or len(payload) == self.size or payload[-_LENGTH_BYTES:] != _PACKED:
            return payload
        if (own := self._packed) and len(own[0]) == len(payload) and own[0].startswith(payload):
            return own[1]
        try:
            return self._packer.unpack(payload[:-_LENGTH_BYTES])
        except ValueError as error:
            raise ValueError(f"a payload is refused: {error}") from error

    def _add_sparse(self, payload: memoryview, out: Floats) -> None:
        zeros = self._zeros_in(payload)
        patterns = list(map(Pattern.next_from, self._last_patterns(zeros.sender), zeros.outlines))
        self._next_patterns[zeros.sender] = patterns
        bodies = _spans(pattern.count * self._type.itemsize for pattern in patterns)
        for pattern, place, body in zip(patterns, self._places, bodies, strict=True):
            live = pattern.take(out[place])
            add_up([live.data, payload[body]], live)
            pattern.put(live, out[place])

    def _last_patterns(self, sender: int) -> list[Pattern]:
        return self._patterns.get(sender) or list(map(Pattern.full, self._shapes))

    def _zeros_in(self, payload: memoryview) -> _Zeros:
        length = int.from_bytes(payload[-_LENGTH_BYTES:], "little")
        try:
            told = payload[-_LENGTH_BYTES - length : -_LENGTH_BYTES]
            return msgspec.msgpack.decode(told, type=_Zeros)
        except msgspec.DecodeError as error:
            raise ValueError(f"a payload has {len(payload)} bytes, not {self.size}") from error


def _is_mostly_zero(values: Floats) -> bool:
    glance = values[::GLANCE_STRIDE]
    if len(glance) < _SURE_GLANCE and _live_share(glance) <= _SURELY_DENSE:
        glance = values
    return _live_share(glance) < MOST_PACKED_SHARE


def _live_share(values: Floats) -> float:
    return int(np.count_nonzero(values != 0)) / len(values)


def _spans(sizes: Iterable[int]) -> list[slice]:
    """Where things of these sizes lie, end to end."""
    return [slice(*ends) for ends in pairwise(accumulate(sizes, initial=0))]

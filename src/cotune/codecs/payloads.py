"""Writes and reads one chunk's payloads.

A payload is the bodies of the chunk's parts, end to end. If it leaves zeros out, their patterns
follow, and then the length of those. A payload without patterns is known by its size, so a dense
gradient pays nothing for them.
"""

from collections.abc import Sequence
from math import prod
from typing import NamedTuple, TypeAlias

import msgspec
import numpy as np

from cotune.codecs.codec import Bytes, Codec, Into
from cotune.codecs.interface import Payload
from cotune.codecs.parts import parts, spans
from cotune.codecs.patterns import Outline, Pattern
from cotune.codecs.sparse import Masked, needs_patterns, sparing_zeros
from cotune.core.gradients import Floats, Shapes

LENGTH_BYTES = 4


class _Zeros(msgspec.Struct, array_like=True):
    sender: int
    # For each part that has zeros, by its index, an outline of each tensor.
    outlines: dict[int, list[Outline]]


class Body(NamedTuple):
    codec: Codec
    data: Bytes


Bodies: TypeAlias = Sequence[Body]


class Format:
    """It remembers a sender's last patterns, so it must read all its payloads or none."""

    def __init__(self, bits: float, shapes: Shapes) -> None:
        self._bits, self._parts = bits, parts(bits, shapes)
        self._places = spans(sum(map(prod, part.shapes)) for part in self._parts)
        self.count = self._places[-1].stop
        self.size = sum(part.codec.size for part in self._parts)
        self.feedback = self._parts[0].codec.feedback
        # By sender and part.
        self._patterns: dict[tuple[int, int], list[Pattern]] = {}
        self._next_patterns: dict[tuple[int, int], list[Pattern]] = {}

    def write(self, sender: int, fresh: Floats, owed: Floats, seed: int) -> tuple[Bytes, Bodies]:
        """A payload of `owed` where `fresh` is not zero, and what `read` would make of it."""
        bodies, outlines = [], {}
        for index, (part, place) in enumerate(zip(self._parts, self._places, strict=True)):
            codec = part.codec
            if needs_patterns(part, fresh[place]):
                last = self._last_patterns(sender, index)
                tensors = (fresh[place][span] for span in spans(map(prod, part.shapes)))
                patterns = list(map(Pattern.next_of, last, tensors))
                outlines[index] = list(map(Pattern.outline, patterns, last))
                codec = self._codec_for(sender, index, patterns)
            bodies.append(Body(codec, codec.encode(owed[place], seed)))
        pieces = [body.data for body in bodies]
        if outlines:
            pieces.append(self._ending(_Zeros(sender, outlines), sum(map(len, pieces))))
        return (np.concatenate(pieces) if len(pieces) > 1 else pieces[0]), bodies

    def read(self, payload: Payload) -> Bodies:
        data, codecs = np.frombuffer(payload, np.uint8), [part.codec for part in self._parts]
        if len(data) != self.size:
            zeros = self._zeros_in(data)
            for index, outlines in zeros.outlines.items():
                last = self._last_patterns(zeros.sender, index)
                patterns = list(map(Pattern.next_from, last, outlines))
                codecs[index] = self._codec_for(zeros.sender, index, patterns)
        places = spans(codec.size for codec in codecs)
        return [Body(codec, data[place]) for codec, place in zip(codecs, places, strict=True)]

    def add_up(self, payloads: Sequence[Bodies], out: Floats) -> None:
        for part, place, *bodies in zip(self._parts, self._places, *payloads, strict=True):
            if all(body.codec is part.codec for body in bodies):
                part.codec.add_up([body.data for body in bodies], out[place])
                continue
            for index, (codec, data) in enumerate(bodies):
                codec.decode(data, out[place], Into.ADD if index else Into.REPLACE)

    def add(self, bodies: Bodies, total: Floats, out: Floats) -> None:
        for (codec, data), place in zip(bodies, self._places, strict=True):
            codec.add(data, total[place], out[place])

    def subtract(self, bodies: Bodies, out: Floats) -> None:
        for (codec, data), place in zip(bodies, self._places, strict=True):
            codec.decode(data, out[place], Into.SUBTRACT)

    def follow(self, payloads: Sequence[Bodies]) -> None:
        """Show each part's own codec those of a round's final payloads that it wrote."""
        for part, *bodies in zip(self._parts, *payloads, strict=True):
            part.codec.follow(
                [data for codec, data in bodies if codec is part.codec or isinstance(codec, Masked)]
            )

    def abandon(self) -> None:
        self._next_patterns = {}

    def advance(self) -> None:
        self._patterns |= self._next_patterns
        for part in self._parts:
            part.codec.advance()

    def _last_patterns(self, sender: int, index: int) -> list[Pattern]:
        shapes = self._parts[index].shapes
        return self._patterns.get((sender, index)) or list(map(Pattern.full, shapes))

    def _codec_for(self, sender: int, index: int, patterns: list[Pattern]) -> Codec:
        self._next_patterns[sender, index] = patterns
        return sparing_zeros(self._parts[index], self._bits, patterns)

    def _ending(self, zeros: _Zeros, body_bytes: int) -> Bytes:
        told = msgspec.msgpack.encode(zeros)
        ending = told + len(told).to_bytes(LENGTH_BYTES, "little")
        padding = bytes(body_bytes + len(ending) == self.size)
        return np.frombuffer(padding + ending, np.uint8)

    def _zeros_in(self, data: Bytes) -> _Zeros:
        length = int.from_bytes(data[-LENGTH_BYTES:].tobytes(), "little")
        try:
            told = data[-LENGTH_BYTES - length : -LENGTH_BYTES]
            return msgspec.msgpack.decode(told.data, type=_Zeros)
        except msgspec.DecodeError as error:
            raise ValueError(f"a payload has {len(data)} bytes, not {self.size}") from error

"""Codecs for values with exact zeros, which must decode as exact zeros: Adam magnifies any noise.

journal/zeros.md has the measurements.
"""

from collections.abc import Sequence
from math import prod

import numpy as np

from cotune.codecs.chunks import MOST_FLOATS
from cotune.codecs.codec import Bytes, Codec, Into, write
from cotune.codecs.factored import Factored
from cotune.codecs.parts import Part, flat_codec, layout_for, spans
from cotune.codecs.patterns import Pattern
from cotune.codecs.rotated import Rotated
from cotune.core.gradients import Floats

# With more of its values live, leaving out a part's zeros costs more time than it saves bytes.
MOST_PACKED_SHARE = 0.75
# With more live than this, it is quicker to visit the zeros one by one than to mask all values.
LEAST_SPOTTED_SHARE = 0.95
# As `MOST_PACKED_SHARE`, for codecs that keep zeros anyway and serve fast links.
MOST_PACKED_SHARE_OF_FLOATS = 0.125
# With more, a matrix keeps its own factors, for what they have learnt from earlier steps.
MOST_CROPPED_SHARE = 0.25
# What the live values of a rung with feedback may get, out of the bytes that its zeros save.
FINER_BITS = (8, 4, 2)
# A prime, so that a glance at every so many values meets all columns.
GLANCE_STRIDE = 1021
# A glance at so many tells the live share to about a sixth of `MOST_PACKED_SHARE_OF_FLOATS`.
SURE_GLANCE = 256
# The least stretches of a gradient that are judged, and the values of each.
_GLANCED = 64


def needs_patterns(part: Part, values: Floats) -> bool:
    if not part.codec.keeps_zeros:
        return _live_share(values) < 1
    glance = values[::GLANCE_STRIDE]
    if len(glance) < SURE_GLANCE and _live_share(glance) <= MOST_PACKED_SHARE:
        glance = values
    return _live_share(glance) < MOST_PACKED_SHARE_OF_FLOATS


def is_sparse(gradient: Floats) -> bool:
    """Whether a sum of floats might leave out a tenth of it. In doubt, it might."""
    stretches = max(_GLANCED, 2 * len(gradient) // MOST_FLOATS)
    glance = gradient[:: len(gradient) // (stretches * _GLANCED) | 1] != 0
    each = min(_GLANCED, len(glance))
    live = glance[len(glance) % each :].reshape(-1, each).mean(axis=1)
    return bool((live < 2 * MOST_PACKED_SHARE_OF_FLOATS).mean() > 0.1)


def _live_share(values: Floats) -> float:
    return int(np.count_nonzero(values != 0)) / len(values)


def sparing_zeros(part: Part, bits: float, patterns: Sequence[Pattern]) -> Codec:
    """The codec for a part's values in one step. It never sends more than the part's own."""
    count = sum(pattern.count for pattern in patterns)
    share = count / sum(map(prod, part.shapes))
    if share > LEAST_SPOTTED_SHARE:
        return Spotted(part.codec, patterns)
    if share > MOST_PACKED_SHARE:
        return Masked(part.codec, patterns)
    if not part.codec.feedback:
        return Packed(flat_codec(bits, count), patterns)
    for finer in FINER_BITS:
        if (codec := Rotated(count, finer)).size <= part.codec.size:
            return Packed(codec, patterns)
    shape = patterns[0].live_shape
    if isinstance(part.codec, Factored) and share <= MOST_CROPPED_SHARE and prod(shape) == count:
        layout = layout_for(bits / share, shape)
        if layout and layout.size <= part.codec.size:
            return Packed(Factored(layout), patterns)
    return Masked(part.codec, patterns)


class Masked(Codec):
    """Sends the zeros too, and wipes whatever they decode as."""

    def __init__(self, codec: Codec, patterns: Sequence[Pattern]) -> None:
        self._codec, self._patterns, self.size = codec, patterns, codec.size

    def encode(self, values: Floats, seed: int) -> Bytes:
        return self._codec.encode(self._masked(values.copy()), seed)

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None:
        values = out if into is Into.REPLACE else np.empty_like(out)
        self._codec.decode(payload, values, Into.REPLACE)
        self._masked(values)
        if values is not out:
            write(values, out, into)

    def _masked(self, values: Floats) -> Floats:
        for pattern, place in zip(self._patterns, _places(self._patterns), strict=True):
            pattern.mask(values[place])
        return values


class Spotted(Masked):
    """The same for a few zeros, such as the one that a large matrix often has by chance."""

    def __init__(self, codec: Codec, patterns: Sequence[Pattern]) -> None:
        super().__init__(codec, patterns)
        places = zip(patterns, _places(patterns), strict=True)
        self._dead = np.concatenate([each.dead_positions() + at.start for each, at in places])

    def encode(self, values: Floats, seed: int) -> Bytes:
        if values[self._dead].any():  # A residual waits there.
            values = values.copy()
            values[self._dead] = 0
        return self._codec.encode(values, seed)

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None:
        kept = 0 if into is Into.REPLACE else out[self._dead]
        self._codec.decode(payload, out, into)
        out[self._dead] = kept


class Packed(Codec):
    """Sends the live values alone."""

    def __init__(self, codec: Codec, patterns: Sequence[Pattern]) -> None:
        self._codec, self.size = codec, codec.size
        counts = spans(pattern.count for pattern in patterns)
        self._tensors = list(zip(patterns, _places(patterns), counts, strict=True))
        self._count = counts[-1].stop

    def encode(self, values: Floats, seed: int) -> Bytes:
        return self._codec.encode(self._live(values), seed)

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None:
        if into is Into.REPLACE:
            out.fill(0)
            live = np.empty(self._count, np.float32)
        else:
            live = self._live(out)
        self._codec.decode(payload, live, into)
        for pattern, place, among_live in self._tensors:
            pattern.put(live[among_live], out[place])

    def _live(self, values: Floats) -> Floats:
        taken = [pattern.take(values[place]) for pattern, place, _ in self._tensors]
        return np.concatenate(taken) if taken[1:] else taken[0]


def _places(patterns: Sequence[Pattern]) -> list[slice]:
    return spans(prod(pattern.shape) for pattern in patterns)

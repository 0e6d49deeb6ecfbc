"""The passes over a tile in plain numpy: their definition, and the fallback for `_factors`.

A factor is a column times a row, both of small whole numbers, times a scale. On the wire it is the
scale in bfloat16, and then each vector from a new byte on. The levels 0, 1, -1, 2, -2 and so on are
that many zero bits, counted from none, and a one. So a level takes about 2 bits. Any bytes are
some factor.

Only its sender searches a tile, so processors may find different factors. All land them alike.
"""

from typing import TypeAlias

import numpy as np

from cotune.codecs.streaming import blocks
from cotune.core.gradients import Floats

# So many factors are sought in each pass over a tile.
GROUP, MOST_FACTORS = 4, 128
# Between levels, in root mean squares of the vector.
STEP, TOP_LEVEL = 1.25, 15
# A block that moves steadily is surveyed once in so many steps, and so is a row's gradient.
SURVEY_STEPS = 8
FLATTEST = 1 / 32
# Small updates leave holes by chance, but seldom in one row for so many steps on end.
HOLED_STEPS = 4
# As codes, from 2^-100 to 2^53.
SCALES = range(27 << 7, (180 << 7) + 1)
# Beyond these a search would leave the range of fp32.
LEAST_ENERGY, MOST_ENERGY, NEGLIGIBLE = 1e-24, 1e16, 1e-6
# The rows of a tile's books, which have a column for each of its rows:
#   its mean squared gradient; the share of its gradient that was zero; its last steps with a hole
STEEPNESS, IDLE, HOLED, BOOKS = range(4)

# A factor, its pod's weight in the mean, and whether that is this pod.
Term: TypeAlias = tuple[bytes, float, bool]


@np.errstate(all="ignore")
def search(
    own: Floats,
    agreed: Floats,
    width: int,
    ahead: tuple[Term, ...],
    gradient: Floats,
    books: Floats,
    turn: int,
    wanted: int,
    usual: float,
    stretch: float,
    /,
) -> tuple[list[tuple[float, bytes]] | None, float, float, float]:
    """Factors of the distance less those `ahead`, each after the energy that a byte of it removes.

    A row's energy is weighted by the root of its steepness, over the `usual` root. It also returns
    the plain energy, and the rows' mean root and idle share.

    A hole is a value that has not moved, though others in its row and its column have. No factor
    may touch it, so its row waits. If a row keeps having one, there are no factors.
    """
    distance = (own - agreed).reshape(-1, width)
    gradient, seen = gradient.reshape(-1, width), slice(turn, None, SURVEY_STEPS)
    slopes, mean = gradient[seen], books[STEEPNESS, seen]
    now = mean + blocks.STEEPNESS_GAIN * SURVEY_STEPS * (np.square(slopes).mean(1) - mean)
    np.copyto(mean, now * (now >= blocks.LEAST_MEAN), where=np.isfinite(now))
    books[IDLE, seen] = (slopes == 0).mean(1)
    energies, roots, moved = np.square(distance).sum(1), np.sqrt(books[STEEPNESS]), distance != 0
    is_holed = moved.any(1) & (moved.sum(1) < moved.any(0).sum())
    fits = not moved.any() or LEAST_ENERGY < energies.sum() < MOST_ENERGY
    books[HOLED] = is_holed * (books[HOLED] + 1)
    readings = float(energies.sum()), float(roots.mean()), float(books[IDLE].mean())
    if not fits or books[HOLED].max() >= HOLED_STEPS:
        return None, *readings
    is_far = energies > blocks.FAR_SHARE * np.square(agreed.reshape(-1, width)).sum(1)
    weights = (roots / usual).clip(np.where(is_far, 1, FLATTEST), 1 / NEGLIGIBLE)
    weights = (weights * (moved.any(1) & ~is_holed)).astype(np.float32)
    for factor, _, _ in ahead:
        distance -= np.outer(*_decoded(factor, *distance.shape))
    sizes = np.square(gradient).sum(1, keepdims=True)
    starts = np.where((sizes > LEAST_ENERGY) & (sizes < MOST_ENERGY), gradient, distance)
    return _factors(distance, starts, weights, energies * weights, wanted, stretch), *readings


def land(own: Floats, agreed: Floats, width: int, terms: tuple[Term, ...], /) -> None:
    """Moves the agreed weights by the terms' mean, and own by that less this pod's terms.

    Each product is exact, and they are added in order.
    """
    mean, mine = np.zeros((2, len(own) // width, width), np.float32)
    for factor, share, is_own in terms:
        left, right = _decoded(factor, *mean.shape)
        shared = (left * np.float32(share)).view(np.int32) & ~15
        mean += np.outer(shared.view(np.float32), right)
        if is_own:
            mine += np.outer(left, right)
    agreed -= (0 - mean).ravel()
    own -= (mine - mean).ravel()


def _factors(
    distance: Floats, starts: Floats, weights: Floats, needs: Floats, wanted: int, stretch: float
) -> list[tuple[float, bytes]]:
    """By one power iteration. Each row is then fitted to its rounded column.

    It starts from the neediest rows' gradients, which lean toward where the loss is steep.
    """
    found, total = [], needs.sum()
    for _ in range(0, wanted, GROUP):
        rows = [first + GROUP * needs[first::GROUP].argmax() for first in range(GROUP)]
        needs[rows] = 0
        lefts = _orthonormal(_orthonormal(starts[rows]) @ distance.T)
        for left in _orthonormal(_orthonormal(lefts * weights @ distance) @ distance.T):
            left = _rounded(left) * (weights > 0)
            right = _rounded(fitted := left * weights @ distance)
            scale = (along := fitted @ right) / (left * weights @ left * (right @ right))
            code = (int(np.float32(scale * stretch).view(np.uint32)) + 0x8000) >> 16
            if along * scale > NEGLIGIBLE * total and code in SCALES:
                factor = code.to_bytes(2, "little") + _packed(left) + _packed(right)
                found.append((float(along * scale) / len(factor), factor))
                distance -= np.outer(scale * left, right)
    return found


def _orthonormal(vectors: Floats) -> Floats:
    """One that adds nothing to those before it becomes zero."""
    for number, vector in enumerate(vectors):
        least = max(NEGLIGIBLE**2 * (vector @ vector), 1e-36)
        for other in vectors[:number]:
            vector -= vector @ other * other
        vector *= left**-0.5 if (left := vector @ vector) > least else 0
    return vectors


def _rounded(vector: Floats) -> Floats:
    step = max(STEP * np.sqrt(np.square(vector).mean()), np.abs(vector).max() / TOP_LEVEL)
    return np.rint(vector / step) if step > 1e-30 else np.zeros_like(vector)


def _packed(levels: Floats) -> bytes:
    ends = np.cumsum(1 + 2 * np.abs(levels.astype(int)) - (levels > 0))
    return np.packbits(np.bincount(ends - 1), bitorder="little").tobytes()


def _decoded(factor: bytes, rows: int, width: int) -> tuple[Floats, Floats]:
    """The column, times the scale, and the row."""
    left, right = np.zeros(rows, np.float32), np.zeros(width, np.float32)
    code, rest = int.from_bytes(factor[:2], "little"), np.frombuffer(factor[2:], np.uint8)
    for levels in (left, right) if code in SCALES else ():
        marks = np.flatnonzero(np.unpackbits(rest, bitorder="little"))[: len(levels)]
        runs = (np.diff(marks, prepend=-1) - 1) % 32
        levels[: len(runs)] = np.where(runs % 2, (runs + 1) // 2, -(runs // 2))
        rest = rest[marks[-1] // 8 + 1 :] if len(marks) == len(levels) else rest[:0]
    return left * np.uint32(code << 16 if code in SCALES else 0).view(np.float32), right

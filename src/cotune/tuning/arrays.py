"""Array types and the grid of settings that tuning works on."""

from collections.abc import Iterable
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from cotune.core.configuration import FULL_BITS, Setting
from cotune.core.kinds import KINDS

Reals = NDArray[np.float64]
Indices = NDArray[np.intp]
Mask = NDArray[np.bool_]

# For each value, and fewer than any other setting sends.
_HASH_BITS = 1e-4


def knobs(settings: Iterable[Setting]) -> Reals:
    """A row for each setting: the logarithm of each knob, signed so that more is bolder.

    Bits that are summed and bits that are streamed do different harm, so each is a knob.
    """
    rows = [
        (1 / s.gradient_bits, s.accumulation, FULL_BITS / s.step_bits * s.kind.sends_weights or 1)
        for s in settings
    ]
    return np.log(np.array(rows, dtype=np.float64).reshape(-1, 3), dtype=np.float64)


BITS, ACCUMULATION, STREAMING = range(3)


def code(setting: Setting) -> float:
    """Equal for settings that train alike, in every process, which a string's hash is not."""
    landing = setting.lateness * bool(setting.landing)
    return hash((setting.bits, setting.accumulation, setting.local_steps, landing))


class Grid:
    """Some settings in a fixed order, as arrays. They need not fill a rectangle."""

    def __init__(self, settings: Iterable[Setting]) -> None:
        self.settings = tuple(sorted(set(settings)))
        self.index = {setting: index for index, setting in enumerate(self.settings)}
        self.knobs = knobs(self.settings)
        rows = [(each.bits, each.accumulation) for each in self.settings]
        self.bits, self.accumulation = np.array(rows, dtype=float).T
        kinds = [each.kind for each in self.settings]
        self.of_kind = {kind: np.array([each is kind for each in kinds]) for kind in KINDS}
        self.pods_differ: Mask = np.array([each.pods_differ for each in kinds])
        self.sends_weights: Mask = np.array([each.sends_weights for each in kinds])
        self.keeps_off: Mask = np.array([each.keeps_off_spine for each in kinds])
        self.rests: Mask = np.array([each.rests for each in kinds])
        # Of a streamed step's bits, the share that the next step waits for.
        self.on_time: Reals = np.array([each.parts()[0] / each.bits for each in self.settings])
        # The ways to ask less of a link: the logarithms of two, and a later landing.
        lateness = [each.lateness for each in self.settings]
        sent_bits = np.where(self.keeps_off, _HASH_BITS, self.bits)
        self.thrift: Reals = np.c_[-np.log(sent_bits), np.log(self.accumulation), lateness]
        summed_bits = [each.gradient_bits for each in self.settings]
        self.rungs, self.rung_of = np.unique(summed_bits, return_inverse=True)

    def __len__(self) -> int:
        return len(self.settings)


@lru_cache(maxsize=32)
def shared_grid(settings: tuple[Setting, ...]) -> Grid:
    """Most of a fleet's jobs offer the same settings."""
    return Grid(settings)

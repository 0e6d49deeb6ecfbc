"""How the report draws a setting: a band for each of its knobs. `str(setting)` is its text."""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from cotune.core.configuration import LANDINGS, Setting
from cotune.core.kinds import KINDS


class Knob(NamedTuple):
    read: Callable[[Setting], float]
    label: str
    # The hue of the lightest shade and of the darkest, in degrees. Darker means fewer bytes.
    hues: tuple[float, float]
    darker_is_lower: bool = False
    # It gets no band while no job has another value.
    unused: float | None = None
    # By value, where that is a place in a list.
    names: tuple[str, ...] = ()

    def text(self, value: float) -> str:
        return self.names[int(value)] if self.names else f"{value:g}"


KNOBS = (
    Knob(lambda it: KINDS.index(it.kind), "kind", (60, 20), names=tuple(it.name for it in KINDS)),
    Knob(lambda it: it.step_bits, "bits", (175, 275), darker_is_lower=True),
    Knob(lambda it: it.accumulation, "accumulation", (100, 30)),
    Knob(lambda it: it.lateness, "streaming", (350, 310), unused=0, names=("off", *LANDINGS)),
)


def colours(settings: Iterable[Setting]) -> dict[Knob, dict[float, str]]:
    """For each knob in use, shades from light to dark, evenly spaced to the eye."""
    settings, found = set(settings), {}
    for knob in KNOBS:
        values = {*map(knob.read, settings)}
        if values - {knob.unused}:
            found[knob] = {
                value: _shade(knob, index / (len(values) - 1) if len(values) > 1 else 0.5)
                for index, value in enumerate(sorted(values, reverse=knob.darker_is_lower))
            }
    return found


def _shade(knob: Knob, depth: float) -> str:
    hue = knob.hues[0] + depth * (knob.hues[1] - knob.hues[0])
    return f"oklch({0.91 - 0.52 * depth:.2f} {0.08 + 0.07 * depth:.2f} {hue:.0f})"

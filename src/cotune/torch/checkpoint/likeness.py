"""Which of the script's objects are the same on all ranks, by their hashes after some steps.

A rank whose own copy is out of date needs to know. If the object is the same everywhere, as a
moving average is, another rank's copy is the right one. If not, it is the wrong one. So it takes
another's only if that rank once held just what it holds, or held before some steps that the job
has dropped. Then nothing of its own can be lost.
"""

from collections import deque
from collections.abc import Mapping

Digests = Mapping[str, int]
# By step, and then by rank.
Samples = dict[int, dict[int, Digests]]

# One more than a comparison needs, as a replacement begins with another rank's samples.
_RANKS_KEPT = 3
_STEPS_KEPT = 96
# A rank that a generation leaves behind is at most so many steps from its end.
_LAST_STEPS, _FORMS_KEPT = 4, 256


class Likeness:
    def __init__(self) -> None:
        self.samples: Samples = {}

    def add(self, samples: Samples) -> None:
        for step, by_rank in samples.items():
            known = self.samples.get(step, {}) | by_rank
            self.samples[step] = dict(list(known.items())[:_RANKS_KEPT])
        self.samples = dict(sorted(self.samples.items())[-_STEPS_KEPT:])

    def forget_after(self, step: int) -> None:
        self.samples = {at: its for at, its in self.samples.items() if at <= step}

    def has_differed(self, name: str) -> bool:
        """Between any two ranks that can be compared."""
        return any(
            len({digests[name] for digests in by_rank.values() if name in digests}) > 1
            for by_rank in self.samples.values()
        )


class Trail:
    """The forms that this rank's objects have had wherever another rank may have stopped."""

    def __init__(self) -> None:
        # Hashes by name, the oldest first.
        self.kept: dict[str, list[int]] = {}
        self._recent: deque[Digests] = deque(maxlen=_LAST_STEPS)
        # The same, mixed with their steps: of this generation, and of the last that had any.
        self._dated: deque[Digests] = deque(maxlen=_LAST_STEPS)
        self._ended: list[Digests] = []

    def step(self, step: int, digests: Digests) -> None:
        self._recent.append(digests)
        self._dated.append({name: digest ^ step for name, digest in digests.items()})

    def end_generation(self) -> None:
        if self._dated:
            self._ended = list(self._dated)
            self._dated.clear()
            self.keep(self._ended[-1])

    def earlier_ends(self, name: str) -> list[int]:
        """One is in the trail of a rank that ended the generation sooner, with the same object."""
        steps = list(self._dated) or self._ended
        return [digests[name] for digests in steps[:-1] if name in digests]

    def keep(self, now: Digests) -> None:
        for digests in *self._recent, now:
            for name, digest in digests.items():
                earlier = (it for it in self.kept.get(name, ()) if it != digest)
                self.kept[name] = [*earlier, digest][-_FORMS_KEPT:]
        self._recent.clear()

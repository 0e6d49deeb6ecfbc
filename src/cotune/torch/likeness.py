"""Which of a script's generators are alike on all ranks, so that one rank's will do for another.

A script may seed them at any time, so the ranks compare them in every step.
"""

from collections.abc import Mapping
from itertools import islice

import msgspec
import numpy as np
import xxhash

from cotune.core.gradients import Floats
from cotune.torch.generators import Generators, States

# A sum of such digits is exact in fp32 over 4,096 workers.
_DIGIT = 4096
# A vote has two digits for the state of each of the first generators, and two for its start.
_COMPARED = 12
VOTE_LENGTH = 4 * _COMPARED


def hashes(states: States) -> dict[str, int]:
    return {name: xxhash.xxh32_intdigest(state) for name, state in states.items()}


class Likeness(msgspec.Struct):
    # For each generator, a hash of its state as this process began its loop.
    starts: dict[str, int] = {}
    # Whether it was alike when the ranks last compared it. Absent if that showed nothing.
    verdicts: dict[str, bool] = {}

    def is_alike(self, name: str, starts: Mapping[str, int], was_compared: bool) -> bool:
        """With the generator of a rank that has these starts, and that may be new to the job."""
        began_alike = starts.get(name, -1) == self.starts.get(name)
        return self.verdicts.get(name, began_alike) and (began_alike or was_compared)


class Comparison:
    """A step is `vote`, and then `count` with the sum of the workers' votes."""

    def __init__(self, generators: Generators, workers: int) -> None:
        self._generators, self._workers = generators, workers
        self.likeness = Likeness()
        self._names: list[str] = []
        self._vote = np.zeros(VOTE_LENGTH, np.float32)
        self.start()

    def start(self) -> None:
        self.likeness = Likeness(hashes(self._generators.capture()), self.likeness.verdicts)

    def take_verdicts(self, saved: Likeness) -> None:
        self.likeness = Likeness(self.likeness.starts, saved.verdicts)

    def vote(self) -> Floats:
        self._names = [*islice(self._generators.names, _COMPARED * (self._workers > 1))]
        digits: list[int] = []
        for name, now in hashes(self._generators.capture(self._names)).items():
            for number in now, self.likeness.starts.get(name, 0):
                digits += divmod(xxhash.xxh32_intdigest(name.encode(), number) % _DIGIT**2, _DIGIT)
        self._vote = np.array(digits + [0] * (VOTE_LENGTH - len(digits)), np.float32)
        return self._vote

    def count(self, votes: Floats, voters: int) -> None:
        agreed = (votes == self._vote * voters).reshape(-1, 2, 2).all(2).tolist()
        verdicts = dict(self.likeness.verdicts)
        for name, (is_alike, began_alike) in zip(self._names, agreed, strict=False):
            if is_alike:  # That says nothing of an absent rank's.
                verdicts |= {name: True} if voters == self._workers else {}
            elif began_alike:
                verdicts[name] = False
            else:  # Some ranks may still share it, as those of a pod do. Their starts tell.
                verdicts.pop(name, None)
        self.likeness = Likeness(self.likeness.starts, verdicts)

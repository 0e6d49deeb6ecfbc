"""What a pod had not landed when the others went on without it, as after a pause.

The others note the last step that they landed with it. If it comes back from just there, it takes
their state, but keeps its distance aside, and the next settling lands that at its old share.
"""

from collections.abc import Sequence
from typing import NamedTuple

from torch import Tensor

from cotune.codecs.streaming import Piece, Stream
from cotune.torch.methods.weights import PodWeights


class Landing(NamedTuple):
    step: int
    # The digests of the agreed weights.
    before: int
    after: int


class Absence(NamedTuple):
    last: Landing
    share: float


class Debt(NamedTuple):
    absence: Absence
    # What is to be added to the agreed weights. It is right for these shards.
    move: Tensor
    shards: Sequence[int]


class Posted(NamedTuple):
    """This pod's pieces that land with the step under way, for the shards that this worker has."""

    pieces: Sequence[Piece] = ()
    shards: Sequence[int] = ()


class Remains(NamedTuple):
    """What a worker held before a restore."""

    pod: int
    step: int
    digest: int
    weights: PodWeights
    stream: Stream
    posted: Posted

    def debt(self, absence: Absence) -> Debt | None:
        """It uses them up. An update for a later step is left out, as the others have redone it."""
        last, weights, shards = absence.last, self.weights, self.posted.shards
        if (self.step, self.digest) == (last.step, last.after):
            own, shards = weights.committed, range(self.stream.shards)
        elif (self.step + 1, self.digest) == (last.step, last.before) and shards:
            self.stream.land(self.posted.pieces, (), {self.pod: 0.0})
            own = weights.own
        else:
            return None
        return Debt(absence, own.whole.sub_(weights.agreed.whole).mul_(absence.share), shards)

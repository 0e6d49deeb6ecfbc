"""Keeps a job exact while its weights are being remade, as in the first steps of a model of tables.

Each pod's optimizer then takes another way, at any bits, and too flat a loss hides that from the
drift. The *travel* is the square of the weights' last 16 steps, over their own. journal/drift.md
has the runs behind each number.
"""

from collections import deque
from collections.abc import Sequence

from torch import Tensor
from torch.optim import Optimizer

from cotune.torch.tensors.memory import local
from cotune.torch.update.caution import sample_of
from cotune.torch.update.matching import SMALL_COUNT
from cotune.torch.update.optimizers import has_long_momentum, has_short_memory

# The weights are sampled at every so many steps, and compared with so many samples before.
_EVERY, _SPAN = 8, 2
# The travel at which a job may begin to stream, over the harm that its owner allows. A short
# momentum covers it in longer steps, and has half.
_BUDGET = 5.0
# Going back has a cost, so it streams on at up to so many times that.
_SLACK = 2.0
# A short second moment follows each pod's heavy tails. No reading shows this, and no bits mend it.
_SMALL_COUNTS_HARM = 0.06
# Momentum overshoots for a while after a switch, so a job with no more steps left does not begin.
FEWEST_LEFT = 64


class Travel:
    def __init__(self, weights: Sequence[Tensor], optimizer: Optimizer) -> None:
        self._optimizer = optimizer
        self._weights = [each for each in weights if local(each).numel()]
        self.start_over()

    def start_over(self) -> None:
        """The job has gone to another step, of which no reading so far says anything."""
        self._samples = deque[list[Tensor]](maxlen=_SPAN + 1)
        self._steps, self._counts, self.reading = 0, 0.0, 0.0
        # None until it has two samples.
        self.allows_streaming: bool | None = None

    def observe(self, pod_count: float, allowance: float, streams: bool) -> None:
        """After each applied step, while the model holds the weights that all pods agree on."""
        self._steps, self._counts = self._steps + 1, self._counts + pod_count
        if self._steps % _EVERY:
            return
        self._samples.append([*map(sample_of, self._weights)])
        sizes = (local(each).numel() for each in self._weights)
        parts = [*map(_part, sizes, self._samples[0], self._samples[-1])]
        self.reading = sum(a * b for a, b in parts) / (sum(a for a, _ in parts) or 1)
        if span := len(self._samples) - 1:
            self.reading *= (_SPAN / span) ** 2
            budget = _BUDGET if has_long_momentum(self._optimizer) else _BUDGET / 2
            self.allows_streaming = self.reading <= budget * allowance * (_SLACK if streams else 1)
            if self._counts < SMALL_COUNT * self._steps and has_short_memory(self._optimizer):
                self.allows_streaming &= allowance >= _SMALL_COUNTS_HARM


def _part(size: int, old: Tensor, new: Tensor) -> tuple[float, float]:
    """How many of a tensor's values move, and its travel. A table's idle rows must hide nothing."""
    squares = (new - old).square()
    if not (total := float(squares.sum())) > 0:
        return 0.0, 0.0
    # For normal noise it is 1.
    evenness = 3 / len(squares) / float((squares / total).square().sum())
    return size * min(evenness, 1.0), total / max(float(new @ new), total)

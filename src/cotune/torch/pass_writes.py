"""Keeps the weights alike if each pass writes to them, and ranks make unequal numbers of passes.

It does nothing until such a step has ended with different weights, which would fail the job. That
step is done again. From then on no rank gets fewer passes than the owner's, and one that stands in
for another makes that rank's passes from the weights with which the step began.
"""

from collections.abc import Mapping

from torch import Tensor

from cotune.torch.tensors.memory import are_equal

# The lead's new quotas hold only from the step after the next.
_TRIES = 3


class PassWrites:
    def __init__(self) -> None:
        self.are_seen = False
        # In a row. It is the same on all ranks.
        self.tries = 0
        self.begin({}, 0)

    def begin(self, start: Mapping[Tensor, Tensor], own_passes: int) -> None:
        """`start` has copies of the weights that a pass may write to."""
        self._start, self._own_passes, self._passes = start, own_passes, 0
        self._final: dict[Tensor, Tensor] = {}

    def before_pass(self) -> None:
        done, self._passes = self._passes, self._passes + 1
        if not (self.are_seen and self._own_passes and done) or done % self._own_passes:
            return
        if done == self._own_passes:
            written = (it for it, old in self._start.items() if not are_equal(it, old))
            self._final = {it: it.detach().clone() for it in written}
        put_back(self._start)

    def end(self) -> None:
        final, self._final = self._final, {}
        put_back(final)

    def try_again(self) -> bool:
        """The step has left the ranks with different weights."""
        self.are_seen, self.tries = True, self.tries + 1
        return self.tries <= _TRIES

    def take_back(self) -> None:
        put_back(self._start)


def put_back(copies: Mapping[Tensor, Tensor]) -> None:
    for weight, old in copies.items():
        if not are_equal(weight, old):
            weight.data.copy_(old)

"""Leads back from local steps to ordinary ones, for which all workers need one optimizer state."""

from typing import Any

import numpy as np
from xxhash import xxh32_intdigest

from cotune.core.configuration import FULL_BITS
from cotune.core.gradients import Floats
from cotune.torch.learner import Learner
from cotune.torch.lookahead import is_stock
from cotune.torch.parcel import Parcel
from cotune.torch.tally import DIGITS, digits_agree, spread
from cotune.worker.trainer import Commit, Contribution, Sending

# Rounds an optimizer's moments, and keeps their signs.
STATE_BITS = 16.0


class Reunion:
    """Make it as local steps begin. In the end, all take the lead's optimizer state.

    So too with what the script keeps, if that was the same on all ranks at first: it may have
    followed a pod's own loss since, and may set the rate.
    """

    def __init__(self, learner: Learner[Any]) -> None:
        self._learner = learner
        self._fingerprints = {
            name: spread(xxh32_intdigest(packed))
            for name, packed in learner.state.pack_script_parts().items()
        }
        self._alike: list[str] = []
        self.parcel: Parcel | None = None

    def fingerprints(self) -> Floats:
        return np.array(list(self._fingerprints.values()), np.float32).reshape(-1)

    def compare(self, summed: Floats, workers: int) -> None:
        sums = zip(self._fingerprints, summed.reshape(-1, 2 * DIGITS), strict=True)
        self._alike = [name for name, each in sums if digits_agree(each, workers)]

    def send(self, bits: float, leads: bool) -> Sending:
        learner, state = self._learner, self._learner.state
        if self.parcel is None:
            parts = state.pack_script_parts()
            tree = state.optimizer.state_dict(), {name: parts[name] for name in self._alike}
            self.parcel = Parcel(tree if leads else None)
        offer = self.parcel.fill(learner.gradients.local)
        # Another maker's optimizer may hold a copy of the weights.
        may_round = bits < FULL_BITS and is_stock(learner.updater.schedule.optimizer)
        contribution = Contribution(np.empty(0, np.float32), True, 0.0, offer)
        return Sending(contribution, STATE_BITS if may_round else FULL_BITS, stepping=False)

    def take(self, commit: Commit) -> bool:
        """True once all workers are alike again."""
        assert self.parcel
        learner = self._learner
        if (tree := self.parcel.take(learner.gradients.total, commit.offer)) is None:
            return False
        learner.state.optimizer.load_state_dict(tree[0])
        learner.state.adopt_script_parts(tree[1])
        learner.forget()
        return True

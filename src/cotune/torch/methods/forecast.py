"""A step's news, told before its backward pass, so that it crosses the spine meanwhile.

The counts, the loss and the buffers are known by then. That the gradient will be finite, and that
nothing else will change, is a guess. So a forecast is told only after a run of them has come true.
"""

import math

from cotune.torch.learner import Offer
from cotune.torch.methods.news import Update
from cotune.torch.update.buffers import Offered
from cotune.torch.update.tally import Tally

REHEARSALS, REHEARSALS_AFTER_A_MISS = 4, 100


class Forecasts:
    def __init__(self) -> None:
        self._rehearsals = REHEARSALS
        self._last: Update | None = None
        # Of the step under way.
        self._made: tuple[Tally, Offer] | None = None
        self._is_told = False

    def make(self, tally: Tally, offer: Offer) -> Update | None:
        """What to tell of the update, with the last step's norm; None to tell nothing."""
        is_usual = tally.more and tally.count > 0 and math.isfinite(tally.loss)
        self._made = (tally, offer) if is_usual else None
        self._is_told = bool(is_usual and self._last and not self._rehearsals)
        return self._last if self._is_told else None

    def check(self, update: Update, tally: Tally, offer: Offer) -> Offered:
        """Against the step as it went. Returns the changes to buffers that were not told."""
        made, self._made = self._made, None
        is_usual = update.applied and not update.needs_one_model
        self._last = update if is_usual else None
        if not made:
            return {}
        told = made[1].buffers
        untold = {key: value for key, value in offer.buffers.items() if told.get(key) != value}
        is_true = is_usual and not untold and made[0].stop == tally.stop
        self._rehearsals = max(self._rehearsals - 1, 0) if is_true else REHEARSALS_AFTER_A_MISS
        return untold if self._is_told else {}

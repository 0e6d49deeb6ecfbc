"""Lends the exchange's memory to the script as `.grad`, and sees whether it has kept any."""

import weakref
from collections.abc import Callable

import numpy as np
import torch
from torch import Tensor

from cotune.core.gradients import Floats
from cotune.transport.segments import Window, locate


class Lender:
    """What the script keeps must stay at its address, as an array may view it."""

    def __init__(self, give_up: Callable[[], None]) -> None:
        """`give_up` has the owner of lent private memory take other memory in its place."""
        self._give_up = give_up
        self._window: Window | None = None
        self._loan: Callable[[], Floats | None] | None = None
        self._lent: Callable[[], Floats | None] = lambda: None

    def lend(self, values: Floats) -> Tensor:
        """Others have mapped a segment, so that is lent at another address, which can leave it."""
        seen = values
        if locate(values):
            self._window = self._window or Window(values.nbytes)
            self._window.alias(values)
            seen = self._window.bytes.view(np.float32)
        # Every tensor, array or storage over the loan keeps this very object alive.
        self._loan = weakref.ref(loan := seen[: len(values)])
        self._lent = weakref.ref(values)
        return torch.from_numpy(loan)

    def lent_for(self, values: Floats) -> Floats:
        """The array through which the script sees these values, if it does; or else they."""
        loan = self._loan() if self._loan and self._lent() is values else None
        return values if loan is None else loan

    def recall(self) -> bool:
        """Before the memory is written again. True if some of it had to be left to its holder."""
        loan, self._loan = self._loan, None
        if not loan or loan() is None:
            return False
        if self._window:
            self._window.keep()
        self._window = None
        self._give_up()
        return True

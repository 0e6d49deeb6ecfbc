"""Gives a slow worker's samples to others, once a trial has shown that the script cannot tell.

In the trial, a copy of each worker whose size is to change computes some samples as one batch, and
as two. journal/slow-workers.md says what that catches.
"""

import logging
from collections import deque
from collections.abc import Callable, Sequence
from enum import IntEnum
from math import isclose
from typing import Any, Generic, TypeAlias

import torch
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode

from cotune.torch.data import dry_run
from cotune.torch.data.batches import Batches
from cotune.torch.source import Batch, Sizes

# A loss may gain a term as training goes on, so a trial holds for only so many steps.
STEPS_VOUCHED_FOR = 256
# Relative. Rounding flips a few ReLUs, which moves a gradient far more than a loss.
LOSS_ROUNDING, GRADIENT_ROUNDING = 1e-5, 2e-3
# A tensor whose gradient is under this share of the whole may hold nothing but rounding.
FAINT = 1e-3
# A trial is given up after this many seconds, and this many times a step's compute.
_PATIENCE_S, _PATIENCE = 10.0, 8

# Sizes by rank, and the number of the period for which they are vouched.
_Order: TypeAlias = tuple[tuple[int, ...], int]

_log = logging.getLogger(__name__)


class Verdict(IntEnum):
    """The copy's exit code. Any other is a failure."""

    # Its loss and count are sums over the samples.
    SUMS = 70
    # Its loss is a mean, with a count that is the same at any size.
    AVERAGES = 71


class Resizer(Sizes, Generic[Batch]):
    """Its `sizes` follow from the lead's orders and the tallies, and so are alike on all ranks."""

    def __init__(self, batches: Batches[Batch], rank: int, is_allowed: bool) -> None:
        self._batches, self._rank = batches, rank
        self._usual = batches.resizable if is_allowed else 0
        # Of this rank's trials, by size and period. A slow worker's sizes go back and forth.
        self._verdicts: dict[tuple[int, int] | None, int] = {}
        self._averages = False
        self.forget()

    def forget(self) -> None:
        self.resizable, self.sizes = self._usual, ()
        self._proven: _Order = (), 0
        self._ordered: _Order = (), 0

    def begin(self, ordered: tuple[int, ...], step: int) -> None:
        """New sizes are tried in one step, and used from the next."""
        self._ordered = ordered, step // STEPS_VOUCHED_FOR if ordered else 0
        if not ordered:
            self._proven = self._ordered
        self.sizes = self._proven[0]

    def fork(
        self, parameters: Sequence[Tensor], has_traces: Callable[[], object]
    ) -> "Trial | None":
        """Makes any trial that is due, and waits for it. Only the copy is given one."""
        if not self._wanted or self._wanted in self._verdicts:
            return None
        verdict = dry_run.fork(_PATIENCE_S + _PATIENCE * self.compute_s)
        if verdict is not None:
            self._verdicts[self._wanted] = verdict
            return None
        part, whole = sorted((self._wanted[0], self._usual))
        batches = self._batches.whole_and_parts(whole, part)
        return Trial(batches, (part / whole, 1 - part / whole), parameters, has_traces)

    @property
    def objects(self) -> bool:
        return bool(self._wanted) and self._verdicts.get(self._wanted) not in list(Verdict)

    def conclude(self, objections: float, epoch_ends: bool) -> None:
        """At an epoch's end, a rank may have had no batch to try."""
        if not objections:
            if self._wanted:
                self._averages = self._verdicts.get(self._wanted) == Verdict.AVERAGES
            self._proven = self._ordered
        elif not epoch_ends:
            if self.resizable and self._rank == 0:
                _log.warning("a worker is slow, but the script needs its batch size, so all wait")
            self.resizable, self._proven = 0, ((), 0)

    def weight(self, share: float) -> float:
        """For the loss and count of a micro-batch with this share of the usual size."""
        return share if share != 1 and self._averages else 1.0

    @property
    def load(self) -> float:
        return self.sizes[self._rank] / self._usual if self.sizes else 1.0

    @property
    def _wanted(self) -> tuple[int, int] | None:
        """The size that this rank must vouch for in this step, and for which period."""
        sizes, period = self._ordered
        is_due = self._ordered != self._proven and sizes[self._rank] != self._usual
        return (sizes[self._rank], period) if is_due else None


class Trial:
    """In the copy. The script computes `batches`: a whole, and then its parts, with `shares`."""

    def __init__(
        self,
        batches: Sequence[Any],
        shares: Sequence[float],
        parameters: Sequence[Tensor],
        has_traces: Callable[[], object],
    ) -> None:
        self.batches, self._shares = batches, deque(shares)
        self._parameters, self._has_traces = parameters, has_traces
        self._gradients: list[Tensor | None] = [None] * len(parameters)
        self._sizes: Tensor | None = None
        self._loss = self._count = self._parts_loss = self._parts_count = 0.0
        for parameter in parameters:
            (parameter._post_accumulate_grad_hooks or {}).clear()
        _NoDropout().__enter__()  # type: ignore[no-untyped-call]
        torch.zeros(())  # The mode's first use may import something.
        dry_run.open_nothing_more()

    def backward(self, loss: Tensor, count: float) -> None:
        """The parts' gradients are taken from the whole's. After the last, the copy ends."""
        if self._sizes is None:
            self._add_gradient(loss)
            self._loss, self._count, self._sizes = loss.item(), count, self._norms()
            return
        share, averages = self._shares.popleft(), count == self._count
        weight = share if averages else 1.0
        self._add_gradient(-weight * loss)
        self._parts_loss += weight * loss.item()
        self._parts_count += weight * count
        if not self._shares:
            verdict = Verdict.AVERAGES if averages else Verdict.SUMS
            dry_run.leave(verdict if self._adds_up(self._sizes) else dry_run.FAILED)

    def _add_gradient(self, loss: Tensor) -> None:
        """Between passes the script must find no `.grad`, as it may clear them."""
        for parameter, gradient in zip(self._parameters, self._gradients, strict=True):
            parameter.grad = gradient
        loss.backward()  # type: ignore[no-untyped-call]
        self._gradients = [parameter.grad for parameter in self._parameters]
        for parameter in self._parameters:
            parameter.grad = None

    def _adds_up(self, sizes: Tensor) -> bool:
        rounding = GRADIENT_ROUNDING * sizes.clamp(min=FAINT * sizes.norm())
        return (
            bool((self._norms() < rounding).all())
            and isclose(self._parts_loss, self._loss, rel_tol=LOSS_ROUNDING)
            and isclose(self._parts_count, self._count, rel_tol=LOSS_ROUNDING)
            and not self._has_traces()
        )

    def _norms(self) -> Tensor:
        norms = (0.0 if it is None else float(it.to_dense().norm()) for it in self._gradients)
        return torch.tensor(list(norms))


class _NoDropout(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """A sample's mask would depend on its place. Any other chance fails the trial."""

    def __torch_dispatch__(self, func: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **kwargs or {})
        return result.fill_(1) if func is torch.ops.aten.bernoulli_.float else result

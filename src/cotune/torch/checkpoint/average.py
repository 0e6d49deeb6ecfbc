"""A streaming job may show its script a running average of the weights that it trains.

At a constant rate those wander about the best ones, so their average reaches a target sooner.
journal/averaged-weights.md has the figures. A checkpoint holds both sets: its model is the one that
the script saw.

A job that has reached its target ends with the weights that its script judged. So those stand in an
average's place too, wherever a settling or a step moves the model before all ranks have heard.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, Literal

import torch
from torch import Tensor

from cotune.torch.tensors.hashes import Hashed

# The average spans about this share of the steps so far, and no more than so many.
_SPAN, _MOST_STEPS = 16, 128

Kind = Literal["latest", "average"]


def gain_at(step: int) -> float:
    """How far that step moves the average toward the latest weights. It is 1 at the first."""
    return max(_SPAN / (step + _SPAN - 1), 1 / _MOST_STEPS)


class Average:
    """Keeps the set that the model does not hold, from a load until the next step has ended.

    That set lapses if the script writes to the weights.
    """

    def __init__(self, weights: Sequence[Tensor], digest: Callable[[], int]) -> None:
        self._weights, self._digest = weights, digest
        # The job ends only at a target that its script judges.
        self.is_wanted = False
        # Its script judges a target, whatever else may end it.
        self.is_judged = False
        # A streaming worker sets this. It gives the latest weights while the model has the average.
        self.latest: Callable[[], Mapping[Tensor, Tensor]] = dict
        self._kind: Kind = "average"
        self._kept: dict[Tensor, Tensor] = {}
        self._seen = 0

    def tree(self) -> dict[str, Any]:
        latest = self.latest()
        kind, held = ("latest", latest) if latest else (self._kind, self._unless_written())
        numbered = {n: held[it] for n, it in enumerate(self._weights) if it in held}
        return {kind: numbered} if held else {}

    def digests(self) -> set[int]:
        """Of the model, and of what a load of this state may put in its place."""
        if not (latest := self.tree().get("latest")):
            return {self._digest()}
        loaded = [
            torch.empty_like(it).copy_(latest[n]) if n in latest else it
            for n, it in enumerate(self._weights)
        ]
        return {self._digest(), Hashed(loaded).digest()}

    def load(self, tree: Mapping[str, Any]) -> None:
        """Once the model has been loaded."""
        self._kind = "latest" if "latest" in tree else "average"
        saved = tree.get(self._kind, {}).items()
        # A streaming pod copies the latest weights to its own memory at once.
        lasts = self._kind == "average" or not tree.get("stream")
        self._kept = {self._weights[n]: it.to(torch.float32, copy=lasts) for n, it in saved}
        self._seen = self._digest() if self._kept else 0

    def kept(self, kind: Kind) -> Mapping[Tensor, Tensor]:
        return self._kept if kind == self._kind else {}

    def keep(self, judged: Mapping[Tensor, Tensor]) -> None:
        """A copy of the weights that are about to move. Call `follow` once they have."""
        self._kind, self._kept = "average", dict(judged)

    def follow(self, digest: int) -> None:
        """The job itself has moved the model's weights, to those."""
        self._seen = digest

    def before_landing(self, tree: dict[str, Any], moves: Sequence[Mapping[int, Tensor]]) -> None:
        """Of a state that was saved with no settling, once its model has been loaded."""
        if self.is_judged and any(moves) and not tree.keys() & {"latest", "average"}:
            tree["average"] = {n: self._weights[n].data.clone() for n in set().union(*moves)}

    def notice_writes(self) -> None:
        """Between steps."""
        self._kept = self._unless_written()

    def _unless_written(self) -> dict[Tensor, Tensor]:
        return self._kept if self._kept and self._digest() == self._seen else {}

    def drop(self, kind: Kind) -> None:
        if kind == self._kind:
            self._kept = {}

    @contextmanager
    def shown(self) -> Iterator[None]:
        """For an evaluation that a load has left owing, which is of the model that was saved."""
        self.notice_writes()
        is_kept = bool(self.kept("average"))
        self.show("average")
        yield
        if is_kept:
            self.notice_writes()
            self.show("latest")

    def show(self, kind: Kind) -> None:
        """If that set is kept, it changes places with the model's."""
        if not self.kept(kind):
            return
        for weight, other in self._kept.items():
            self._kept[weight] = weight.data.to(torch.float32, copy=True)
            weight.data.copy_(other)
        self._kind, self._seen = "latest" if kind == "average" else "average", self._digest()

"""How the workers of a generation agree on its last step, with no clock and no lead.

A worker that halts casts no further vote. A step needs the votes of all, so the last that any can
apply is the least of their last votes. They find that along the vote tree, and in the same way
that all have applied it. Until then, each keeps its links open for the others. One that has left
without that agreement has fixed the last step for the rest, who hear of it from the lead.
A pod that follows mirrored steps may be several behind, so it goes on to the lead's last.

That step may be far from applied, or never commit. So after a moment each worker pauses, and begins
no update until it knows the furthest step that any has begun to apply. All go that far, and stop.
"""

import sys
from collections.abc import Sequence

from cotune.worker.core.round import Send
from cotune.worker.core.round_messages import Halted


class Halting:
    """`step` is the one after which the generation began."""

    def __init__(self, neighbours: Sequence[int], step: int) -> None:
        self._neighbours = neighbours
        self.voted = self.applied = self._begun = step
        self.has_halted = self.follows = False
        self._paused_after: int | None = None
        # The last step of a worker that has left.
        self.left_after: int | None = None
        self._heard: dict[int, Halted] = {}
        self._told: dict[int, Halted] = {}

    @property
    def may_lag(self) -> bool:
        """Whether another worker may apply a step that this one has not."""
        return self.applied < min([self.last, *(its.voted for its in self._heard.values())])

    @property
    def last(self) -> int:
        """The last step for which it may vote, once it has halted."""
        return sys.maxsize if self.follows else self.voted

    @property
    def must_apply(self) -> bool:
        return self.left_after is not None and self.applied < self.left_after

    @property
    def agreed(self) -> int | None:
        """The last step for which all have voted, once all have halted."""
        everyone = self._side(without=None)
        return everyone.voted if everyone else None

    @property
    def furthest(self) -> int | None:
        """The last step that any has begun to apply, once all have paused."""
        everyone = self._side(without=None)
        return everyone.furthest if everyone else None

    @property
    def are_level(self) -> bool:
        """All have applied the `furthest` step."""
        everyone = self._side(without=None)
        return bool(everyone and everyone.furthest == everyone.applied)

    @property
    def is_over(self) -> bool:
        if self.left_after is not None:
            return not self.must_apply
        everyone = self._side(without=None)
        return bool(everyone and everyone.applied >= everyone.voted)

    def vote(self, step: int) -> bool:
        """Whether it may."""
        self.voted = self.voted if self.has_halted and not self.follows else step
        return step <= self.voted

    def halt(self, follows: bool = False) -> list[Send]:
        self.follows, self.has_halted = self.follows if self.has_halted else follows, True
        return self._news()

    def pause(self) -> list[Send]:
        self._paused_after = self._begun
        return self._news()

    def begin_update(self, step: int) -> bool:
        """Whether it may."""
        if self._paused_after is None or step <= (self.furthest or 0):
            self._begun = step
        return step <= self._begun

    def note_applied(self, step: int) -> list[Send]:
        self.applied = step
        return self._news()

    def receive(self, peer: int, word: Halted) -> list[Send]:
        self._heard[peer] = max(word, self._heard.get(peer, word), key=_age)
        return self._news()

    def relink(self, peer: int) -> list[Send]:
        self._told.pop(peer, None)
        return self._news()

    def _side(self, without: int | None) -> Halted | None:
        """Of all workers but those behind one neighbour, once they have halted."""
        others = [peer for peer in self._neighbours if peer != without]
        if not (self.has_halted and self._heard.keys() >= {*others}):
            return None
        own = Halted(self.last, self.applied, self._paused_after)
        words = [own, *(self._heard[peer] for peer in others)]
        paused = [its.furthest for its in words if its.furthest is not None]
        least = min(its.voted for its in words), min(its.applied for its in words)
        return Halted(*least, max(paused) if len(paused) == len(words) else None)

    def _news(self) -> list[Send]:
        news = []
        for peer in self._neighbours if self.has_halted else ():
            if (word := self._side(without=peer)) and word != self._told.get(peer):
                self._told[peer] = word
                news.append(Send((peer,), word))
        return news


def _age(word: Halted) -> tuple[int, bool]:
    """Words may overtake each other."""
    return word.applied, word.furthest is not None

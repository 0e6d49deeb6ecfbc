"""Which data a worker may merge. This is the second line of defence against mixed rounds."""

from enum import Enum, auto
from typing import Generic, TypeVar

from cotune.core.configuration import Stamp
from cotune.core.labels import Label

Body = TypeVar("Body")


class Ruling(Enum):
    ACCEPT = auto()
    # Of an attempt that is over, or seen before.
    DROP = auto()
    # Of an attempt that this worker has not begun yet.
    WAIT = auto()
    # Of this attempt, under another configuration version: the lead must hear of it.
    CONFLICT = auto()


class Inbox(Generic[Body]):
    """Rules on each arrival, and holds those that are early."""

    def __init__(self) -> None:
        # The attempt begun last. It only ever moves forward.
        self.stamp: Stamp | None = None
        self.running = False
        self._seen: set[Label] = set()
        self._early: dict[tuple[Stamp, Label], Body] = {}

    def begin(self, stamp: Stamp) -> list[tuple[Stamp, Label, Body]]:
        """Returns what was waiting, to be offered again."""
        if self.stamp is not None and _attempt(stamp) <= _attempt(self.stamp):
            raise ValueError(f"{stamp} cannot begin after {self.stamp}")
        self.stamp, self.running = stamp, True
        early, self._early, self._seen = self._early, {}, set()
        return [(its, label, body) for (its, label), body in early.items()]

    def end(self) -> None:
        self.running = False

    def rule(self, stamp: Stamp, label: Label) -> Ruling:
        if self.stamp is None or _attempt(stamp) > _attempt(self.stamp):
            return Ruling.WAIT
        if _attempt(stamp) < _attempt(self.stamp) or not self.running:
            return Ruling.DROP
        if stamp.version != self.stamp.version:
            return Ruling.CONFLICT
        return Ruling.DROP if label in self._seen else Ruling.ACCEPT

    def offer(self, stamp: Stamp, label: Label, body: Body) -> Ruling:
        """Rule on an arrival and remember it. The caller merges it only on `ACCEPT`."""
        ruling = self.rule(stamp, label)
        if ruling is Ruling.ACCEPT:
            self._seen.add(label)
        elif ruling is Ruling.WAIT:
            self._hold(stamp, label, body)
        return ruling

    def _hold(self, stamp: Stamp, label: Label, body: Body) -> None:
        # A later attempt proves that earlier ones are over, so only the latest takes memory.
        # A later step does not: it may be of a pod that has committed ahead of this one.
        rivals = (its.attempt for its, _ in self._early if its.step == stamp.step)
        held = next(rivals, stamp.attempt)
        if stamp.attempt > held:
            self._early = {key: it for key, it in self._early.items() if key[0].step != stamp.step}
        if stamp.attempt >= held:
            self._early[stamp, label] = body


def _attempt(stamp: Stamp) -> tuple[int, int, int]:
    return stamp.generation, stamp.step, stamp.attempt

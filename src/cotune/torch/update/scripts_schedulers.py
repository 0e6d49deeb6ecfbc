"""The schedulers among the objects in `shared` and `state`, which the script steps by itself."""

from collections.abc import Collection, Mapping
from typing import Any, Protocol

from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from cotune.torch.update.course import steps_left


class Passed(Protocol):
    """As in `Progress`."""

    epoch: int
    schedule_workers: int

    @property
    def own_steps(self) -> int: ...


class ScriptsSchedulers:
    def __init__(self, objects: Mapping[str, object], by_worker: Collection[object] = ()) -> None:
        self._by_worker = by_worker
        names = {it: name for name, it in objects.items() if isinstance(it, LRScheduler)}
        inner = {part for each in names for part in getattr(each, "_schedulers", ())}
        self.named = {name: it for it, name in names.items() if it not in inner}
        self._first = {name: _count(vars(it)) for name, it in self.named.items()}

    def counts(self, passed: Passed, saved: Mapping[str, Any] | None = None) -> dict[str, int]:
        """The steps made by those that have moved with every batch.

        `saved` stands in for their states, by name.
        """
        counts = self._counts(saved)
        moving = {name: it for name, it in counts.items() if self._moves(name, it, passed)}
        # One that has made no step may be the phase that follows a warm-up.
        return {name: 0 for name, count in counts.items() if moving and not count} | moving

    def unstarted(self, saved: Mapping[str, Any] | None = None) -> list[str]:
        return [name for name, count in self._counts(saved).items() if not count]

    def take_turns(self, passed: Passed, saved: Mapping[str, Any] | None = None) -> bool:
        """Some count follows neither the batches nor the epochs, so only the script knows it."""
        return any(
            count and abs(self._calls(name, count, passed) - passed.epoch) > 1
            for name, count in self._counts(saved).items()
            if not self._moves(name, count, passed)
        )

    def _counts(self, saved: Mapping[str, Any] | None) -> dict[str, int]:
        return {
            name: _count(vars(it) if saved is None else saved[name]) - self._first[name]
            for name, it in self.named.items()
            if not isinstance(it, ReduceLROnPlateau)
        }

    def _moves(self, name: str, count: int, passed: Passed) -> bool:
        has_ended = not steps_left(self.named[name])
        return has_ended or self._calls(name, count, passed) >= passed.own_steps

    def _calls(self, name: str, count: int, passed: Passed) -> float:
        return count / ((self.named[name] in self._by_worker and passed.schedule_workers) or 1)


def _count(state: Mapping[str, Any]) -> int:
    """A chain keeps none of its own."""
    if "last_epoch" not in state and (parts := state.get("_schedulers")):
        return _count(parts[0] if isinstance(parts[0], Mapping) else vars(parts[0]))
    return int(state.get("last_epoch", 0))

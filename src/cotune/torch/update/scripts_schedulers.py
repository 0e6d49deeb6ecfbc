"""The schedulers among the objects in `shared` and `state`, which the script steps by itself."""

from collections.abc import Collection, Mapping
from typing import Any, Protocol

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau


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
        others = (it for it in objects.values() if not isinstance(it, LRScheduler))
        # Whatever else holds an optimizer may be a scheduler, with a count that nobody can convert.
        self.has_unknown = any(
            isinstance(held, Optimizer)
            for each in others
            for held in getattr(each, "__dict__", {}).values()
        )

    def counts(self, passed: Passed, saved: Mapping[str, Any] | None = None) -> dict[str, int]:
        """The steps made by those that move with the batches, and not by epochs or by a metric.

        `saved` stands in for their states, by name.
        """
        counts = {
            name: _count(vars(it) if saved is None else saved[name]) - self._first[name]
            for name, it in self.named.items()
            if not isinstance(it, ReduceLROnPlateau)
        }

        def moves(name: str) -> bool:
            pace = passed.schedule_workers if self.named[name] in self._by_worker else 1
            calls = counts[name] / (pace or 1)
            return calls >= passed.own_steps or (calls > 0 and abs(calls - passed.epoch) > 1)

        moving = {name: count for name, count in counts.items() if moves(name)}
        # One that has made no step may be the phase that follows a warm-up.
        return {name: 0 for name, count in counts.items() if moving and not count} | moving


def _count(state: Mapping[str, Any]) -> int:
    """A chain keeps none of its own."""
    if "last_epoch" not in state and (parts := state.get("_schedulers")):
        return _count(parts[0] if isinstance(parts[0], Mapping) else vars(parts[0]))
    return int(state.get("last_epoch", 0))

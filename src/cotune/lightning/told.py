"""What the hooks between two epochs tell the data by `set_epoch`.

Lightning itself tells only samplers, and before those hooks. A relaunch in mid-epoch calls none of
them, so it repeats their calls.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any, NamedTuple

from cotune.torch.data.generators import Generators, States
from cotune.torch.hosts import swapped

# Of the generators' states. The oldest go first.
_ROOM_BYTES = 64 * 1024


class _Call(NamedTuple):
    part: str
    # The one that the call prepares, and the number that it gave.
    epoch: int
    number: int
    # Those that it moved, as it found them.
    generators: States


class Told:
    def __init__(self, loaders: Sequence[Any]) -> None:
        parts = {
            id(part): (f"{number} {role}", part)
            for number, loader in enumerate(loaders)
            for role, part in _roles(loader).items()
            if hasattr(part, "set_epoch") and hasattr(part, "__dict__")
        }
        self._parts: dict[str, Any] = dict(parts.values())
        self._generators = Generators({})
        # Since the job began, and those of them that this process's parts have had.
        self._calls: list[_Call] = []
        self._heard, self._is_telling = 0, False
        # The checkpoint is of a release that told every part the epoch.
        self._tells_all = False

    @property
    def by_hooks_alone(self) -> list[object]:
        return [part for name, part in self._parts.items() if not _is_sampler(name)]

    @contextmanager
    def listening(self, epoch: int) -> Iterator[None]:
        self._catch_up()
        self._tells_all = False
        with ExitStack() as stack:
            for name, part in self._parts.items():
                hear = partial(self._hear, name, epoch, part.set_epoch)
                stack.enter_context(swapped(part, set_epoch=hear))
            yield

    def set_epoch(self, epoch: int) -> None:
        """Comes once the job has told the samplers, which a hook may have overruled."""
        self._catch_up()
        numbers = {it.part: it.number for it in self._calls if it.epoch == epoch}
        for name, part in self._parts.items():
            number = numbers.get(name, epoch)
            if number != epoch if _is_sampler(name) else self._tells_all:
                part.set_epoch(number)

    def state_dict(self) -> dict[str, Any]:
        return {"calls": list(map(list, self._calls)), "tells all": self._tells_all}

    def load_state_dict(self, saved: Any, /) -> None:
        calls = [_Call(*each) for each in saved["calls"]] if saved else []
        if len(calls) < self._heard:  # The job goes back, so each part hears its last again.
            lasts = {each.part: place for place, each in enumerate(calls)}
            self._heard = min(lasts.values(), default=0)
        self._calls, self._tells_all = calls, not saved or saved["tells all"]

    def _hear(self, name: str, epoch: int, tell: Any, *given: Any, **named: Any) -> Any:
        before = self._generators.capture()
        is_passed_on = self._is_telling
        with swapped(self, _is_telling=True):
            result = tell(*given, **named)
        after, numbers = self._generators.capture(), [*given, *named.values()]
        if not is_passed_on and len(numbers) == 1 and type(numbers[0]) is int:
            moved = {key: state for key, state in before.items() if after[key] != state}
            calls = (it for it in self._calls if not (it.part == name and _is_sampler(name)))
            self._calls = _within_room([*calls, _Call(name, epoch, numbers[0], moved)])
            self._heard = len(self._calls)
        return result

    def _catch_up(self) -> None:
        due, self._heard = self._calls[self._heard :], len(self._calls)
        for call in due:
            if call.part in self._parts and not _is_sampler(call.part):
                with self._generators.seeded(call.epoch):
                    self._generators.restore(call.generators)
                    self._parts[call.part].set_epoch(call.number)


def _roles(loader: Any) -> dict[str, object]:
    batches = getattr(loader, "batch_sampler", None)
    return {
        "loader": loader,
        "dataset": getattr(loader, "dataset", None),
        "batches": batches,
        "sampler": getattr(loader, "sampler", None),
        "inner sampler": getattr(batches, "sampler", None),
    }


def _is_sampler(name: str) -> bool:
    return name.endswith("sampler")


def _within_room(calls: list[_Call]) -> list[_Call]:
    room, kept = _ROOM_BYTES, []
    for call in reversed(calls):
        room -= sum(map(len, call.generators.values()))
        kept.append(call if room >= 0 else call._replace(generators={}))
    return kept[::-1]

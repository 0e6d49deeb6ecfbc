"""What the hooks between two epochs tell the data by `set_epoch`.

Lightning itself tells only samplers, and before those hooks. A relaunch in mid-epoch calls none of
them, so it repeats their calls.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from inspect import getattr_static
from typing import Any, NamedTuple
from unittest.mock import patch

from torch.utils.data import ChainDataset, ConcatDataset, Subset

from cotune.torch.data.generators import Generators, States, parts_of
from cotune.torch.data.telling import builds_on
from cotune.torch.hosts import swapped

# Of the generators' states. The oldest go first.
_ROOM_BYTES = 64 * 1024
_PLAIN = int, float, bool, str, type(None)
_WITHIN = " holds "


class _Call(NamedTuple):
    part: str
    # The one that the call prepares, and the number that it gave.
    epoch: int
    number: int
    # Those that it moved, as it found them.
    generators: States
    # Its further arguments, by place and by name.
    more: Sequence[Any] = ()
    named: Mapping[str, Any] | None = None


class Told:
    def __init__(self, loaders: Sequence[Any]) -> None:
        parts = {
            id(part): (f"{number} {role}", part)
            for number, loader in enumerate(loaders)
            for role, part in _roles(loader).items()
            if hasattr(type(part), "set_epoch")
        }
        self._parts: dict[str, Any] = dict(parts.values())
        # Since the job began, and those of them that this process's parts have had.
        self._calls: list[_Call] = []
        self._heard, self._is_telling = 0, False
        self._has_begun = False
        # The checkpoint is of a release that told every part the epoch.
        self._tells_all = False

    @property
    def by_hooks_alone(self) -> list[object]:
        return [part for name, part in self._parts.items() if not _is_sampler(name)]

    def begin(self) -> None:
        """Once the hooks that set up the data have run, and before the job restores the rest."""
        self._has_begun = True
        self._catch_up()

    @contextmanager
    def listening(self, epoch: int) -> Iterator[None]:
        """Their classes listen, as a hook may copy or pickle the parts themselves."""
        self._tells_all, names = False, {id(part): name for name, part in self._parts.items()}

        def listener(stock: Any) -> Any:
            def set_epoch(part: object, *given: Any, **named: Any) -> Any:
                tell = stock.__get__(part, type(part))
                if id(part) not in names or self._is_telling:
                    return tell(*given, **named)
                return self._hear(names[id(part)], epoch, tell, *given, **named)

            return set_epoch

        with ExitStack() as stack:
            for kind in set(map(type, self._parts.values())):
                stock = getattr_static(kind, "set_epoch")
                stack.enter_context(patch.object(kind, "set_epoch", listener(stock)))
            yield

    def set_epoch(self, epoch: int) -> None:
        """Comes once the job has told the samplers, which a hook may have overruled."""
        numbers = {it.part: it.number for it in self._calls if it.epoch == epoch}
        for name, part in self._parts.items():
            number = numbers.get(name, epoch)
            if number != epoch if _is_sampler(name) else self._tells_all and _WITHIN not in name:
                part.set_epoch(number)

    def state_dict(self) -> dict[str, Any]:
        return {"calls": list(map(list, self._calls)), "tells all": self._tells_all}

    def load_state_dict(self, saved: Any, /) -> None:
        calls = [_Call(*each) for each in saved["calls"]] if saved else []
        if len(calls) < self._heard:  # The job goes back, so each part hears its last again.
            lasts = {each.part: place for place, each in enumerate(calls)}
            self._heard = min(lasts.values(), default=0)
        self._calls, self._tells_all = calls, not saved or saved["tells all"]
        if self._has_begun:
            self._catch_up()

    def _hear(self, name: str, epoch: int, tell: Any, *given: Any, **named: Any) -> Any:
        generators = Generators(parts_of(self._parts[name], "part"))
        before = generators.capture()
        with swapped(self, _is_telling=True):
            result = tell(*given, **named)
        after, numbers = generators.capture(), [*given, *named.values()]
        is_plain = all(type(each) in _PLAIN and not _is_sampler(name) for each in numbers[1:])
        if numbers and type(numbers[0]) is int and is_plain and (given or len(named) == 1):
            moved = {key: state for key, state in before.items() if after[key] != state}
            calls = (it for it in self._calls if not (it.part == name and _is_sampler(name)))
            call = _Call(name, epoch, numbers[0], moved, given[1:], named if given else None)
            self._calls = _within_room([*calls, call])
            self._heard = len(self._calls)
        return result

    def _catch_up(self) -> None:
        due, self._heard = self._calls[self._heard :], len(self._calls)
        for name, part in self._parts.items():
            calls = [it for it in due if it.part == name and not _is_sampler(name)]
            generators = Generators(parts_of(part, "part"))
            if calls[1:] and not builds_on([part], calls[-2].number, generators):
                calls = calls[-1:]  # An earlier one may be slow, or need a file that is gone.
            for call in calls:
                with (generators := Generators(parts_of(part, "part"))).seeded(call.epoch):
                    generators.restore(call.generators)
                    part.set_epoch(call.number, *call.more, **call.named or {})


def _roles(loader: Any) -> dict[str, object]:
    batches = getattr(loader, "batch_sampler", None)
    return {
        "loader": loader,
        "dataset": getattr(loader, "dataset", None),
        "batches": batches,
        "sampler": getattr(loader, "sampler", None),
        "inner sampler": getattr(batches, "sampler", None),
    } | dict(_within("dataset", getattr(loader, "dataset", None)))


def _within(role: str, dataset: object) -> Iterator[tuple[str, object]]:
    """PyTorch's own wrappers have no `set_epoch`, so a hook tells what they hold."""
    held: Any = [dataset.dataset] if isinstance(dataset, Subset) else []
    if isinstance(dataset, ConcatDataset | ChainDataset) and isinstance(dataset.datasets, list):
        held = dataset.datasets
    for number, each in enumerate(() if hasattr(dataset, "set_epoch") else held):
        yield f"{role}{_WITHIN}{number}", each
        yield from _within(f"{role}{_WITHIN}{number}", each)


def _is_sampler(name: str) -> bool:
    return name.endswith("sampler")


def _within_room(calls: list[_Call]) -> list[_Call]:
    room, kept = _ROOM_BYTES, []
    for call in reversed(calls):
        room -= sum(map(len, call.generators.values()))
        kept.append(call if room >= 0 else call._replace(generators={}))
    return kept[::-1]

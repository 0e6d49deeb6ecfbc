"""What the hooks between two epochs tell the data by `set_epoch`.

Lightning itself tells only samplers, and before those hooks. A relaunch in mid-epoch calls none of
them, so it repeats their calls.
"""

import logging
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from inspect import getattr_static
from numbers import Integral
from typing import Any, NamedTuple
from unittest.mock import patch

from cotune.lightning.glances import Glance, changes, glance, numbers_at
from cotune.lightning.roles import WITHIN, is_helper, is_sampler, roles
from cotune.torch.data import twists
from cotune.torch.data.generators import Generators, States, mix, parts_of
from cotune.torch.data.telling import builds_on
from cotune.torch.hosts import swapped

# Of the generators' states.
_ROOM_BYTES = 64 * 1024
_PLAIN = int, float, bool, str, type(None)
# Of the calls that a copy of the process tries, to see whether they build on earlier ones.
_MOST_TRIED = 4
# Of the values that one call has changed.
_MOST_NOTED = 512

_log = logging.getLogger(__name__)


class _Call(NamedTuple):
    part: str
    # The one that the call prepares, and the number that it gave.
    epoch: int
    number: int
    # Those that it moved, as it found them. Empty: there was no room.
    generators: States
    # Its further arguments, by place and by name.
    more: Sequence[Any] = ()
    named: Mapping[str, Any] | None = None
    # The generators that it found as an earlier call had left them, or so much further on.
    chained: Mapping[str, Sequence[Any]] = {}
    # What it changed, and no later call has changed again. None if it was seen to change nothing.
    lasting: Sequence[int] | None = None
    # The number's name, if it was given by that.
    keyword: str = ""
    # Of all that the part's calls had changed by then, as `numbers_at` gives it.
    numbers: int = 0

    def tell(self, part: Any, number: int) -> None:
        if self.keyword:
            part.set_epoch(**{**(self.named or {}), self.keyword: number})
        else:
            part.set_epoch(number, *self.more, **self.named or {})

    @property
    def is_outdone(self) -> bool:
        return self.lasting is not None and not self.lasting

    def before(self, changed: set[int]) -> "_Call":
        return self._replace(lasting=self.lasting and sorted(set(self.lasting) - changed))


class Told:
    def __init__(self, loaders: Sequence[Any]) -> None:
        parts = {
            id(part): (f"{number} {role}", part)
            for number, loader in enumerate(loaders)
            for role, part in roles(loader).items()
            if hasattr(type(part), "set_epoch")
        }
        self._parts: dict[str, Any] = dict(parts.values())
        # Since the job began, and those of them that this process's parts have had.
        self._calls: list[_Call] = []
        self._heard, self._is_telling = 0, False
        self._has_begun = False
        # By part, where its calls have left the generators that they moved.
        self._left: dict[str, States] = {name: {} for name in self._parts}
        # The generators that a search has failed to follow.
        self._reseeded: set[str] = set()
        # The checkpoint is of a release that told every part the epoch.
        self._tells_all = False

    @property
    def by_hooks_alone(self) -> list[object]:
        return [part for name, part in self._parts.items() if not is_sampler(name)]

    def begin(self) -> None:
        """Once the hooks that set up the data have run, and before the job restores the rest."""
        self._has_begun = True
        self._catch_up()

    @contextmanager
    def listening(self, epoch: int) -> Iterator[None]:
        """Their classes listen, as a hook may copy or pickle the parts themselves."""
        self._tells_all, names = False, {id(part): name for name, part in self._parts.items()}

        def listener(stock: Any) -> Any:
            def set_epoch(part: object, /, *given: Any, **named: Any) -> Any:
                tell = stock.__get__(part, type(part))
                if (name := names.get(id(part))) and is_sampler(name):  # Only the last counts.
                    self._calls = [it for it in self._calls if it.part != name]
                    self._heard = len(self._calls)
                if not name or self._is_telling:
                    return tell(*given, **named)
                return self._hear(name, epoch, tell, given, named)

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
            if number != epoch if is_sampler(name) else self._tells_all and WITHIN not in name:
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

    def _hear(
        self, name: str, epoch: int, tell: Any, given: Sequence[Any], named: dict[str, Any]
    ) -> Any:
        part = self._parts[name]
        generators = Generators(parts_of(part, "part"))
        before, held = generators.capture(), glance(part)
        with swapped(self, _is_telling=True):
            result = tell(*given, **named)
        keyword = "" if given else "epoch" if "epoch" in named else next(iter(named), "")
        number, more = given[0] if given else named.pop(keyword, None), given[1:]
        is_plain = all(
            type(it) in _PLAIN and not is_sampler(name) for it in (*more, *named.values())
        )
        if isinstance(number, Integral) and is_plain:
            after = generators.capture()
            moved = {key: state for key, state in before.items() if after[key] != state}
            chained = self._chained(name, moved)
            self._left[name] |= {key: after[key] for key in moved}
            changed = changes(held, now := glance(part)) | set(map(mix, moved))
            outdone, lasting = changed | (held.keys() - now.keys()), sorted(changed)[:_MOST_NOTED]
            calls = [it.before(outdone) if it.part == name else it for it in self._calls]
            call = _Call(
                name, epoch, int(number), moved, more, named, chained, lasting or None, keyword
            )
            numbers = _numbers(now, [it for it in (*calls, call) if it.part == name])
            self._calls = _within_room([*calls, call._replace(numbers=numbers)])
            self._heard = len(self._calls)
        return result

    def _chained(self, name: str, found: States) -> dict[str, Sequence[Any]]:
        """To tell how far one has gone takes a search, so a short log does without."""
        chained: dict[str, Sequence[Any]] = {}
        size = sum(len(state) for it in self._calls for state in it.generators.values())
        for key in found.keys() & (left := self._left[name]).keys():
            if found[key] == left[key]:
                chained[key] = ()
            elif size > _ROOM_BYTES // 4 and not is_sampler(name) and key not in self._reseeded:
                if further := twists.between(left[key], found[key]):
                    chained[key] = list(further)
                else:
                    self._reseeded.add(key)
        return chained

    def _catch_up(self) -> None:
        due, self._heard = self._calls[self._heard :], len(self._calls)
        for name, part in self._parts.items():
            if not (calls := [it for it in due if it.part == name and not is_sampler(name)]):
                continue
            numbers = calls[-1].numbers if is_helper(name) else 0
            if numbers and numbers == _numbers(glance(part), calls):
                continue  # The script's own checkpoint has brought it there.
            if numbers or (calls[1:] and _needs_all(part, calls)):
                for call in calls:
                    self._repeat(call)
            else:  # An outdone one may be slow, or need a file that is gone.
                self._repeat_some(part, [it for it in calls[:-1] if not it.is_outdone], calls[-1])

    def _repeat_some(self, part: object, earlier: list[_Call], last: _Call) -> None:
        """An earlier one may fail, if a later one turns out to do its work."""
        held, failed = glance(part), []
        for call in earlier:
            try:
                self._repeat(call)
            except Exception as error:
                failed.append((call, error))
        self._repeat(last)
        changed = changes(held, glance(part))
        for call, failure in failed:
            if call.lasting and changed.isdisjoint(call.lasting):
                failure.add_note(f"The relaunch needs what set_epoch({call.number}) has done.")
                raise failure

    def _repeat(self, call: _Call) -> None:
        part, left = self._parts[call.part], self._left[call.part]
        states = {key: state for key, state in call.generators.items() if state}
        for key in (call.chained.keys() & left.keys()) - states.keys():
            further = call.chained[key]
            states[key] = (
                twists.follow(left[key], twists.Further(*further)) if further else left[key]
            )
        if call.generators.keys() - states.keys():
            words = (
                "set_epoch(%d) may draw other numbers than it did: give it a generator of its own"
            )
            _log.warning(words, call.number)
        with (generators := Generators(parts_of(part, "part"))).seeded(call.epoch):
            generators.restore(states)
            call.tell(part, call.number)
            left |= {key: it for key, it in generators.capture().items() if key in call.generators}


def _numbers(seen: Glance, calls: list[_Call]) -> int:
    return numbers_at(seen, {where for call in calls for where in call.lasting or ()})


def _needs_all(part: object, calls: list[_Call]) -> bool:
    """Whether calls build on each other, in the part or in a generator whose state was not kept."""
    lasting = [it for it in calls[:-1] if it.lasting]
    if any(not it.generators[key] for it in lasting for key in it.chained):
        return True
    tried = {it.number: it for it in [*lasting, calls[-2]][-_MOST_TRIED:]}
    return any(_builds_on(part, call) for call in tried.values())


def _builds_on(part: object, call: _Call) -> bool:
    generators = Generators(parts_of(part, "part"))
    return builds_on([part], call.number, generators, lambda _, number: call.tell(part, number))


def _within_room(calls: list[_Call]) -> list[_Call]:
    """First go the states that repeating the earlier calls would give, and outdone calls' first."""
    states = [
        (call is calls[-1], key not in call.chained, not call.is_outdone, place, key)
        for place, call in enumerate(calls)
        for key, state in call.generators.items()
        if state
    ]
    room = _ROOM_BYTES
    for *_, place, key in sorted(states, reverse=True):
        call = calls[place]
        if (room := room - len(call.generators[key])) < 0:
            calls[place] = call._replace(generators={**call.generators, key: b""})
    return calls

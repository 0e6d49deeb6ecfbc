"""What a rank saves of the generators that were not at hand as its job was made."""

from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from cotune.core.errors import InputError
from cotune.torch.generators import Generators, States
from cotune.torch.search import ROOM_BYTES, Late, Search, Walk, refuse_unmade
from cotune.torch.strays import LOST, Strays, in_variables, name_of


class Found(msgspec.Struct):
    late: Late = {}
    strays: States = {}


class Finds:
    def __init__(
        self,
        generators: Generators,
        roots: Mapping[str, object],
        named: Iterable[object],
        of_data: Iterable[object],
    ) -> None:
        self._generators, self._of_data = generators, [*of_data]
        # Something else saves or replays the generators that these hold.
        self.named = [*named]
        self.search, self.strays = Search(generators, roots, ROOM_BYTES), Strays({}, 0)
        self._for_forks = self.strays.named
        # The script would rather draw new numbers than be refused.
        self.is_waived = False

    def start(self) -> None:
        self.search.refresh()
        named = Walk({str(number): it for number, it in enumerate(self.named)}).generators
        self._for_forks = Strays.find([*self._generators.held.values(), *named.values()], 0).named
        # The loop's own variables start again, so a script may itself skip one to its place.
        owed = {*map(id, [*self._of_data, *self.search.found])}
        own = [it for it in in_variables() if id(it) not in owed] if self._for_forks else []
        self.strays = Strays.among(self._for_forks, own, ROOM_BYTES)

    def saved(self) -> Found:
        return Found(self.search.late, self.strays.capture())

    def inherited(self, origins: Mapping[str, int]) -> dict[str, list[Any]]:
        """All that a forked process has copies of. It seeds the global ones itself."""
        held = [*self._generators.held.items()][3:]
        known = {name_of(it, f"{origins.get(path)}", path): [it] for path, it in held}
        return {**self._for_forks, **known}

    def require_whole(self, unmade: Iterable[str], saved: Iterable[States]) -> None:
        if self.is_waived:
            return
        if path := min(unmade, default=None):
            raise refuse_unmade(path)
        if any(LOST in states for states in saved):
            raise InputError(
                "the script draws from generators that a checkpoint cannot hold, as they are too "
                "many, or have one seed and no names. Let it draw from a few that you name in "
                '`state`. To go on with new random numbers, pass keep=["generators"]'
            )

"""The code that opens an epoch may draw its data. A relaunch runs it again, with the same numbers.

Nothing marks where that code begins, so it gets the generators from before the last epoch's
closing code. Their state at the first batch then shows whether that was right.
"""

from typing import Any

from cotune.torch.generators import Generators, States, mix

_GLOBAL = Generators({})


class Openings:
    def __init__(self) -> None:
        self._before: States = {}
        # By epoch: the generators before that code, and their hashes after it.
        self._noted: dict[int, tuple[States, dict[str, int]]] = {}

    def begin(self) -> None:
        self._before = _GLOBAL.capture()

    def end(self, epoch: int) -> None:
        """A checkpoint may still be of the epoch before."""
        kept = {at: it for at, it in self._noted.items() if at == epoch - 1}
        self._noted = kept | {epoch: (self._before, _hashes(_GLOBAL.capture()))}

    def begin_again(self, epoch: int) -> None:
        if epoch in self._noted:
            _GLOBAL.restore(self._noted[epoch][0])

    def has_drawn_others(self, epoch: int) -> bool:
        if epoch not in self._noted:
            return False
        before, after = _hashes(self._noted[epoch][0]), self._noted[epoch][1]
        now = _hashes(_GLOBAL.capture())
        return any(it not in (before[name], after[name]) for name, it in now.items())

    def state_dict(self) -> dict[str, Any]:
        return {"epochs": [[epoch, *it] for epoch, it in self._noted.items()]}

    def load_state_dict(self, saved: Any, /) -> None:
        self._noted |= {it[0]: (it[1], it[2]) for it in (saved["epochs"] if saved else ())}


def _hashes(states: States) -> dict[str, int]:
    return {name: mix(it) for name, it in states.items()}

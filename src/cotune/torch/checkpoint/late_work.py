"""Refuses to go on from a save that cut short work on which training is seen to depend."""

import logging
from collections.abc import Callable
from typing import Any

from cotune.core.errors import InputError
from cotune.torch.checkpoint import snapshots
from cotune.torch.generators import States

NAME, COMMIT, DONE = "late work", "a commit", "`step_done()`"
_WORKS = "draws random numbers (as opening a DataLoader does) or changes its objects after %s"
_REMEDY = "Pass your evaluation to `job.steps(evaluate=...)`, which a relaunch repeats"

_log = logging.getLogger(__name__)


class LateWork:
    """Watches what follows a commit, or `step_done`, until the script is back at a boundary."""

    def __init__(self, draws: Callable[[], States], is_waived: bool) -> None:
        self._draws, self._is_waived = draws, is_waived
        # After which of the two the script has worked, and has been cut short.
        self._seen, self._cut = set[str](), set[str]()
        # Which of them a save without the script would lack the sequel of; and the state there.
        self._after, self.drawn = "", States()
        self._has_changed: Callable[[], bool] = bool

    def begin(self, after: str, objects: Callable[[], object] = bool) -> None:
        self.end()
        before, self._after, self.drawn = objects(), after, self._draws() if after else {}
        self._has_changed = lambda: objects() != before

    def end(self) -> None:
        if not (drawn := self.drawn):
            return
        has_worked = drawn != self._draws() or self._has_changed()
        after, self.drawn = self._after, {}
        self._after = after if has_worked and after == DONE else ""
        if self._after and DONE not in self._seen:
            _log.warning(f"the script {_WORKS}, which no snapshot holds. {_REMEDY}", DONE)
        if has_worked:
            self._seen.add(after)
        self._refuse()

    def mark(self, own_part: bytes, has_left: bool) -> bytes:
        """From any thread, for a save without the script. Only `step_done` gives its word."""
        after, drawn = self._after, self.drawn
        if not (after and own_part) or (has_left and drawn):
            return own_part
        # After `step_done`, draws that are under way may be inside `fork_rng`, as the manual asks.
        has_drawn = drawn and after == COMMIT and drawn != self._draws()
        tree = snapshots.unpack([own_part])[0]
        seen = {*self._seen, after} if has_drawn else self._seen
        tree["own"][NAME] = {"seen": sorted(seen), "cut": sorted({*self._cut, after})}
        return snapshots.pack(tree)

    def state_dict(self) -> dict[str, list[str]]:
        return {"seen": sorted(self._seen), "cut": sorted(self._cut)}

    def of_all(self, own: Any, of_rank: Callable[[int], Any], workers: int, _: object) -> Any:
        return [*filter(None, (own, *map(of_rank, range(workers))))]

    def load_state_dict(self, ranks: Any, /) -> None:
        self._seen.update(*(it["seen"] for it in ranks))
        self._cut = set[str]().union(*(it["cut"] for it in ranks if not self._is_waived))
        self._after, self.drawn = "", {}
        self._refuse()

    def _refuse(self) -> None:
        if both := self._seen & self._cut:
            raise InputError(
                f"the script {_WORKS % min(both)}, and this job was saved without some of that, so "
                f'it may differ from an unbroken run. To go on, pass keep=["step"]. {_REMEDY}'
            )

"""Refuses to go on from a save that cut short work on which training is seen to depend."""

import logging
from collections.abc import Callable
from typing import Any

from cotune.core.errors import InputError
from cotune.torch.checkpoint import snapshots
from cotune.torch.generators import States

NAME, COMMIT, DONE = "late work", "a commit", "`step_done()`"
# The script has left its loop, and drawn nothing. A `break` then looks like an error that came
# before its work, so this counts only against a script that does more than draw.
_LEFT = "`step_done()`, where it then left its loop"
_WORKS = "draws random numbers (as opening a DataLoader does) or changes saved state after %s"
_REMEDY = (
    "Pass your evaluation to `job.steps(evaluate=...)`, which a relaunch repeats. "
    "Under Accelerate, put it before a step's first forward pass"
)

_log = logging.getLogger(__name__)


class LateWork:
    """Watches what follows a commit, or `step_done`, until the script is back at a boundary."""

    def __init__(self, draws: Callable[[], States], is_waived: bool) -> None:
        self._draws, self.is_waived = draws, is_waived
        # After which of these the script has worked, and has been cut short.
        self._seen, self._cut = set[str](), set[str]()
        # Which of them a save without the script would lack the sequel of; and the state there.
        self._after, self.drawn = "", States()
        self._has_changed: Callable[[], bool] = bool

    def begin(self, after: str, state: Callable[[], object] = bool) -> None:
        self.end()
        before, self._after, self.drawn = after and state(), after, self._draws() if after else {}
        self._has_changed = lambda: state() != before

    def end(self) -> None:
        if not (drawn := self.drawn):
            return
        has_changed = self._has_changed()
        has_worked = has_changed or drawn != self._draws()
        after, self.drawn = self._after, {}
        self._after = after if has_worked and after == DONE else ""
        if self._after and DONE not in self._seen:
            _log.warning(f"the script {_WORKS}, which no snapshot holds. {_REMEDY}", DONE)
        if has_worked:
            self._seen |= {after, _LEFT} if has_changed else {after}
        self._refuse()

    def mark(self, own_part: bytes, has_left: bool) -> bytes:
        """From any thread, for a save without the script. Only `step_done` gives its word."""
        after, drawn = self._after, self.drawn
        if not (after and own_part):
            return own_part
        # After `step_done`, draws that are under way may be inside `fork_rng`, as the manual asks.
        has_drawn = drawn and (after == COMMIT or has_left) and drawn != self._draws()
        cut = _LEFT if has_left and drawn and not has_drawn else after
        tree = snapshots.unpack([own_part])[0]
        seen = {*self._seen, after} if has_drawn else self._seen
        tree["own"][NAME] = {"seen": sorted(seen), "cut": sorted({*self._cut, cut})}
        return snapshots.pack(tree)

    def state_dict(self) -> dict[str, list[str]]:
        return {"seen": sorted(self._seen), "cut": sorted(self._cut)}

    def of_all(self, own: Any, of_rank: Callable[[int], Any], workers: int, _: object) -> Any:
        return [*filter(None, (own, *map(of_rank, range(workers))))]

    def load_state_dict(self, ranks: Any, /) -> None:
        self._seen.update(*(it["seen"] for it in ranks))
        self._cut = set[str]().union(*(it["cut"] for it in ranks if not self.is_waived))
        self._after, self.drawn = "", {}
        self._refuse()

    def _refuse(self) -> None:
        if both := self._seen & self._cut:
            raise InputError(
                f"the script {_WORKS % min(both)}, and this job was saved without some of that, so "
                f'it may differ from an unbroken run. To go on, pass keep=["step"]. {_REMEDY}'
            )

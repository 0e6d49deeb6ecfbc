"""The whole fleet as arrays of jobs by settings, so that a planning pass is a few operations."""

from collections.abc import Mapping, Sequence
from functools import lru_cache

import numpy as np

from cotune.core.configuration import Setting
from cotune.tuning import queueing
from cotune.tuning.arrays import Grid, Mask, Reals, steps_lost
from cotune.tuning.outlook import Outlook

# Added to the cost of a setting that is ruled out, so that it is taken only if all others are.
RULED_OUT = 1e3
_OFF_LIMITS = 100
# Added to a jump in accumulation that could instead be walked for free.
_NEEDLESS_JUMP = 100.0


class Board:
    def __init__(self, pods: Sequence[int]) -> None:
        self._pods = tuple(pods)
        self.names: list[str] = []
        self.grids: list[Grid] = []
        self.row: dict[str, int] = {}
        self.log_steps = self.barred = self.own_s = self.sent_bytes = np.zeros((0, 1))
        self.uses = self.shares = np.zeros((0, len(pods)))
        self.hidden_s = self.progress = self.progress_left = self.value = self.ceiling = np.zeros(0)
        # The setting that each job has been given, as an index into its grid.
        self.choice = np.zeros(0, dtype=np.intp)

    def add(self, name: str, grid: Grid, pods: Sequence[int]) -> None:
        width = max(len(grid), self.own_s.shape[1])
        for column, fill in {**_TABLES, **_COLUMNS}.items():
            old = getattr(self, column)
            row_shape = (width,) if column in _TABLES else old.shape[1:]
            new = np.full((len(old) + 1, *row_shape), fill, dtype=old.dtype)
            new[tuple(map(slice, old.shape))] = old
            setattr(self, column, new)
        self.uses[-1] = [pod in pods for pod in self._pods]
        self.row[name] = len(self.names)
        self.names.append(name)
        self.grids.append(grid)

    def remove(self, name: str) -> None:
        row = self.row[name]
        for column in (*_TABLES, *_COLUMNS):
            setattr(self, column, np.delete(getattr(self, column), row, axis=0))
        del self.names[row], self.grids[row]
        self.row = {each: index for index, each in enumerate(self.names)}

    def update(self, name: str, outlook: Outlook, off_limits: Mask) -> None:
        row, width = self.row[name], len(outlook.own_s)
        self.log_steps[row, :width] = outlook.log_steps
        self.barred[row, :width] = RULED_OUT * (outlook.ruled_out + _OFF_LIMITS * off_limits)
        self.own_s[row, :width] = outlook.own_s
        self.sent_bytes[row, :width] = outlook.sent_bytes
        self.hidden_s[row] = outlook.hidden_s
        self.progress[row] = outlook.progress
        self.progress_left[row] = outlook.progress_left

    def chosen(self, table: Reals) -> Reals:
        """Each job's entry at its present setting."""
        return np.asarray(table[np.arange(len(self.names)), self.choice])

    def congestion(self, capacity: Reals) -> queueing.Congestion:
        pace = self.uses / np.minimum(capacity, self.ceiling[:, None])
        own_s, sent_bytes = self.chosen(self.own_s), self.chosen(self.sent_bytes)
        demand = queueing.Demand(own_s, self.hidden_s, sent_bytes, self.value, pace)
        congestion = queueing.solve(demand, self.shares)
        self.shares = congestion.shares
        return congestion

    def costs(self, pace: Reals, price: Reals, rows: slice = slice(None)) -> Reals:
        """For each setting: the log of the job's own time, plus what it costs the other jobs."""
        sent_bytes = self.sent_bytes[rows]
        crossing_s = sent_bytes * pace[rows, None]
        step_s = queueing.step_time(self.own_s[rows], self.hidden_s[rows, None], crossing_s)
        toll = (price / self.value)[rows, None] * sent_bytes / step_s
        return np.asarray(self.log_steps[rows] + np.log(step_s) + toll + self.barred[rows])


_TABLES: Mapping[str, float] = {"log_steps": 0, "barred": np.inf, "own_s": 1, "sent_bytes": 0}
_COLUMNS: Mapping[str, float] = {
    "uses": 0,
    "shares": 0,
    "hidden_s": 0,
    "progress": 0,
    "progress_left": 1,
    "value": 1,
    "ceiling": np.inf,
    "choice": 0,
}


@lru_cache(maxsize=64)
def switching_costs(settings: tuple[Setting, ...]) -> tuple[Reals, Reals]:
    """From each setting to each: the steps lost, and a charge on jumps that need not be made."""
    grid = Grid(settings)
    lost = np.array([steps_lost(old, grid.accumulation) for old in grid.accumulation])
    old, new = grid.accumulation[:, None, None], grid.accumulation[None, :, None]
    between = (grid.accumulation - old) * (grid.accumulation - new) < 0
    has_stop = (between & (grid.bits[:, None] == grid.bits)).any(axis=2)
    return lost, _NEEDLESS_JUMP * (has_stop & (lost > 0))

"""The whole fleet as arrays of jobs by settings, so that a planning pass is a few operations."""

from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from cotune.core.configuration import Setting
from cotune.tuning import queueing
from cotune.tuning.arrays import Grid, Mask, Reals
from cotune.tuning.damping import Momentum
from cotune.tuning.outlook import Outlook

# Added to the cost of a setting that is ruled out, so that it is taken only if all others are.
RULED_OUT = 1e3
_OFF_LIMITS = 100
# A job trains as written until the exchange adds this share to its step, and again from half that.
_FREE_EXCHANGE = 0.05
# Outweighs any gain in time, but not a failure of the owner's own setting.
_NEEDLESS = 10.0
# The weight that a job gives to its step's time in a surge of load.
_SURGE_SHARE = 0.006

# The board's arrays, each with the value that a new row starts from. Tables are jobs by settings.
_TABLES = {"log_steps": 0.0, "barred": np.inf, "own_s": 1.0, "sent_bytes": 0.0, "batch": 0.0}
_COLUMNS = {
    **dict.fromkeys(("uses", "shares", "hidden_s", "leaving_steps", "floor", "choice"), 0.0),
    **dict.fromkeys(("recipe", "recipe_compute_s"), 0.0),
    **dict.fromkeys(("progress_left", "value"), 1.0),
    **dict.fromkeys(("ceiling", "largest_batch"), np.inf),
}


@dataclass
class Seat:
    """One job's place on the board."""

    name: str
    grid: Grid
    off_limits: Mask
    momentum: Momentum = field(default_factory=Momentum)
    outlook: Outlook | None = None


class Board:
    def __init__(self, pods: Sequence[int]) -> None:
        self._pods = tuple(pods)
        self.seats: list[Seat] = []
        self.row: dict[str, int] = {}
        self.log_steps = self.barred = self.own_s = self.sent_bytes = np.zeros((0, 1))
        # Jobs by links: 1 where the job crosses the link, and its share at the last equilibrium.
        self.uses = self.shares = np.zeros((0, len(pods)))
        self.hidden_s = self.leaving_steps = self.progress_left = np.zeros(0)
        self.floor = self.ceiling = np.zeros(0)
        # What a second of each job's time is worth.
        self.value = np.zeros(0)
        # The setting that each job has been given, as an index into its grid.
        self.choice = np.zeros(0, dtype=np.intp)
        # The owner's own setting, likewise, and a step's compute there; 0 if it counts for nothing.
        self.recipe, self.recipe_compute_s = np.zeros(0, dtype=np.intp), np.zeros(0)
        # Each setting's accumulation, and the largest that the job's data bears.
        self.batch, self.largest_batch = np.zeros((0, 1)), np.zeros(0)

    def add(self, seat: Seat, pods: Sequence[int]) -> None:
        width = max(len(seat.grid), self.own_s.shape[1])
        for name, fill in (_TABLES | _COLUMNS).items():
            old = getattr(self, name)
            row_shape = (width,) if name in _TABLES else old.shape[1:]
            new = np.full((len(old) + 1, *row_shape), fill, dtype=old.dtype)
            new[tuple(map(slice, old.shape))] = old
            setattr(self, name, new)
        self.uses[-1] = [pod in pods for pod in self._pods]
        self.barred[-1, : len(seat.grid)] = 0.0
        self.batch[-1, : len(seat.grid)] = seat.grid.accumulation
        self.row[seat.name] = len(self.seats)
        self.seats.append(seat)

    def remove(self, job: str) -> None:
        row = self.row[job]
        for name in _TABLES | _COLUMNS:
            setattr(self, name, np.delete(getattr(self, name), row, axis=0))
        del self.seats[row]
        self.row = {seat.name: index for index, seat in enumerate(self.seats)}

    def update(self, row: int, outlook: Outlook) -> None:
        seat, width = self.seats[row], len(outlook.own_s)
        seat.outlook = outlook
        self.log_steps[row, :width] = outlook.log_steps
        self.barred[row, :width] = RULED_OUT * (outlook.ruled_out + _OFF_LIMITS * seat.off_limits)
        self.own_s[row, :width] = outlook.own_s
        self.sent_bytes[row, :width] = outlook.sent_bytes
        self.hidden_s[row] = outlook.hidden_s
        self.recipe_compute_s[row] = outlook.recipe_compute_s
        self.leaving_steps[row] = outlook.leaving_steps
        self.progress_left[row] = outlook.progress_left

    def setting(self, row: int) -> Setting:
        return self.seats[row].grid.settings[int(self.choice[row])]

    def chosen(self, table: Reals) -> Reals:
        """Each job's entry at its present setting."""
        return np.asarray(table[np.arange(len(self.seats)), self.choice])

    def congestion(self, capacity: Reals) -> queueing.Congestion:
        pace = self.uses / np.minimum(capacity, self.ceiling[:, None])
        own_s, sent_bytes = self.chosen(self.own_s), self.chosen(self.sent_bytes)
        demand = queueing.Demand(own_s, self.hidden_s, sent_bytes, self.value, pace, self.floor)
        congestion = queueing.solve(demand, self.shares)
        self.shares = congestion.shares
        return congestion

    def costs(self, pace: Reals, price: Reals, rows: slice = slice(None)) -> Reals:
        """For each setting: the log of the job's own time, plus what it costs the other jobs."""
        sent_bytes = self.sent_bytes[rows]
        crossing_s = sent_bytes * pace[rows, None]
        step_s = queueing.step_time(self.own_s[rows], self.hidden_s[rows, None], crossing_s)
        toll = (price[rows] / self.value[rows])[:, None] * sent_bytes / step_s
        # A surge in load would catch the job at this setting, and hold it to its floor.
        toll += _SURGE_SHARE * np.log1p(sent_bytes / (step_s * self.floor[rows, None] + 1.0))
        barred = self.barred[rows] + RULED_OUT * (self.batch[rows] > self.largest_batch[rows, None])
        barred += _NEEDLESS * self._is_needless(step_s, rows)
        return np.asarray(self.log_steps[rows] + np.log(step_s) + toll + barred)

    def _is_needless(self, step_s: Reals, rows: slice) -> Mask:
        """Every setting but the owner's own, where the exchange costs that one no time."""
        recipe = self.recipe[rows]
        bearable = np.where(self.choice[rows] == recipe, _FREE_EXCHANGE, _FREE_EXCHANGE / 2)
        at_recipe = step_s[np.arange(len(recipe)), recipe]
        is_free = at_recipe <= (1 + bearable) * self.recipe_compute_s[rows]
        return np.asarray(is_free[:, None] & (np.arange(step_s.shape[1]) != recipe[:, None]))

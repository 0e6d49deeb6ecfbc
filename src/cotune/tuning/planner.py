"""Plans the fleet as one: the job with most to gain moves, prices follow, and so on."""

from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from cotune.core.configuration import Setting
from cotune.tuning.arrays import Grid, Mask, Reals, steps_lost
from cotune.tuning.board import Board
from cotune.tuning.damping import MoveBudget, least_gain
from cotune.tuning.queueing import step_time

# These bound the time of a pass. The next pass goes on where this one stopped.
_MOST_ROUNDS, _MOST_CANDIDATES = 5, 40
# Jobs fall into step and take turns, so they harm each other less than random arrivals would.
_PRICE = 0.8
# A setting is expected to last as long again as the load has held, within these bounds.
_TENURE_S = (60.0, 600.0)
# Added to a jump in accumulation that could instead be walked for free.
_NEEDLESS_JUMP = 100.0


class Move(NamedTuple):
    row: int
    old: Setting
    # The share of the job's time that it saves, counting what it costs other jobs.
    gain: float


class Planner:
    """One planning pass. `board.choice` follows the moves that it makes."""

    def __init__(self, board: Board, capacity: Reals, priced: bool) -> None:
        self.board = board
        self._capacity = capacity
        self._price = _PRICE * priced
        self.congestion = board.congestion(capacity)
        self.budget = MoveBudget(board.uses)

    def revalue(self, weights: Reals, trained_s: Reals) -> None:
        """The objective is a weighted mean of log times, so a second is worth weight / time.

        Prices take the new values in at the next move, or the next pass.
        """
        board = self.board
        steps_left = board.progress_left * np.exp(board.chosen(board.log_steps))
        value = weights / (trained_s + steps_left * self.congestion.step_s)
        is_new = not np.allclose(value / value.sum(), board.value, rtol=0.25, atol=0.0)
        board.value = value / value.sum()
        if is_new:
            self._settle()

    def costs(self, row: int) -> Reals:
        """The cost of each of one job's settings."""
        width = len(self.board.seats[row].grid)
        return np.asarray(self._costs(slice(row, row + 1))[0, :width])

    def extra_costs(self, row: int, tenure_s: float) -> Reals:
        """Each setting's cost over the present one, with the switch spread over its tenure."""
        board, costs = self.board, self.costs(row)
        grid, current = board.seats[row].grid, board.choice[row]
        lost, needless = _switching_costs(grid.settings)
        width, pace = len(costs), self.congestion.pace[row]
        crossing_s = pace * board.sent_bytes[row, :width]
        step_s = step_time(board.own_s[row, :width], board.hidden_s[row : row + 1], crossing_s)
        left_s = board.progress_left[row] * np.exp(board.log_steps[row, :width]) * step_s
        lost = lost[current] + board.leaving_steps[row] * (grid.bits != grid.bits[current])
        jump = np.log1p(lost * step_s / np.minimum(left_s, tenure_s))
        outlook = board.seats[row].outlook
        # Where settings are ruled out, the walk may lead through one.
        may_walk = outlook is not None and not outlook.ruled_out.any()
        return np.asarray(costs - costs[current] + jump + may_walk * needless[current])

    def move(self, row: int, new: int) -> bool:
        """Make a move, unless too many jobs on its links have already moved that way."""
        board = self.board
        old, setting = board.setting(row), board.seats[row].grid.settings[new]
        lighter = setting.bits < old.bits or setting.accumulation > old.accumulation
        heavier = setting.bits > old.bits or setting.accumulation < old.accumulation
        if not self.budget.take(row, lighter, heavier):
            return False
        board.choice[row] = new
        return True

    def improve(self, now: float, free: Mask, news_at: Reals) -> Iterator[Move]:
        """Move `free` jobs in rounds. A round moves at most one job on each link, so none acts on
        a price that is out of date. `news_at` is when each job's links last changed."""
        board, free, candidates = self.board, free.copy(), _MOST_CANDIDATES
        least = least_gain(now, news_at)
        for _ in range(_MOST_ROUNDS):
            costs = self._costs(slice(None))
            gains = board.chosen(costs) - costs.min(axis=1)
            hopeful = np.flatnonzero((gains > least) & free & self.budget.has_room())
            touched, moved = np.zeros(board.uses.shape[1]), False
            for row in hopeful[np.argsort(-(gains * board.value)[hopeful])].tolist():
                if candidates and not touched @ board.uses[row]:
                    free[row], candidates = False, candidates - 1
                    if move := self._try(now, row, least[row], news_at[row]):
                        touched, moved = touched + board.uses[row], True
                        yield move
            if not moved:
                return
            self._settle()

    def _try(self, now: float, row: int, least: float, news_at: float) -> Move | None:
        seat, old, (shortest, longest) = self.board.seats[row], self.board.setting(row), _TENURE_S
        extra = self.extra_costs(row, min(shortest + now - news_at, longest))
        net = extra + least + seat.momentum.resistance(now, seat.grid, old, news_at)
        new = int(net.argmin())
        if net[new] >= 0 or not self.move(row, new):
            return None
        seat.momentum.moved(now, old, seat.grid.settings[new])
        return Move(row, old, -float(np.expm1(extra[new])))

    def _costs(self, rows: slice) -> Reals:
        return self.board.costs(self.congestion.pace, self._price * self.congestion.price, rows)

    def _settle(self) -> None:
        self.congestion = self.board.congestion(self._capacity)


@lru_cache(maxsize=64)
def _switching_costs(settings: tuple[Setting, ...]) -> tuple[Reals, Reals]:
    """From each setting to each: the steps lost, and a charge on jumps that need not be made."""
    grid = Grid(settings)
    lost = np.array([steps_lost(old, grid.accumulation) for old in grid.accumulation])
    old, new = grid.accumulation[:, None, None], grid.accumulation[None, :, None]
    between = (grid.accumulation - old) * (grid.accumulation - new) < 0
    has_stop = (between & (grid.bits[:, None] == grid.bits)).any(axis=2)
    return lost, _NEEDLESS_JUMP * (has_stop & (lost > 0))

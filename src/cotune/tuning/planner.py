"""Plans the fleet as one: the job with most to gain moves, prices follow, and so on."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np

from cotune.tuning.arrays import Mask, Reals
from cotune.tuning.board import Board, switching_costs
from cotune.tuning.damping import MIN_GAIN, Momentum, MoveBudget

# Bounds the time of a pass. The next pass goes on where this one stopped.
_MOST_MOVES = 24
# Jobs fall into step and take turns, so they harm each other less than random arrivals would.
_PRICE = 0.6
# A setting is expected to last this long, or for the rest of the job.
_TENURE_S = 300.0


class Move(NamedTuple):
    row: int
    old: int
    new: int
    # The share of the job's time that it saves, counting what it costs other jobs.
    gain: float


class Planner:
    """One planning pass. `board.choice` follows the moves that it makes."""

    def __init__(self, board: Board, capacity: Reals, priced: bool) -> None:
        self._board = board
        self._capacity = capacity
        self._priced = priced
        self.congestion = board.congestion(capacity)
        self.budget = MoveBudget(board.uses)

    @property
    def steps_left(self) -> Reals:
        board = self._board
        return np.asarray(board.progress_left * np.exp(board.chosen(board.log_steps)))

    def revalue(self, weights: Reals, trained_s: Reals) -> None:
        """The objective is a weighted mean of log times, so a second is worth weight / time."""
        total_s = trained_s + self.steps_left * self.congestion.step_s
        self._board.value = weights / total_s
        self.congestion = self._board.congestion(self._capacity)

    def costs(self, rows: slice = slice(None)) -> Reals:
        return self._board.costs(
            self.congestion.pace, self._priced * _PRICE * self.congestion.price, rows
        )

    def extra_costs(self, row: int) -> Reals:
        """Each setting's cost over the job's present one, the switch included."""
        board = self._board
        grid, current = board.grids[row], board.choice[row]
        costs = self.costs(slice(row, row + 1))[0, : len(grid)]
        lost, needless = switching_costs(grid.settings)
        tenure = min(self.steps_left[row], _TENURE_S / self.congestion.step_s[row]) + 1
        return np.asarray(costs - costs[current] + lost[current] / tenure + needless[current])

    def move(self, row: int, new: int) -> bool:
        """Make a move, unless too many jobs on its links have already moved that way."""
        board, settings = self._board, self._board.grids[row].settings
        if not self.budget.take(row, settings[board.choice[row]], settings[new]):
            return False
        board.choice[row] = new
        self.congestion = board.congestion(self._capacity)
        return True

    def improve(
        self, now: float, free: Mask, momenta: Mapping[str, Momentum], news_at: Reals
    ) -> Iterator[Move]:
        """Move `free` jobs, one at a time, so that none acts on a price that is out of date."""
        board, free = self._board, free.copy()
        for _ in range(_MOST_MOVES):
            costs = self.costs()
            gains = (board.chosen(costs) - costs.min(axis=1)) * (free & self.budget.has_room())
            hopeful = np.flatnonzero(gains > MIN_GAIN)
            for row in hopeful[np.argsort(-(gains * board.value)[hopeful])].tolist():
                free[row] = False
                old, extra = int(board.choice[row]), self.extra_costs(row)
                momentum = momenta[board.names[row]]
                needed = momentum.resistance(now, board.grids[row], old, news_at[row])
                new = int((extra + needed).argmin())
                if extra[new] + needed[new] < 0 and self.move(row, new):
                    yield Move(row, old, new, -float(np.expm1(extra[new])))
                    break
            else:
                return

"""Plans the fleet as one: the job with most to gain moves, prices follow, and so on."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from cotune.core.configuration import Setting
from cotune.tuning.arrays import ACCUMULATION, Mask, Reals
from cotune.tuning.learning.belief import LEAST_GAIN
from cotune.tuning.planning.board import RULED_OUT, Board
from cotune.tuning.planning.damping import MoveBudget

# Bounds the time of a pass. The next pass goes on where this one stopped.
_MOST_ROUNDS = 10
# A job that has trained for less may still be at an opening that was only a guess.
_NEW_S = 15.0


class Move(NamedTuple):
    row: int
    old: Setting
    # The share of the job's time that it saves, counting what it costs other jobs.
    gain: float


class Planner:
    """One planning pass. `board.choice` follows the moves that it makes."""

    def __init__(self, board: Board, capacity: Reals, priced: bool) -> None:
        self.board = board
        self.capacity, self._priced = capacity, priced
        self._settle()
        self.budget = MoveBudget(board.uses)
        self._is_new = np.zeros(len(board.seats), bool)

    def revalue(self, weights: Reals, trained_s: Reals) -> None:
        """The objective is a weighted mean of log times, so a second is worth weight / time."""
        board = self.board
        rounds_left = board.progress_left * np.exp(board.chosen(board.log_rounds))
        value = weights / (trained_s + rounds_left * self.congestion.round_s)
        board.value, self._is_new = value / value.sum(), trained_s < _NEW_S
        self._settle()

    def costs(self, row: int) -> Reals:
        """The cost of each of one job's settings."""
        return np.asarray(self._costs(slice(row, row + 1))[0, : len(self.board.seats[row].grid)])

    def _extra_costs(self, row: int) -> Reals:
        """Each setting's cost over the present one, whether or not the job may stay there."""
        seat, present = self.board.seats[row], self.board.choice[row]
        costs = self.costs(row)
        # The learning rate follows the batch, and jumps in it set training back.
        batch = seat.grid.knobs[:, ACCUMULATION]
        levels = np.unique(batch)
        apart = np.abs(levels.searchsorted(batch) - levels.searchsorted(batch[present]))
        jumps = (apart > 1) & (np.abs(batch - batch[present]) > np.log(2.01))
        return np.asarray(costs - costs[present] + jumps * RULED_OUT / 10)

    def move(self, row: int, new: int, is_urgent: bool = False) -> bool:
        """Make a move, unless too many jobs on its links have already moved that way."""
        thrift = self.board.seats[row].grid.thrift
        ways = thrift[new] - thrift[self.board.choice[row]]
        if not self.budget.take(row, bool((ways > 0).any()), bool((ways < 0).any()), is_urgent):
            return False
        self.board.choice[row] = new
        return True

    def improve(self, now: float, free: Mask) -> Iterator[Move]:
        """Move `free` jobs in rounds. A round moves at most one job on each link, so none acts on
        a price that is out of date."""
        board, free, candidates = self.board, free.copy(), _MOST_ROUNDS**2
        for _ in range(_MOST_ROUNDS):
            costs = self._costs(slice(None))
            gains = board.chosen(costs) - costs.min(axis=1)
            hopeful = np.flatnonzero((gains > LEAST_GAIN) & free & self.budget.has_room())
            touched, moved = np.zeros(board.uses.shape[1]), False
            for row in hopeful[np.argsort(-(gains * board.value)[hopeful])].tolist():
                if candidates and not touched @ board.uses[row]:
                    free[row], candidates = False, candidates - 1
                    if move := self._try(now, row):
                        touched, moved = touched + board.uses[row], True
                        yield move
            if not moved:
                return
            self._settle()

    def _try(self, now: float, row: int) -> Move | None:
        seat, present = self.board.seats[row], int(self.board.choice[row])
        extra = self._extra_costs(row)
        net = extra + LEAST_GAIN + seat.momentum.resistance(now, seat.grid, present)
        new = int(net.argmin())
        if net[new] < 0:
            net += seat.inertia()
            new = int(net.argmin())
        least, gain = net[new], -float(np.expm1(min(extra[new], 1.0)))
        streams, unproven = seat.grid.pods_differ, seat.outlook.unproven
        if streams[present] and not streams[new] and unproven[new]:
            # Going back to one model ends the generation, and would end a trial with it.
            new = int(np.where(streams | unproven, np.inf, net).argmin())
        is_urgent = gain > 0.5 and seat.grid.keeps_off[new] and self._is_new[row]
        is_urgent |= seat.grid.keeps_off[present] and streams[new]
        if least >= 0 or not self.move(row, new, bool(is_urgent)):
            return None
        old = seat.grid.settings[present]
        seat.momentum.moved(now, seat.grid.thrift[new] - seat.grid.thrift[present])
        return Move(row, old, gain)

    def _costs(self, rows: slice) -> Reals:
        costs = self.board.costs(self.congestion.pace, self._priced * self.congestion.price, rows)
        return np.asarray(costs + self._dilution[rows, None] * ~self.board.lends[rows])

    def _settle(self) -> None:
        board = self.board
        self.congestion = board.congestion(self.capacity)
        self._dilution = np.zeros(len(board.seats))
        if board.loans and self._priced:
            harm = self.congestion.ceiling_cost * board.roles[0]
            self._dilution = board.loans.dilution(*board.roles, harm) / board.value

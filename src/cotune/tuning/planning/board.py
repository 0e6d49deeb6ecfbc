"""The whole fleet as arrays of jobs by settings, so that a planning pass is a few operations."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from cotune.core.configuration import Setting
from cotune.tuning.arrays import Grid, Mask, Reals
from cotune.tuning.learning.timing import is_free
from cotune.tuning.outlook import Outlook
from cotune.tuning.planning import queueing
from cotune.tuning.planning.damping import Momentum
from cotune.tuning.planning.loans import Loans

# Added to the cost of a setting that is ruled out, so that it is taken only if all others are.
RULED_OUT = 1e3
# Outweighs any gain in time, but not a failure of the owner's own setting.
AS_WRITTEN = 10.0
# A price holds only near the present plan, and must never outweigh a bar.
_LONGEST_PRICED = np.log(4)


@dataclass
class JobEntry:
    """One job's place on the board, which outlasts any one board."""

    name: str
    grid: Grid
    # 1 for each link that the job crosses.
    uses: Reals
    off_limits: Mask
    first_outlook: Callable[[], Outlook]
    inertia: Callable[[], Reals | float]
    momentum: Momentum = field(default_factory=Momentum)

    @cached_property
    def outlook(self) -> Outlook:
        """The first waits until it is needed, as a new leader admits all jobs at once."""
        return self.first_outlook()

    @cached_property
    def may_leave(self) -> bool:
        """Whether it may keep off its links."""
        return bool((self.grid.keeps_off & ~self.off_limits).any())

    def barred(self) -> Reals:
        """What keeps the job from staying at each setting."""
        outlook = self.outlook
        bars = outlook.ruled_out + RULED_OUT * self.off_limits
        return RULED_OUT * bars

    def is_trial(self, setting: Setting) -> bool:
        return setting in self.grid.index and bool(self.outlook.unproven[self.grid.index[setting]])


def round_times(outlook: Outlook, pace: Reals | float) -> Reals:
    """At each setting, where a byte takes `pace` to cross."""
    crossing_s = pace * outlook.sent_bytes
    return queueing.round_time(outlook.own_s, outlook.hidden_s, crossing_s, outlook.exposed)


def costs(log_rounds: Reals, round_s: Reals, sent_bytes: Reals, price: Reals | float) -> Reals:
    """The logarithm of a job's time for a unit of progress, and what its bytes cost the others."""
    return log_rounds + np.log(round_s) + price * sent_bytes / round_s


class Board:
    """Holds for one set of jobs; make another when a job arrives or leaves."""

    def __init__(self, seats: Sequence[JobEntry], before: "Board | None") -> None:
        self.seats = list(seats)
        self.row = {seat.name: row for row, seat in enumerate(seats)}
        shape = len(seats), max(len(seat.grid) for seat in seats)
        self.log_rounds, self.hidden_s, self.sent_bytes, self.exposed = np.zeros((4, *shape))
        self.own_s, self.charges = np.ones(shape), np.full(shape, np.inf)
        # Jobs by links: whether the job crosses the link, and its share at the last equilibrium.
        self.uses = np.array([seat.uses for seat in seats])
        self.shares = np.zeros_like(self.uses)
        self.progress_left, self.floor, self.recipe_work_s = np.zeros((3, len(seats)))
        self.ceiling = np.full(len(seats), np.inf)
        self.sends, self.lends = np.zeros((2, *shape), dtype=bool)
        self.loans: Loans | None = None
        # Whether each job's ceiling is one that it has been given to send at.
        self.is_sending = np.ones(len(seats), dtype=bool)
        # What a second of each job's time is worth.
        self.value = np.full(len(seats), 1 / len(seats))
        # The setting that each job has been given, and its owner's, as indices into its grid.
        self.choice, self.recipe = np.zeros((2, len(seats)), dtype=np.intp)
        for row, seat in enumerate(seats):
            self.update(row)
            if before and seat.name in before.row:
                self.shares[row] = before.shares[before.row[seat.name]]

    def update(self, row: int) -> None:
        seat = self.seats[row]
        outlook, cells = seat.outlook, (row, slice(len(seat.grid)))
        self.log_rounds[cells], self.sent_bytes[cells] = outlook.log_rounds, outlook.sent_bytes
        self.own_s[cells], self.hidden_s[cells] = outlook.own_s, outlook.hidden_s
        self.exposed[cells] = outlook.exposed
        self.sends[cells] = ~seat.grid.keeps_off
        self.lends[cells] = seat.grid.keeps_off & ~seat.grid.rests
        self.charges[cells] = outlook.reluctance + outlook.switching + seat.barred()
        self.progress_left[row] = outlook.progress_left
        self.recipe[row], self.recipe_work_s[row] = outlook.recipe, outlook.recipe_work_s

    def setting(self, row: int) -> Setting:
        return self.seats[row].grid.settings[int(self.choice[row])]

    @property
    def keeping_off(self) -> Mask:
        return ~self.roles[0]

    @property
    def roles(self) -> tuple[Mask, Mask]:
        """Which jobs send, and which could lend."""
        chosen = np.arange(len(self.seats)), self.choice
        return self.sends[chosen], self.lends[chosen]

    def planned_ceilings(self) -> Reals:
        """A sender counts on no loan that has yet to come."""
        if not (loans := self.loans):
            return self.ceiling
        due = loans.ceilings(*self.roles)
        due = np.where(self.is_sending, np.minimum(due, self.ceiling), due)
        return np.where(loans.takes_part, due, self.ceiling)

    def chosen(self, table: Reals) -> Reals:
        """Each job's entry at its present setting."""
        return np.asarray(table[np.arange(len(self.seats)), self.choice])

    def congestion(self, capacity: Reals) -> queueing.Congestion:
        pace = self.uses / capacity
        own_s, hidden_s, sent = map(self.chosen, (self.own_s, self.hidden_s, self.sent_bytes))
        demand = queueing.Demand(
            own_s,
            hidden_s,
            sent,
            self.value,
            pace,
            self.floor,
            self.planned_ceilings(),
            self.chosen(self.exposed),
        )
        congestion = queueing.solve(demand, self.shares)
        self.shares = congestion.shares
        return congestion

    def costs(self, pace: Reals, price: Reals, rows: slice) -> Reals:
        sent = self.sent_bytes[rows]
        round_s = queueing.round_time(
            self.own_s[rows], self.hidden_s[rows], pace[rows, None] * sent, self.exposed[rows]
        )
        recipe, each = self.recipe[rows], np.arange(len(sent))
        # A slower setting sends for longer, or a job could dodge the price by making no progress.
        time = self.log_rounds[rows] + np.log(round_s)
        longer = np.exp(np.minimum(time - time[each, self.choice[rows], None], _LONGEST_PRICED))
        prices = (price / self.value)[rows, None] * longer
        cost = costs(self.log_rounds[rows], round_s, sent, prices) + self.charges[rows]
        at_recipe = self.choice[rows] == recipe
        cost[each, recipe] -= AS_WRITTEN * is_free(
            round_s[each, recipe], self.recipe_work_s[rows], at_recipe
        )
        return np.asarray(cost)

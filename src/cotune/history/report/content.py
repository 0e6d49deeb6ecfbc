"""What a report shows. Times are those of its history, or of the leader's clock."""

from collections.abc import Sequence
from itertools import groupby
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from cotune.core.accounts import Totals
from cotune.core.configuration import Configuration, Setting
from cotune.history.results.holds import Episode, Outage


class Figure(NamedTuple):
    """A headline number, already formatted."""

    label: str
    value: str
    detail: str = ""
    bad: bool = False


class LinkPoint(NamedTuple):
    """Shares of the link in the `seconds` before `at`."""

    at: float
    seconds: float
    tenants: float
    fleet: float


class LinkContent(Struct, frozen=True):
    name: str
    points: Sequence[LinkPoint]
    is_monitored: bool = True
    warning: str = ""

    @property
    def loads(self) -> dict[str, float]:
        """Means over the time that was measured."""
        _, seconds, tenants, fleet = np.array(self.points).T
        shares = {"load": tenants + fleet, "fleet_load": fleet}
        return {name: float(np.average(each, weights=seconds)) for name, each in shares.items()}


class StepPoint(NamedTuple):
    """One step, or several in a row, that took the `seconds` before `at`."""

    at: float
    seconds: float
    setting: Setting
    loss: float | None
    sent_bits: float | None = None


class JobContent(Struct, frozen=True, kw_only=True):
    name: str
    workers: int
    began: float
    ended: float
    # As in `cotune status`; or, where a history does not hold its end, "unfinished".
    state: str
    failure: str | None = None
    totals: Totals
    advised: Setting | None = None
    target_loss: float | None
    # If so, the losses of its steps say nothing of how near it is.
    target_is_held_out: bool = False
    restarts: int
    # Its last, as its script counts.
    step: int
    steps: Sequence[StepPoint]


class DecisionContent(NamedTuple):
    at: float
    configuration: Configuration
    has_run: bool = True


class Live(Struct, frozen=True):
    """What a page needs to keep itself up to date."""

    # False on the page of a replica that stands by.
    leads: bool
    # Their origins, and what lets the page read from them.
    replicas: Sequence[str]
    viewing_pass: str
    refresh_s: float


class Content(Struct, frozen=True, kw_only=True):
    title: str
    subtitle: str
    began: float = 0.0
    ended: float = 0.0
    figures: Sequence[Figure] = ()
    links: Sequence[LinkContent] = ()
    jobs: Sequence[JobContent] = ()
    # In order of time.
    decisions: Sequence[DecisionContent] = ()
    faults: Sequence[Episode] = ()
    violations: Sequence[str] = ()
    notes: Sequence[str] = ()
    # Of the whole fleet.
    totals: Totals | None = None
    # As in `Results`.
    last_job: str | None = None
    unfinished: Sequence[str] = ()
    # What the history lacks.
    gaps: Sequence[str] = ()
    live: Live | None = None

    @property
    def faults_by_time(self) -> list[tuple[Episode, list[Outage]]]:
        """An episode comes in parts if other faults fell between its own."""
        rows = [(episode, fault) for episode in self.faults for fault in episode.outages]
        rows.sort(key=lambda row: row[1].at)
        return [(key, [fault for _, fault in part]) for key, part in groupby(rows, itemgetter(0))]

"""What a report shows. Times are seconds from its start."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from cotune.core.accounts import Totals
from cotune.core.configuration import Configuration, Setting


class Figure(NamedTuple):
    """A headline number, already formatted."""

    label: str
    value: str
    detail: str = ""
    bad: bool = False


class LinkPoint(NamedTuple):
    """Shares of the link in the interval that ends at `at`."""

    at: float
    tenants: float
    fleet: float


class LinkContent(Struct, frozen=True):
    name: str
    points: Sequence[LinkPoint]

    @property
    def mean(self) -> LinkPoint:
        seconds = np.diff([point.at for point in self.points], prepend=np.nan)
        seconds[:1] = np.median(seconds[1:]) if len(seconds) > 1 else 1.0
        return LinkPoint(*np.average(self.points, axis=0, weights=seconds + 1e-9).tolist())


class StepPoint(NamedTuple):
    """One step, or several in a row, that took the `seconds` before `at`."""

    at: float
    seconds: float
    setting: Setting
    loss: float | None


class JobContent(Struct, frozen=True, kw_only=True):
    name: str
    workers: int
    began: float
    ended: float
    # As in `cotune status`; or, where a history does not hold its end, "unfinished".
    state: str
    failure: str | None = None
    totals: Totals
    own: Setting | None = None
    advised: Setting | None = None
    target_loss: float | None
    restarts: int
    steps: Sequence[StepPoint]


class DecisionContent(NamedTuple):
    at: float
    configuration: Configuration


class FaultContent(NamedTuple):
    at: float
    # None if it never healed.
    until: float | None
    text: str
    # The seconds for which it held up each job.
    held: Mapping[str, float]
    # The steps that each had to do again, where that is known.
    again: Mapping[str, int] = {}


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
    duration: float
    figures: Sequence[Figure] = ()
    links: Sequence[LinkContent] = ()
    jobs: Sequence[JobContent] = ()
    # In order of time.
    decisions: Sequence[DecisionContent] = ()
    faults: Sequence[FaultContent] = ()
    violations: Sequence[str] = ()
    notes: Sequence[str] = ()
    # Of the whole fleet.
    totals: Totals | None = None
    # What the history lacks.
    gaps: Sequence[str] = ()
    live: Live | None = None

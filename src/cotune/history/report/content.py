"""What a report shows. Times are seconds from its start."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

from msgspec import Struct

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
    state: Literal["reached", "running", "unfinished", "ended"]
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
    # A live page reloads itself this often.
    refresh_s: int | None = None

"""Every order of steps, reports, plans, writes, failovers and crashes, for one Lead and Controller.

A message, once sent, may arrive at any later time, any number of times, or never. Rounds are taken
as whole here; the round model shows that they are.
"""

from collections.abc import Iterator, Mapping, Sequence
from functools import cache
from typing import Any, NamedTuple

from msgspec.structs import replace

from cotune.controller.core import records
from cotune.controller.core.controller import Controller
from cotune.controller.core.work import Send, Work
from cotune.core.configuration import Configuration, Grant, Reason, Stamp
from cotune.core.jobs import FleetSpec, LinkSpec, StartCause
from cotune.core.measurements import Measurement, Signals
from cotune.core.messages import Report, Update
from cotune.core.transactions import Outcome, Transaction
from cotune.history.check import check
from cotune.history.events import EntrySaved, RoundApplied
from cotune.lab.ledger import write
from cotune.tuning.fixed import FixedPolicy
from cotune.tuning.policy import Decision, JobView
from cotune.worker.core.lead import Lead
from cotune.worker.core.lead_work import Begin
from rigs.explorer.exhaustive import Catalogue
from rigs.toy import JOB, toy_spec

FLEET = FleetSpec((LinkSpec(0, 1e8, monitored=False),), policy="alternating")
SPEC = replace(toy_spec(), pod_sizes={0: 2})


class Alternating(FixedPolicy):
    """Wants the other of two settings, until there are `versions` versions."""

    def __init__(self, versions: int) -> None:
        super().__init__(FLEET, SPEC.default)
        self._versions = versions

    def start(
        self, now: float, job: str, cause: StartCause, step: int, jobs: Mapping[str, JobView]
    ) -> Decision:
        return self._after(0)

    def plan(self, now: float, jobs: Mapping[str, JobView]) -> list[Decision]:
        versions = [view.current.version for view in jobs.values() if view.changeable]
        return [self._after(version) for version in versions if version < self._versions]

    def _after(self, version: int) -> Decision:
        return Decision(JOB, SPEC.offered[version % 2], Grant(1e8, 1e6), Reason("", ""))


class JobSide:
    def __init__(self, kind: type[Lead], token: int | None) -> None:
        self.lead, self.token = kind(control_interval=0.0), token
        self.step = 0
        self.configuration: Configuration | None = None

    def connect(self) -> Sequence[object]:
        if self.token:
            token, self.token = self.token, None
            return self.lead.request_generation(0.0, SPEC, "first", token)
        return self.lead.connected(0.0)

    def receive(self, update: Update) -> Sequence[object]:
        work = self.lead.receive(0.0, update)
        for item in work:
            if isinstance(item, Begin):
                self.configuration = item.configuration
                self.step = item.configuration.effective_step
        return work

    def commit(self) -> Sequence[object]:
        step, ran = self.step, self.configuration
        assert ran
        measurement = Measurement(
            JOB, ran.generation, step, ran.version, ran.setting, 1.0, 0.0, 0.0, (), Signals(1.0)
        )
        applied = RoundApplied(
            0.0, JOB, 0, Stamp(ran.generation, step, 0, ran.version), ran.setting, 0
        )
        (self.configuration, *_), work = self.lead.step(0.0, measurement)
        self.step += 1
        return [applied, *work]


class ControlSide:
    def __init__(self, kind: type[Controller], versions: int, stored: dict[str, bytes]) -> None:
        state = {key: value for key, value in stored.items() if key.startswith(records.STATE)}
        self.controller = kind(FLEET, Alternating(versions), state, 0.0)

    def report(self, report: Report) -> Sequence[object]:
        return _unwrapped(self.controller.report(0.0, JOB, report))

    def tick(self) -> Sequence[object]:
        return _unwrapped(self.controller.tick(0.0))

    def saved(self, transaction: Transaction) -> Sequence[object]:
        return _unwrapped(self.controller.written(0.0, transaction.id, Outcome.SAVED))


def _unwrapped(work: list[Work]) -> Sequence[object]:
    return [item.update if isinstance(item, Send) else item for item in work]


class Ledger:
    def __init__(self) -> None:
        self.stored: dict[str, bytes] = {}

    def write(self, transaction: Transaction) -> list[EntrySaved]:
        assert transaction.holds(self.stored)
        return [EntrySaved(0.0, entry) for entry in write(self.stored, transaction)]


class State(NamedTuple):
    job: int
    control: int
    ledger: int
    failovers_left: int
    crashes_left: int
    reports: frozenset[int] = frozenset()
    updates: frozenset[int] = frozenset()
    # A transaction on its way to the ledger; and one whose answer is on its way back.
    writing: int | None = None
    written: int | None = None
    history: frozenset[int] = frozenset()


class SwitchModel:
    def __init__(
        self,
        steps: int,
        versions: int,
        failovers: int,
        crashes: int,
        lead: type[Lead] = Lead,
        controller: type[Controller] = Controller,
    ) -> None:
        self._steps = steps
        self._catalogue = catalogue = Catalogue()
        self._values = catalogue.values
        self._new_job = cache(lambda token: catalogue.machine(JobSide, lead, token))
        self._elect = cache(
            lambda ledger: catalogue.machine(
                ControlSide, controller, versions, self._values[ledger].stored
            )
        )
        self._judge = cache(self._breach)
        # The kinds of entry that some state has, to show what the search reached.
        self.kinds: set[str] = set()
        ledger = catalogue.machine(Ledger)
        first = State(self._new_job(crashes + 1), self._elect(ledger), ledger, failovers, crashes)
        self.initial = self._call(first, "job", "connect")

    def fault(self, state: State) -> str | None:
        return self._judge(state.history)

    def moves(self, state: State) -> Iterator[tuple[str, State]]:
        step = self._values[state.job].step
        if step and step <= self._steps:
            yield f"step {step} commits", self._call(state, "job", "commit")
        for update in state.updates:
            yield "an update arrives", self._call(state, "job", "receive", update)
        for report in state.reports:
            yield "a report arrives", self._call(state, "control", "report", report)
        yield "the controller plans", self._call(state, "control", "tick")
        if state.writing is not None:
            sent = state._replace(writing=None, written=state.writing)
            yield "the ledger writes", self._call(sent, "ledger", "write", state.writing)
        if state.written is not None:
            answered = state._replace(written=None)
            yield "the write is answered", self._call(answered, "control", "saved", state.written)
        if left := state.failovers_left:
            elected = state._replace(
                control=self._elect(state.ledger),
                writing=None,
                written=None,
                failovers_left=left - 1,
            )
            yield "failover", self._call(elected, "job", "connect")
        if left := state.crashes_left:
            restarted = state._replace(job=self._new_job(left), crashes_left=left - 1)
            yield "the lead restarts", self._call(restarted, "job", "connect")

    def _call(self, state: State, part: str, method: str, *arguments: int) -> State:
        machine, outputs = self._catalogue.call(getattr(state, part), method, *arguments)
        changes: dict[str, Any] = {part: machine}
        for number in outputs:
            match self._values[number]:
                case Transaction():
                    changes["writing"] = number
                    continue
                case Report():
                    pile = "reports"
                case Update():
                    pile = "updates"
                case EntrySaved() | RoundApplied():
                    pile = "history"
                case _:
                    continue
            changes[pile] = changes.get(pile, getattr(state, pile)) | {number}
        return state._replace(**changes)

    def _breach(self, history: frozenset[int]) -> str | None:
        """Judged in every state, so a version that is used before it is saved is caught."""
        events = [self._values[number] for number in history]
        rounds = sorted((e for e in events if isinstance(e, RoundApplied)), key=lambda e: e.stamp)
        saved = [event for event in events if isinstance(event, EntrySaved)]
        self.kinds.update(event.entry.kind for event in saved)
        if rounds and not saved:
            return "saved-first: a round ran on an empty ledger"
        return next(map(str, check(saved + rounds).violations), None)

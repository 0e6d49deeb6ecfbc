"""What is known of the processes that hold a job's unsaved steps."""

from math import inf
from typing import NamedTuple

from cotune.controller.core.lease import ANSWER_S, EXIT_GRACE_S
from cotune.core.configuration import Position
from cotune.core.messages import TOKEN_BITS, GenerationRequest, Report

# The longest that a request waits for a holder that no controller hears.
LONGEST_WAIT_S = 120.0
# A lead that gives way to another, which has no rank for it, leads again within this.
_TURNED_AWAY_S = 4.0
# After a holder was last seen, for it to go and for a new process to find what it has stashed.
_FINDING_STASH_S = 3.0


class _Claim(NamedTuple):
    step: int
    heard_at: float
    until: float


class Holders:
    """None of this is saved: leads repeat it. A word stands for `lasts_s` unless they do."""

    __slots__ = (
        "_asked_at",
        "_claims",
        "_cut_off",
        "_deserted",
        "_lasts_s",
        "_leads_own",
        "_sighted_at",
        "_sighted_by",
        "may_be_firewall",
        "tried",
    )

    def __init__(self, lasts_s: float) -> None:
        self._lasts_s = lasts_s
        # By generation: the latest step that a lead has said it can save.
        self._claims: dict[int, _Claim] = {}
        # A holder was last seen by a request of that launch.
        self._asked_at, self._sighted_at, self._sighted_by = inf, -inf, 0
        # A request's token, and the generation at whose doors its lead found no later step.
        self._deserted = 0, 0
        # As in that report.
        self.tried, self.may_be_firewall = 0, False
        # The token of the last request by the newest generation's own lead.
        self._leads_own: int | None = None
        # A generation, the longest `Report.cut_off_s` in it, and when that was first heard.
        self._cut_off = 0, 0.0, -inf

    def hear(self, now: float, report: Report, generation: int) -> None:
        if report.holds and report.holds[0] <= generation:
            claims = self._claims.items()
            self._claims = {of: its for of, its in claims if now < its.heard_at + LONGEST_WAIT_S}
            of, step = report.holds
            if not (last := self._claims.get(of)) or step >= last.step or last.until <= now:
                self._claims[of] = _Claim(step, now, now + self._lasts_s)
        if report.request:
            self._asked_at = min(self._asked_at, now)
            if (generation, report.cut_off_s) > self._cut_off[:2]:
                self._cut_off = generation, report.cut_off_s, now
            if report.deserted:
                self._deserted = report.request.token, report.deserted
                self.tried, self.may_be_firewall = report.tried, report.may_be_firewall
            if report.generation == generation:
                self._leads_own = report.request.token
            if report.sighted == generation:
                self._sighted_at, self._sighted_by = now, report.request.token >> TOKEN_BITS

    def hung_up(self, now: float, last: Report) -> None:
        """Another of its workers may be about to take the lead, and speak for the same step."""
        if (
            last.holds
            and (claim := self._claims.get(last.holds[0]))
            and claim.step <= last.holds[1]
        ):
            grace_s = _TURNED_AWAY_S if last.phase == "between" else EXIT_GRACE_S
            self._claims[last.holds[0]] = claim._replace(until=min(claim.until, now + grace_s))

    def forget_request(self) -> None:
        self._asked_at = inf

    def waited_s(self, now: float) -> float:
        return now - self._asked_at

    def claimed(self, now: float) -> list[Position]:
        return [(of, its.step) for of, its in self._claims.items() if its.until > now]

    def silences(self, now: float) -> dict[Position, float]:
        """Since each state was last claimed. A lead between generations renews no lease."""
        return {(of, its.step): now - its.heard_at for of, its in self._claims.items()}

    def are_gone(self, request: GenerationRequest, generation: int) -> bool:
        return self._deserted == (request.token, generation)

    def are_proved_gone(self, request: GenerationRequest, generation: int) -> bool:
        return self.are_gone(request, generation) and not self.may_be_firewall

    def may_have_gone_alone(self, now: float, request: GenerationRequest) -> bool:
        """After an outage, the lead's pod is awaited for as long as it may have trained.

        The wait ends once that pod is back, or its machines have been searched for a stash.
        """
        generation, cut_off_s, since = self._cut_off
        is_back = request.token == self._leads_own or request.stashed
        is_awaited = now < since + min(cut_off_s, LONGEST_WAIT_S)
        return is_awaited and not (is_back or self.are_proved_gone(request, generation))

    def _seen_at(self, request: GenerationRequest) -> float:
        """Another launch may have seen this request's own workers."""
        may_be_own = request.holds and request.token >> TOKEN_BITS != self._sighted_by
        return -inf if may_be_own else self._sighted_at

    def have_just_gone(self, now: float, request: GenerationRequest) -> bool:
        return now < self._seen_at(request) + _FINDING_STASH_S

    def may_answer(self, now: float, request: GenerationRequest, is_worth_waiting: bool) -> bool:
        """Whether to wait on for one that is not gone. Its door gets the time to be tried."""
        waited_s = self.waited_s(now)
        if now < self._seen_at(request) + self._lasts_s:
            return waited_s < LONGEST_WAIT_S
        return waited_s < ANSWER_S or is_worth_waiting

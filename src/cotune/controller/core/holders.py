"""What is known of the processes that hold a job's unsaved steps."""

from math import inf

from cotune.controller.core.lease import ANSWER_S, EXIT_GRACE_S
from cotune.core.configuration import Position
from cotune.core.messages import GenerationRequest, Report

# The longest that a request waits for a holder that no controller hears.
LONGEST_WAIT_S = 120.0
# A lead that gives way to another, which has no rank for it, leads again within this.
_TURNED_AWAY_S = 4.0
# After a holder was last seen, for it to go and for a new process to find what it has stashed.
_FINDING_STASH_S = 3.0


class Holders:
    """None of this is saved: leads repeat it. A word stands for `lasts_s` unless they do."""

    __slots__ = ("_asked_at", "_claims", "_cut_off", "_deserted", "_lasts_s", "_sighted_at")

    def __init__(self, lasts_s: float) -> None:
        self._lasts_s = lasts_s
        # By generation: the latest step that a lead says it can save, and until when that stands.
        self._claims: dict[int, tuple[int, float]] = {}
        self._asked_at, self._sighted_at = inf, -inf
        # A request's token, and the generation at whose doors its lead found no later step.
        self._deserted = 0, 0
        # A generation, the longest `Report.cut_off_s` in it, and when that was first heard.
        self._cut_off = 0, 0.0, -inf

    def hear(self, now: float, report: Report, generation: int) -> None:
        if report.holds and report.holds[0] <= generation:
            self._claims = {of: its for of, its in self._claims.items() if its[1] > now}
            of, step = report.holds
            if step >= self._claims.get(of, (0, now))[0]:
                self._claims[of] = step, now + self._lasts_s
        if report.request:
            self._asked_at = min(self._asked_at, now)
            if (generation, report.cut_off_s) > self._cut_off[:2]:
                self._cut_off = generation, report.cut_off_s, now
            if report.deserted:
                self._deserted = report.request.token, report.deserted
            if report.sighted == generation:
                self._sighted_at = now

    def hung_up(self, now: float, last: Report) -> None:
        """Another of its workers may be about to take the lead, and speak for the same step."""
        if last.holds and (claim := self._claims.get(last.holds[0])) and claim[0] <= last.holds[1]:
            grace_s = _TURNED_AWAY_S if last.phase == "between" else EXIT_GRACE_S
            self._claims[last.holds[0]] = claim[0], min(claim[1], now + grace_s)

    def forget_request(self) -> None:
        self._asked_at = inf

    def waited_s(self, now: float) -> float:
        return now - self._asked_at

    def claimed(self, now: float) -> list[Position]:
        return [(of, step) for of, (step, until) in self._claims.items() if until > now]

    def are_gone(self, request: GenerationRequest, generation: int) -> bool:
        return self._deserted == (request.token, generation)

    def may_have_gone_alone(self, now: float) -> bool:
        """After an outage, the lead's pod is awaited for as long as it may have trained."""
        _, cut_off_s, since = self._cut_off
        return now < since + min(cut_off_s, LONGEST_WAIT_S)

    def have_just_gone(self, now: float) -> bool:
        return now < self._sighted_at + _FINDING_STASH_S

    def may_answer(self, now: float, is_worth_waiting: bool) -> bool:
        """Whether to wait on for one that is not gone. Its door gets the time to be tried."""
        waited_s = self.waited_s(now)
        if now < self._sighted_at + self._lasts_s:
            return waited_s < LONGEST_WAIT_S
        return waited_s < ANSWER_S or is_worth_waiting

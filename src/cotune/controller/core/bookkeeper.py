"""Keeps a job's account: dates its steps, and has the policy price them."""

from collections import deque
from collections.abc import Sequence
from math import inf

from msgspec.structs import replace

from cotune.controller.core.advice import advise, price_of
from cotune.core.accounts import Account, LeadClock, Quote
from cotune.core.configuration import FULL_BITS, Configuration, Setting
from cotune.core.entries import Manifest
from cotune.core.jobs import JobSpec, StartCause
from cotune.core.measurements import Measurement
from cotune.core.messages import Report
from cotune.tuning.policy import Policy

# In a large fleet a quote lasts longer, so that the leader makes only so many a second.
_QUOTE_LASTS_S, _QUOTES_A_SECOND = 2.0, 20
_RECENT_STEPS = 10
# A sum that sends less than this share of the gradient leaves out its zeros.
_WHOLE = 0.9
# The most by which two machines' clocks differ in pace.
_DRIFT = 1e-3


class Bookkeeper:
    def __init__(self, account: Account) -> None:
        self.account = account
        self.recent: deque[Measurement] = deque(maxlen=_RECENT_STEPS)
        self._quoted: tuple[float, Setting | None] = (-inf, None)
        self._advised_s = 0.0
        # As in `Assessment`.
        self.free_rate: float | None = None
        # Of its lead: the generation, how far the leader's clock is ahead, and when that was seen.
        self._clocks = (0, inf, 0.0)

    def ends(self, now: float, report: Report) -> list[float]:
        """When each of its steps ended, on the leader's clock.

        A report may have waited, so the quickest of its lead's shows how the two clocks differ.
        """
        if not report.measurements:
            return []
        generation, ahead_s, seen_at = self._clocks
        if generation != report.generation:  # Its lead may be another.
            ahead_s = inf
        ahead_s = min(now - report.clock, ahead_s + _DRIFT * (now - seen_at))
        self._clocks = report.generation, ahead_s, now
        clock, first = LeadClock(report.epoch, report.epoch - ahead_s), report.measurements[0]
        if not generation:  # The first that this leader dates.
            self.account.redate(clock, (first.clock or report.clock) + ahead_s)
        self.account.lead_clock = clock
        ends, last = [], self.account.ended_at or now
        for step in report.measurements:
            # One that a lost lead timed is taken to have followed the step before it.
            last = min(now, last + step.step_s if step.clock is None else step.clock + ahead_s)
            ends.append(last)
        return ends

    def price(self, now: float, spec: JobSpec, setting: Setting, policy: Policy, jobs: int) -> None:
        """A policy with no prediction, as just after a failover, leaves the last one standing."""
        quoted_at, quoted = self._quoted
        is_fresh = now < quoted_at + max(_QUOTE_LASTS_S, jobs / _QUOTES_A_SECOND)
        # The first prediction can come with any of the first steps.
        awaits_first = not self.account.quote and len(self.recent) < _RECENT_STEPS
        if setting == quoted and is_fresh and not awaits_first:
            return
        self._quoted = (now, setting)
        assessments = policy.assess(spec.name, (spec.default, setting))
        prices = {(it.setting, it.is_baseline): price_of(spec, it) for it in assessments}
        is_forecast = spec.mode != "full" and setting == spec.default
        plain = Setting(FULL_BITS, spec.default.accumulation)
        own = prices.get((setting, False) if is_forecast else (plain, True))
        tuned = prices.get((assessments[0].setting if is_forecast and own else setting, False))
        self.account.work = next((it.work for it in assessments if it.work), self.account.work)
        self.free_rate = next((it.free_rate for it in assessments if it.work), self.free_rate)
        if own and tuned:
            is_same = tuned.setting == own.setting and tuned.sent_bytes >= _WHOLE * own.sent_bytes
            self.account.quote = Quote(tuned if is_same else own, tuned, is_forecast)
        # Weighing every setting is slow, so it is done ever more seldom.
        if tuned and self.recent and (seconds := self.account.totals.seconds) > 2 * self._advised_s:
            self._advised_s = seconds
            self.account.suggestions = advise(spec, policy.assess(spec.name), self.recent)

    def add(
        self,
        step: Measurement,
        ended_at: float,
        newest: Configuration | None,
        checkpoints: Sequence[Manifest],
    ) -> None:
        account, stay = self.account, self.account.stay
        is_first = newest and stay and step.version == newest.version and step.setting != stay[0]
        if newest and is_first and newest.reason.code == "stalled":
            account.stalled()
        account.add(step, ended_at, settles=False)
        account.odometer.thin(checkpoint.step for checkpoint in checkpoints)
        # A replay's errors of other rungs can be most of a step's size.
        own = tuple(each for each in step.signals.codec_errors if each[0] == step.setting.bits)
        self.recent.append(replace(step, signals=replace(step.signals, codec_errors=own)))

    def restarts(self, now: float, cause: StartCause, own: Setting, had_ended: bool) -> None:
        was_tuned = bool(self.account.stay and self.account.stay[0] != own)
        self.account.is_setback |= cause in ("diverged", "undone") and was_tuned
        self.account.is_rest |= had_ended
        # A fault that cuts a switch short is not the tuner's doing.
        first = "" if self.account.cause == "rejoined" else self.account.cause
        self.account.opened_at, self.account.cause = now, first or cause

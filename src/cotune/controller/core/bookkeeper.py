"""Keeps a job's account: dates its steps, and has the policy price them."""

from collections import deque
from collections.abc import Sequence
from itertools import accumulate
from math import inf

from msgspec.structs import replace

from cotune.controller.core.advice import advise, price_of
from cotune.core.accounts import Account, Quote
from cotune.core.configuration import Configuration, Setting
from cotune.core.entries import Manifest
from cotune.core.jobs import JobSpec, StartCause
from cotune.core.measurements import Measurement
from cotune.tuning.policy import Policy

_QUOTE_LASTS_S = 2.0
_RECENT_STEPS = 10


class Bookkeeper:
    def __init__(self, account: Account) -> None:
        self.account = account
        self.recent: deque[Measurement] = deque(maxlen=_RECENT_STEPS)
        self._quoted: tuple[float, Setting | None] = (-inf, None)
        self._advised_s = 0.0

    def ends(self, now: float, steps: Sequence[Measurement], is_running: bool) -> list[float]:
        """Leads report only durations, so steps are laid back from their report's arrival.

        A job that has stopped may have done so long ago, in an outage. Its steps follow the last.
        """
        account, seconds = self.account, [step.step_s for step in steps]
        new = [step for step in steps if (step.generation, step.step) > account.position]
        if not is_running:
            last = max(account.ended_at, account.opened_at)
            now = (
                min(now, last + sum(step.step_s for step in new)) if last or account.cause else now
            )
        return [now - later for later in accumulate(reversed(seconds), initial=0.0)][-2::-1]

    def price(self, now: float, spec: JobSpec, setting: Setting, policy: Policy) -> None:
        """A policy with no prediction, as just after a failover, leaves the last one standing."""
        quoted_at, quoted = self._quoted
        if setting == quoted and now < quoted_at + _QUOTE_LASTS_S:
            return
        self._quoted = (now, setting)
        assessments = policy.assess(spec.name, (spec.default, setting))
        prices = {each.setting: price for each in assessments if (price := price_of(spec, each))}
        is_forecast = spec.mode != "full" and setting == spec.default
        tuned = assessments[0].setting if is_forecast and assessments else setting
        if spec.default in prices and tuned in prices:
            self.account.quote = Quote(prices[spec.default], prices[tuned], is_forecast)
            # Weighing every setting is slow, so it is done ever more seldom.
            if self.recent and (seconds := self.account.totals.seconds) > 2 * self._advised_s:
                self._advised_s = seconds
                self.account.advice = advise(spec, policy.assess(spec.name), self.recent)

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
        account.add(step, ended_at)
        account.odometer.thin(checkpoint.step for checkpoint in checkpoints)
        # The codecs' errors can be most of a step's size, and the trace has the one that is shown.
        self.recent.append(replace(step, signals=replace(step.signals, codec_errors=())))

    def restarts(self, now: float, cause: StartCause, had_ended: bool) -> None:
        quote = self.account.quote
        was_tuned = bool(quote and not quote.is_forecast and quote.tuned != quote.own)
        self.account.is_setback |= cause in ("diverged", "undone") and was_tuned
        self.account.is_rest |= had_ended
        self.account.opened_at, self.account.cause = now, self.account.cause or cause

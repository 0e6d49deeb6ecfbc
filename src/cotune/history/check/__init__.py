"""Judges a history against the six promises.

The evidence is each worker's own log, the ledger read directly, hashes of the workers' weights and
the kernel's byte counts. Nothing that the controller says about itself is used.
"""

from collections.abc import Iterable

from cotune.history.check.checkpoints import check_checkpoints
from cotune.history.check.configurations import check_log, check_switches
from cotune.history.check.evidence import gather
from cotune.history.check.harm import check_harm
from cotune.history.check.rates import check_rates
from cotune.history.check.rounds import check_rounds
from cotune.history.check.verdict import PROMISES, Verdict, Violation
from cotune.history.events import Event

__all__ = ["PROMISES", "Verdict", "Violation", "check"]


def check(events: Iterable[Event]) -> Verdict:
    """`events` are in order of time. Violations come back in that order too."""
    verdict = Verdict()
    for job in gather(events):
        check_rounds(job, verdict)
        if job.ledger_was_read:
            check_log(job, verdict)
            check_switches(job, verdict)
            check_rates(job, verdict)
        check_checkpoints(job, verdict)
        check_harm(job, verdict)
    verdict.violations.sort(key=lambda violation: violation.at)
    return verdict

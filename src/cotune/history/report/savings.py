"""An account in words, for the terminal and the page alike."""

from collections.abc import Callable, Iterator

from cotune.core.accounts import Totals
from cotune.core.configuration import Setting
from cotune.history.report.formats import duration, size, worker_time

ASSUMPTIONS = (
    "Savings are predicted, and count the extra batches that a setting needs. They assume that "
    "the other jobs stay as they were, and that the links go on as they did on average. Times are "
    "rough: they take the most harm that the evidence allows or, if that saves less, let the "
    "owner's setting have the fleet's part of the links to itself."
)
_NOTHING_S = 0.05


def time_by_part(totals: Totals) -> str:
    whole = totals.seconds
    parts = [(name, seconds) for name, seconds in totals.parts.items() if seconds > whole / 200]
    return ", ".join(f"{name} {seconds / whole:.0%}" for name, seconds in parts)


def saved(totals: Totals, span: Callable[[float], str] = duration) -> str:
    """Brief; empty if nothing was tuned."""
    return span(totals.saved_s) if abs(totals.saved_s) > _NOTHING_S else ""


def forecast(totals: Totals, span: Callable[[float], str] = duration) -> str:
    return span(totals.forecast_s) if abs(totals.forecast_s) > _NOTHING_S else ""


def harm(totals: Totals) -> str:
    if totals.harm is None:
        return "not measured"
    return f"{totals.harm:+.1%} batches, tested on {totals.measured_batches / totals.batches:.0%}"


def job_lines(totals: Totals, own: Setting | None, advised: Setting | None) -> Iterator[str]:
    return _lines(totals, duration, f"its own {own}", str(advised or "tuning"))


def fleet_lines(totals: Totals) -> Iterator[str]:
    return _lines(totals, worker_time, "the owners' settings", "tuning")


def _lines(totals: Totals, span: Callable[[float], str], own: str, advised: str) -> Iterator[str]:
    if not totals.seconds:
        return
    sent = totals.sent_bytes
    yield f"Spent {span(totals.seconds)}: {time_by_part(totals)}. Sent {size(sent)} over the spine."
    if time := saved(totals, span):
        extra = totals.extra_batches / (totals.batches - totals.extra_batches or 1)
        less = size(totals.saved_bytes)
        yield f"Saved against {own}: {time}, and {less}, with {extra:+.0%} batches."
        yield f"Harm, by the workers' own test: {harm(totals)}."
    if time := forecast(totals, span):
        less = size(totals.forecast_bytes)
        yield f"Forecast against {own}: {advised} would have saved {time}, and {less}."
    if (unpriced := totals.unpriced_s / totals.seconds) > 0.05:
        yield f"No prediction is known for {unpriced:.0%} of the time, so it claims no saving."
    elif not (saved(totals) or forecast(totals)):
        yield f"Nothing was known to beat {own}."

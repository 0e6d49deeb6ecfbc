"""An account in words, for the terminal and the page alike."""

from collections.abc import Callable, Iterator

from cotune.core.accounts import Totals
from cotune.core.configuration import Setting
from cotune.history.report.formats import duration, size, worker_time

ASSUMPTIONS = (
    "Savings are estimates, as the other run never happened. They take the other jobs and the "
    "links to go on as they did. A job with a target is charged the extra batches that the tuner's "
    "settings needed; any other harm shows in the final loss instead."
)
_BASELINE = "whole gradients at 32 bits"
_NOTHING_S = 0.05
# A share of a job's time.
_NOTABLE = 0.05
# The most by which two digits overstate a number.
_ROUNDING_UP = 1.05

# Writes seconds, to so many digits.
Span = Callable[[float, int], str]


def time_by_part(totals: Totals) -> str:
    whole = totals.seconds
    parts = [(name, seconds) for name, seconds in totals.parts.items() if seconds > whole / 200]
    least = {"faults": at_least(totals)}
    return ", ".join(f"{name} {least.get(name, '')}{s / whole:.0%}" for name, s in parts)


def at_least(totals: Totals) -> str:
    """Goes before the time lost to faults."""
    return "at least " if totals.disputed_s else ""


def saved(totals: Totals, span: Span = duration) -> str:
    """Brief; empty if nothing was tuned, or nothing can be claimed."""
    if totals.contradicted_s > totals.priced_s:
        return ""
    is_open = totals.extrapolated_s + totals.contradicted_s > _NOTABLE * totals.priced_s
    if is_open and totals.most_saved_s > _NOTHING_S:
        return _floor(totals.least_saved_s, totals.most_saved_s, span)
    return _range(totals.saved_s, totals.least_saved_s, totals.most_saved_s, span)


def forecast(totals: Totals, span: Span = duration) -> str:
    """It has no upper end, as live runs mostly passed that. See journal/savings.md."""
    return _floor(totals.least_forecast_s, totals.forecast_s, span)


def _floor(least: float, possible: float, span: Span) -> str:
    if least > _NOTHING_S:
        return f"at least {span(least / _ROUNDING_UP, 2)}"
    return "perhaps some time" if possible > _NOTHING_S else ""


def _range(guess: float, least: float, most: float, span: Span) -> str:
    if max(abs(guess), abs(least), abs(most)) <= _NOTHING_S:
        return ""
    if least == most == 0:  # Release 0.2.0 kept no range.
        return f"roughly {span(guess, 2)}"
    if most < 0:
        return f"a loss of {_range(-guess, -most, -least, span)}"
    low, high = span(least, 2), span(most, 2)
    return f"{low.removesuffix(' ' + high.partition(' ')[2])} to {high}"


def coding(totals: Totals) -> str:
    """What the bounded coder really sent, and the noise that the workers measured."""
    if totals.sent_bits is None:
        return ""
    noise = totals.added_noise
    added = f", adding {noise:.1%} to a value's variance" if noise else ""
    return f"{totals.sent_bits:.3g} bits a value{added}"


def job_lines(totals: Totals, own: Setting | None, advised: Setting | None) -> Iterator[str]:
    return _lines(totals, duration, f"its own {own}", str(advised or "tuning"))


def fleet_lines(totals: Totals) -> Iterator[str]:
    return _lines(totals, worker_time, "the owners' settings", "tuning")


def _lines(totals: Totals, span: Span, own: str, advised: str) -> Iterator[str]:
    if not totals.seconds:
        return
    spent, sent = span(totals.seconds, 3), size(totals.sent_bytes)
    yield f"Spent {spent}: {time_by_part(totals)}. Sent {sent} over the spine."
    if coded := coding(totals):
        share = totals.coded_batches / max(totals.batches, totals.coded_batches)
        yield f"Coded sums took {coded}" + f", in {share:.0%} of its batches" * (share < 0.99) + "."
    if time := saved(totals, span):
        less = size(totals.saved_bytes)
        yield f"Saved against {_BASELINE}, by estimate: {time}, and about {less}."
    if time := forecast(totals, span):
        less = size(totals.forecast_bytes)
        yield f"Forecast against {own}: {advised} would have saved {time}, and about {less}."
    if missed := totals.contradicted_s / totals.seconds:
        yield f"No saving is estimated for {missed:.0%} of the time: the tuner mistimed its rounds."
    if (unpriced := totals.unpriced_s / totals.seconds) > _NOTABLE:
        yield f"No prediction is known for {unpriced:.0%} of the time; it may have saved nothing."

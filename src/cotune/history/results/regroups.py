"""What each change of generation cost its job: the time without steps, and the steps done again."""

from collections import defaultdict
from collections.abc import Iterable

from msgspec import Struct

from cotune.core.jobs import StartCause
from cotune.core.measurements import Measurement
from cotune.history.events import Event, Regrouped, StepMeasured


class Regroup(Struct, frozen=True):
    job: str
    # When the last step before it ended.
    at: float
    # Of each generation that began before the next step. Older histories do not say.
    causes: tuple[StartCause, ...]
    why: str
    # From then until the next step began.
    held_up_s: float
    steps_done_again: int
    # The ranks that it went on without.
    absent: tuple[int, ...]


def regroups(events: Iterable[Event]) -> list[Regroup]:
    """`events` are in order of time."""
    last: dict[str, StepMeasured] = {}
    begun: dict[str, list[Regrouped]] = defaultdict(list)
    found = []
    for event in events:
        if isinstance(event, Regrouped):
            begun[event.job].append(event)
        if not isinstance(event, StepMeasured):
            continue
        step = event.measurement
        before = last.setdefault(step.job, event)
        if step.generation < before.measurement.generation:  # Of a lead that was left behind.
            continue
        last[step.job] = event
        if step.generation > before.measurement.generation:
            since = begun.pop(step.job, [])
            regroup = Regroup(
                step.job,
                before.at,
                tuple(each.cause for each in since),
                since[0].why if since else "",
                max(event.at - step.step_s - before.at, 0.0),
                _done_again(before.measurement, step),
                since[-1].absent if since else (),
            )
            found.append(regroup)
    return found


def _done_again(last: Measurement, first: Measurement) -> int:
    """In the script's own steps, where it tells them."""
    rounds = max(last.step + 1 - first.step, 0)
    if not rounds or last.signals.own_steps is None or first.signals.own_steps is None:
        return rounds
    return round(max(last.signals.own_steps - first.signals.own_steps, 0)) + 1

"""A version may be withdrawn only for a reason that the workers' own logs bear out."""

from collections.abc import Iterator
from itertools import groupby
from math import inf, isfinite

from cotune.core.configuration import Configuration, Setting
from cotune.history.check.evidence import JobEvidence
from cotune.history.check.verdict import Verdict

# A loss has blown up once it has given back this share of its fall.
_GIVEN_BACK = 0.25


def check_withdrawals(job: JobEvidence, verdict: Verdict) -> None:
    for event in job.log:
        entry = event.entry
        if (version := job.versions.get(entry.withdrawn)) is None:
            continue
        generation = entry.configuration.generation
        if not (
            _is_forbidden(job, version, generation)
            or version.setting in _diverged_at(job, generation)
        ):
            text = (
                f"entry {entry.number} withdraws version {version.version}, though the launch "
                f"allows {version.setting} and the job has not diverged at it"
            )
            verdict.breach("saved-first", event.at, job.name, text)


def _is_forbidden(job: JobEvidence, version: Configuration, generation: int) -> bool:
    """One that never began may have been given to any launch that asked."""
    recipe = job.recipes.get(generation)
    asked = (each for each in job.asked if recipe is None or each.launch == recipe.launch)
    return any(not each.spec.permits(version.setting, version.warrant) for each in asked)


def _diverged_at(job: JobEvidence, generation: int) -> Iterator[Setting]:
    """The settings of the steps, before that generation, that went bad or led to one that did."""
    ended_badly = {each.after for each in job.asked if each.cause == "diverged"}
    earlier = sorted(
        (each for each in job.measured if each.generation < generation),
        key=lambda it: it.generation,
    )
    first, best, before = None, inf, None
    for number, steps in groupby(earlier, lambda each: each.generation):
        for step in steps:
            loss = step.signals.loss
            is_bad = step.skipped or not isfinite(loss or 0.0)
            if loss is not None and not is_bad:
                first, best = loss if first is None else first, min(best, loss)
                fall = first - best
                is_bad = fall > abs(best) / 10 and loss > best + _GIVEN_BACK * fall
            if is_bad:
                yield from (before or step.setting, step.setting)
            before = step.setting
        if before and number in ended_badly:
            yield before

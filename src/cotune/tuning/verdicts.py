"""Which settings a flat stretch of loss speaks against, and how firmly."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import groupby
from operator import attrgetter

from cotune.core.configuration import Setting
from cotune.tuning.failures import FailureKind
from cotune.tuning.stalls import Flat
from cotune.tuning.trace import Block, Trace, phase_of

# Evidence against a setting that is enough for a doubt, enough for a verdict once a stall is known
# or expected, and the most that is ever believed.
_SOME_EVIDENCE, CLEAR_EVIDENCE, _MOST_EVIDENCE = 0.9, 2.0, 10.0
# The odds, before any evidence, that a setting which a job leaves had stalled.
_STALL_ODDS = 0.1
# Each earlier stall nearby makes a mere rest this much less likely.
_REST_AGAIN = 0.3
# The charge for a unit of evidence, squared.
_WARINESS = 0.02
_PROOF_DEVIATIONS = 2.0


def blame(
    flat: Flat, blocks: Sequence[Block], current: Setting | None, earlier: int, jobs: int
) -> Iterator[tuple[Setting, FailureKind, float]]:
    """Each setting that the flat `blocks` speak against, with the odds that it is innocent.

    Short of a stall, only settings that the job has left are held in doubt: the current one will
    be judged on more evidence. `earlier` counts the stalls already found near this phase. Among
    more `jobs` in a family, it is likelier that noise has fooled one of them.
    """
    if not flat.is_stall and blocks[-1].setting == current:
        return
    progress: defaultdict[Setting, float] = defaultdict(float)
    for block in blocks:
        progress[block.setting] += block.progress
    rest = flat.rest * _REST_AGAIN**earlier
    for setting, made in progress.items():
        # A stretch can be flat on the whole, however surely, with a short healthy part in it.
        evidence = min(flat.evidence, _MOST_EVIDENCE) * made / sum(progress.values())
        is_clear = made == max(progress.values()) or (
            evidence >= CLEAR_EVIDENCE and setting != current
        )
        if flat.is_stall and is_clear:
            yield setting, "stalled", rest + jobs * math.exp(2 - evidence)
        elif evidence >= _SOME_EVIDENCE and setting != current:
            yield setting, "doubtful", (rest + jobs * math.exp(-evidence)) / _STALL_ODDS


def unproven(trace: Trace, since: float) -> set[Setting]:
    """Settings whose last stint ended after phase `since`, and not on a clear fall."""
    proven, progress = {}, trace.origin
    for setting, group in groupby(trace.blocks, key=attrgetter("setting")):
        blocks = list(group)
        progress += sum(block.progress for block in blocks)
        middle, last = blocks[(len(blocks) - 1) // 2], blocks[-1]
        variance = trace.loss_variance / setting.accumulation
        variance *= 1 / (middle.losses + 1e-30) + 1 / (last.losses + 1e-30)
        fell = middle.loss - last.loss > _PROOF_DEVIATIONS * math.sqrt(variance)
        proven[setting] = fell or phase_of(progress) < since
    return {setting for setting, is_proven in proven.items() if not is_proven}


def wariness(flat: Flat) -> float:
    """What a return to a setting that was left during a flat stretch is charged, as a share."""
    return _WARINESS * min(flat.evidence, _MOST_EVIDENCE) ** 2 * (flat.evidence >= _SOME_EVIDENCE)

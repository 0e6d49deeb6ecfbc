"""Which settings that can hurt it a job with a finite schedule may still run.

Such a job cannot make up for lost progress, which shows in its final loss. So the promise's limit
on that loss becomes a budget of progress, on which a setting draws at the worst rate still likely.
"""

import math

import numpy as np

from cotune.core.jobs import JobSpec
from cotune.tuning.arrays import Grid, Mask, Reals
from cotune.tuning.memory import FEWEST_ROUNDS, JobMemory
from cotune.tuning.trace import phase_of

# A job is to end at most this share above the loss of its owner's exact recipe: half of what the
# promise allows, as two exact runs differ by about the other half.
_TOLERANCE = 0.01
# A loss that has yet to fall says nothing of its last slope, so no budget is larger than this.
_LARGEST_SHARE = 0.1


def is_finite(spec: JobSpec, memory: JobMemory, progress_left: float) -> bool:
    """The rate's own record has the last word. A cap far beyond the target is no limit."""
    if memory.trace.is_cooling:
        return True
    needed = memory.trace.batches + progress_left
    has_slack = spec.target_loss is not None and not spec.decays and memory.step > 100
    return spec.finite and not (
        has_slack and (spec.length or 0) * spec.default.accumulation > 3 * needed
    )


def affordable(
    spec: JobSpec, grid: Grid, memory: JobMemory, worst: Reals, slope: float, progress_left: float
) -> Mask:
    """The settings that the job may take now. `worst` is the most that each one's slowdown may be,
    and `slope` is the loss's fall in a unit of phase."""
    trace = memory.trace
    can_hurt = np.array([spec.needs_evidence(each) for each in grid.settings])
    # The loss alone cannot show so small a harm, and workers measure only that of a rung.
    can_show = (grid.accumulation == spec.default.accumulation) & (grid.local_steps == 1)
    if not any(block.slowdown.count for block in trace.blocks) or not math.isfinite(trace.loss):
        return ~can_hurt
    usual_slope = (memory.first_loss - trace.loss) / phase_of(trace.progress)
    final_loss = abs(trace.loss if spec.target_loss is None else spec.target_loss)
    share = _TOLERANCE * final_loss / max(np.fmax(slope, usual_slope / 2), 1e-30)
    budget = min(share, _LARGEST_SHARE) * (trace.progress + progress_left)
    for block in trace.blocks:
        # No prior argues with a bad reading.
        if block.slowdown.count and spec.needs_evidence(block.setting):
            is_as_coarse = grid.bits <= block.setting.bits
            worst = np.where(is_as_coarse, np.maximum(worst, block.slowdown.value), worst)
    harm = -np.expm1(-np.maximum(worst, 0.0)) * can_hurt
    spent = sum(
        harm[grid.index[b.setting]] * b.batches for b in trace.blocks if b.setting in grid.index
    )
    # Estimates waver, so a job takes a setting only with room to spare, and then keeps it.
    is_present = np.arange(len(grid)) == grid.index.get(memory.setting or spec.default)
    margin = np.where(is_present, 1.0, 1.5)
    allowed = ~can_hurt | (can_show & (spent + margin * harm * progress_left <= budget))
    # What the fastest of those leaves goes to the setting that saves most time for its harm.
    batch_s = memory.timing.round_s(grid, spec) / grid.batches
    fastest = np.where(allowed, batch_s, np.inf).argmin()
    # An early budget is a guess, so most of it is kept for later.
    due = budget * min(1.0, 0.25 + trace.progress / (trace.progress + progress_left))
    spare = min(due, budget - harm[fastest] * progress_left) - spent
    extra = harm - harm[fastest]
    rounds = FEWEST_ROUNDS * np.where(is_present, 1, 6)
    fits = can_show & ~allowed & (extra * grid.batches * rounds < spare)
    saved = fits * (batch_s[fastest] - batch_s) / np.maximum(extra, 1e-9)
    # The one that it is on is not left for a slightly better one.
    saved *= 1 + is_present
    return np.asarray(allowed | ((saved > 0) & (saved == saved.max())))

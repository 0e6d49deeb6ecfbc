"""Trials: a stay in a setting that can hurt, and is new to the family, can be undone.

The setting alone decides this, so a job cannot come to run such a one unprotected. A trial ends
when the job leaves, or has stayed long enough for the family to trust the setting.
"""

import numpy as np

from cotune.core.configuration import Setting
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Measurement
from cotune.tuning.arrays import Grid, Mask
from cotune.tuning.learning.family import Family
from cotune.tuning.learning.memory import FEWEST_ROUNDS, JobMemory
from cotune.tuning.policy import LONGEST_TRIAL_S

# A trial adds this share to the job's progress, and lasts at least this long.
TRIAL_SHARE, _SHORTEST_S = 0.1, 60.0
# Trials in a row hold checkpoints back as one. They end in good time, and none begins after half of
# that, until the job has been as long off trial.
_ENDS_AFTER_S = 0.8 * LONGEST_TRIAL_S
_LANDING_ROUNDS = 2
# A rung this fine can raise a final loss, but has slowed no model by much.
_MILD_BITS = 4.0


def is_mild(setting: Setting, spec: JobSpec) -> bool:
    return setting.bits >= _MILD_BITS or not spec.needs_evidence(setting)


class Trials:
    def __init__(self, spec: JobSpec, grid: Grid, family: Family, memory: JobMemory) -> None:
        self._grid, self._family, self._memory = grid, family, memory
        self.can_hurt = np.array([spec.needs_evidence(each) for each in grid.settings])
        self._harmless_reach = grid.knobs[~self.can_hurt].max(axis=0, initial=-np.inf)
        # Every step asks, so the answer is kept until the family has tried more.
        self._tried: list[float] | None = None

    @property
    def must_rest(self) -> bool:
        return self._memory.on_trial_s > _ENDS_AFTER_S / 2

    def unproven(self) -> Mask:
        if (tried := self._family.heritage.tried) != self._tried:
            self._tried, reach = list(tried), np.maximum(self._harmless_reach, tried or -np.inf)
            self._unproven: Mask = self.can_hurt & (self._grid.knobs > reach + 1e-9).any(axis=-1)
            self._unproven.flags.writeable = False
        return self._unproven

    def barred(self) -> Mask:
        """Those that the job may not begin a trial of. One that was cut short is not made again."""
        failed = {failure.setting for failure in self._memory.failures}
        closed = [
            each in failed or (self.must_rest and each != self._memory.setting)
            for each in self._grid.settings
        ]
        return self.unproven() & closed

    def observe(self, step: Measurement) -> None:
        memory, setting = self._memory, step.setting
        is_trial = bool(self.unproven()[self._grid.index[setting]])
        memory.on_trial_s = max(memory.on_trial_s + (1 if is_trial else -1) * step.step_s, 0.0)
        if not is_trial or memory.first_skipped or setting in (f.setting for f in memory.failures):
            return
        stay = memory.trace.stay
        rounds, made = sum(each.rounds for each in stay), sum(each.progress for each in stay)
        is_done = rounds >= FEWEST_ROUNDS and made >= TRIAL_SHARE * (memory.trace.progress - made)
        is_done &= memory.on_trial_s > _SHORTEST_S
        if is_done or memory.on_trial_s + _LANDING_ROUNDS * step.step_s > _ENDS_AFTER_S:
            self._family.note_tried(setting)

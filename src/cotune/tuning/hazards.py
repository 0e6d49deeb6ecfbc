"""One job's failures: noticing them, and what they and its relatives' mean for each setting."""

from collections.abc import Iterable, Iterator

import numpy as np

from cotune.core.configuration import Reason, Setting
from cotune.core.jobs import JobSpec, StartCause
from cotune.tuning.arrays import Grid, Reals
from cotune.tuning.failures import Failure, FailureKind
from cotune.tuning.family import Family
from cotune.tuning.observer import JobMemory
from cotune.tuning.stalls import Flat, find_flat
from cotune.tuning.trace import phase_of
from cotune.tuning.verdicts import CLEAR_EVIDENCE, blame, unproven, wariness

# A setting this likely to fail is ruled out; one this likely has stalled on slighter evidence.
_RULED_OUT, _SUSPECT = 0.85, 0.6
# Each further divergence of one job lowers the first of those, down to this.
_TIGHTENING, _TIGHTEST = 0.7, 0.25
# What a failure costs: the time to notice it, and a share of the run for the work that is undone.
_FAILURE_S, _FAILURE_SHARE = 70.0, 0.05
# The slope at a failure is read this much phase before it, where the failure has not bent it.
_SLOPE_LAG = 0.2
# The odds that a trial which a restart cut short had nothing to do with it.
_INTERRUPTED_DOUBT = 1.5
# A divergence within this many steps of a switch speaks for the setting before it.
_AT_ONCE_STEPS = 1
_MAX_FAILURES = 32
# The charge on going back to a setting that may have stalled unnoticed.
_UNPROVEN = 1.5


class Hazards:
    def __init__(self, spec: JobSpec, grid: Grid, family: Family, memory: JobMemory) -> None:
        self._spec = spec
        self._grid = grid
        self._family = family
        self._memory = memory
        # While so, the job keeps its setting.
        self.is_on_hump = False
        for failure in memory.failures:
            family.blame(failure)

    def check_for_stall(self) -> bool:
        """Judge the newest blocks. Returns whether that changed anything."""
        memory, phase = self._memory, phase_of(self._memory.progress)
        if self._spec.finite and memory.setting == self._spec.default:
            return False  # The owner's own run may well level off.
        earlier = sum(each.kind == "stalled" and each.phase > phase - 1 for each in memory.failures)
        self._distrust_unproven()
        curve, step_s = self._family.learner.curve, memory.timing.step_s.value
        flat = find_flat(memory.trace, curve, self._spec.target_loss, step_s, earlier)
        self.is_on_hump = flat is not None and flat.is_hump and not flat.is_stall
        if flat is None or self.is_on_hump or not wariness(flat):
            return False
        self._judge(flat, earlier)
        return True

    def restarted(self, cause: StartCause, given: Setting | None) -> Failure | None:
        """What a restart counts against, if anything. The job was last `given` that setting."""
        memory, self.is_on_hump = self._memory, False
        culprit = memory.first_skipped or memory.setting or given
        if cause == "diverged" and culprit:
            return self._fail(culprit, "diverged", 0.0)
        if memory.trial and (memory.trial.begun or memory.trial.setting == given):
            return self._fail(memory.trial.setting, "interrupted", _INTERRUPTED_DOUBT)
        return None

    def allowance(self, seconds_left: float) -> Reals:
        """What each setting's risk adds to the logarithm of the job's time."""
        stake = _FAILURE_SHARE + _FAILURE_S / (seconds_left + _FAILURE_S)
        chance = np.minimum(self._family.suspicion_of(self._grid.settings), _RULED_OUT)
        # The stake is lost if the setting fails, and its advantage is won only if it does not.
        allowance = np.log1p(stake * chance / (1 - chance))
        if wary := self._memory.wariness:
            allowance += [wary.get(setting, 0.0) for setting in self._grid.settings]
        return np.asarray(allowance)

    def ruled_out(self) -> Reals:
        """Should all be ruled out, suspects come before failures, and old ones before new."""
        chance = self._family.suspicion_of(self._grid.settings)
        divergences = sum(failure.kind == "diverged" for failure in self._memory.failures)
        limit = max(_RULED_OUT * _TIGHTENING ** max(divergences - 1, 0), _TIGHTEST)
        bars = np.where(chance > limit, chance, 0.0)
        for age, failure in enumerate(self._memory.failures):
            if failure.is_verdict and failure.setting in self._grid.index:
                bars[self._grid.index[failure.setting]] = 2 + age
        return bars

    def objections(self) -> Iterator[tuple[Setting, Reason]]:
        """Why each setting that is ruled out is so."""
        failures = [*self._family.failures, *self._memory.failures]
        direct = {each.setting: each.reason for each in failures if each.is_verdict}
        names = " and ".join(sorted({str(each.setting) for each in failures}))
        for index in np.flatnonzero(self.ruled_out()):
            setting = self._grid.settings[index]
            related = Reason("suspect", f"{setting} may share the fault of {names}")
            yield setting, direct.get(setting, related)

    def _judge(self, flat: Flat, earlier: int) -> None:
        memory, blocks = self._memory, self._memory.trace.blocks[flat.onset :]
        settings = dict.fromkeys(block.setting for block in blocks)
        self._beware(settings, wariness(flat))
        if flat.evidence >= CLEAR_EVIDENCE and self._family.suspicion_of(settings).min() > _SUSPECT:
            flat = flat._replace(is_stall=True)
        if flat.is_stall:
            # Those steps made no progress, so the fit must not see them.
            del memory.trace.blocks[flat.onset :]
            memory.open_block = None
        for verdict in blame(flat, blocks, memory.setting, earlier, len(self._family.traces)):
            self._fail(*verdict)

    def _beware(self, settings: Iterable[Setting], charge: float) -> None:
        memory = self._memory
        for setting in settings:
            if setting != memory.setting:
                memory.wariness[setting] = max(charge, memory.wariness.get(setting, 0.0))

    def _distrust_unproven(self) -> None:
        """Once a family has stalled, a job goes back only to a setting that it saw working."""
        failures = self._family.failures
        if phases := [each.phase for each in failures if each.kind == "stalled" and each.doubt < 1]:
            self._beware(unproven(self._memory.trace, min(phases) - _SLOPE_LAG), _UNPROVEN)

    def _fail(self, setting: Setting, kind: FailureKind, doubt: float) -> Failure:
        memory, curve = self._memory, self._family.learner.curve
        phase = phase_of(memory.progress)
        slope = float(curve.slope(phase - _SLOPE_LAG)) if curve else 0.0
        at_once = kind == "diverged" and memory.healthy_steps <= _AT_ONCE_STEPS
        after = memory.healthy_before if at_once else None
        failure = Failure(self._spec.name, setting, kind, memory.step, phase, slope, doubt, after)
        others = [each for each in memory.failures if (each.setting, each.kind) != (setting, kind)]
        memory.failures = [*others, failure][-_MAX_FAILURES:]
        if memory.trial and memory.trial.setting == setting:
            memory.trial = None
        self._family.blame(failure)
        return failure

"""One job's failures: noticing them, and what they and its relatives' mean for each setting."""

import math
from collections import Counter
from collections.abc import Iterator

import numpy as np

from cotune.core.configuration import Configuration, Reason, Setting, fewest_fitting
from cotune.core.harm import MILD_BITS
from cotune.core.jobs import JobSpec, StartCause
from cotune.tuning.arrays import Grid, Mask, Reals, knobs
from cotune.tuning.learning.failures import Failure, FailureKind
from cotune.tuning.learning.family import Family
from cotune.tuning.learning.memory import FEWEST_ROUNDS, JobMemory
from cotune.tuning.learning.stalls import LONGEST_REST, Losses, left_flat, lowest_falling
from cotune.tuning.learning.trials import is_mild

# A setting this likely to fail is named as a suspect.
_SUSPECT = 0.8
# Once so many settings have diverged short of one step, only the owner's can show what is to blame.
_MOST_DIVERGED = 4


class Hazards:
    def __init__(self, spec: JobSpec, grid: Grid, family: Family, memory: JobMemory) -> None:
        self._spec, self._grid, self._family, self._memory = spec, grid, family, memory
        self._checked_at = 0
        for failure in self.failures:
            family.blame(failure)

    @property
    def failures(self) -> list[Failure]:
        """Those that count against a setting."""
        return [each for each in self._memory.failures if not self._is_recipes(each)]

    @property
    def failed(self) -> tuple[Setting, ...]:
        return tuple(each.setting for each in self.failures if each.kind != "interrupted")

    @property
    def doubts_recipe(self) -> bool:
        """Its own recipe may be what diverges. It runs as written until it is past that point."""
        memory = self._memory
        diverged = (each for each in memory.failures if each.kind == "diverged")
        ahead = [each for each in diverged if memory.step <= each.step + FEWEST_ROUNDS]
        return len(ahead) >= _MOST_DIVERGED or any(map(self._is_recipes, ahead))

    @property
    def losses(self) -> Losses:
        stalls = [each.loss for each in self._memory.failures if each.kind == "stalled"]
        return Losses(self._memory.trace, stalls)

    def has_diverged(self, setting: Setting) -> bool:
        return (setting, "diverged") in ((f.setting, f.kind) for f in self._memory.failures)

    def check(self, has_free_exchange: bool, lately: float) -> None:
        """Judge the newest losses, the least of which is `lately`."""
        spec, memory, setting = self._spec, self._memory, self._memory.setting
        gap = 2 + (0 if memory.on_trial_s else memory.step / 30)
        if setting is None or abs(memory.step - self._checked_at) < gap:
            return
        self._checked_at, losses = memory.step, self.losses
        may_level_off = spec.finite or spec.target_loss is None or has_free_exchange
        if spec.needs_evidence(setting) and losses.has_blown_up(lately):
            if not self.has_diverged(setting):
                self._fail(setting, "diverged", losses.best)
        elif not (may_level_off and self._is_as_written(setting)):
            self._check_for_stall(losses)

    def restarted(self, cause: StartCause, given: Configuration | None) -> Failure | None:
        """What a restart counts against, if anything. The job was last `given` that version."""
        memory, loss = self._memory, self._memory.trace.loss
        culprit = memory.first_skipped or memory.setting or (given and given.setting)
        if cause == "diverged" and culprit:
            spec, blocks = self._spec, memory.trace.blocks
            last = blocks[-1].setting if blocks else spec.default
            for each in memory.accomplices:
                # A retreat to a mild setting inherits bad weights, but only from one that updated.
                is_retreat = (knobs([each]) <= knobs([culprit, last])).all()
                # Nor is a sound mild setting to blame for the first step of a bold one.
                is_excused = is_retreat or (each == last and not is_mild(culprit, spec))
                # If the owner's own had a part, it will diverge by itself.
                if each != spec.default and not (is_excused and is_mild(each, spec)):
                    self._fail(each, "diverged", loss)
            return self._fail(culprit, "diverged", loss)
        if cause == "lost-worker" and given and given.risky:
            return self._fail(given.setting, "interrupted", loss)
        return None

    def charges(self) -> Reals:
        """What each setting's chance of failing adds to the logarithm of the job's time."""
        chance = self._family.suspicion_of(self._grid)
        return LONGEST_REST * self.losses.patience * chance / (1.1 - chance)

    def ruled_out(self) -> Reals:
        """Should all be ruled out, suspects come before failures, and old ones before new."""
        memory, index, bars = self._memory, self._grid.index, np.zeros(len(self._grid))
        flat = {each for each in left_flat(memory.trace) if not self._is_as_written(each)}
        suspects = (self._left_unproven() | flat) - {memory.setting}
        bars[[index[each] for each in suspects if each in index]] = 1.0
        if self.doubts_recipe:
            bars[[each != self._spec.default for each in self._grid.settings]] = 1.0
        bars[self._as_bad_as(self.failures)] = 1.0
        for age, failure in enumerate(self.failures):
            if failure.kind != "interrupted" and failure.setting in index:
                bars[index[failure.setting]] = 2 + age
        return bars

    def diverged_in_family(self) -> Mask:
        return self._as_bad_as(self._family.heritage.failures)

    def objections(self) -> Iterator[tuple[Setting, Reason]]:
        """Why each setting that is ruled out, or nearly so, is."""
        failures = [*self._family.heritage.failures, *self.failures]
        direct = {each.setting: each.reason for each in failures if each.kind != "interrupted"}
        chance = self._family.suspicion_of(self._grid)
        why = f"may share the fault of {' and '.join(map(str, sorted(direct)))}"
        if self.doubts_recipe:
            why = "must wait until the owner's setting is past the step at which the job diverged"
        for index in np.flatnonzero(self.ruled_out() + (chance > _SUSPECT)):
            setting = self._grid.settings[index]
            yield setting, direct.get(setting, Reason("suspect", f"{setting} {why}"))

    def _as_bad_as(self, failures: list[Failure]) -> Mask:
        """The settings at which those diverged, and the ones that can be no better."""
        grid, found = self._grid, np.zeros(len(self._grid), bool)
        for each in {it.setting for it in failures if it.kind == "diverged"} - {self._spec.default}:
            found |= [it == each for it in grid.settings]
            # Only the bits can be to blame, and fewer of their kind would be no better.
            if self._differs_only_in_exchange(each):
                alike = grid.of_kind[each.kind]
                found |= alike & (grid.bits <= each.bits)
                if each.kind.sends_weights and self._spec.least_fitting_bits < math.inf:
                    # Nor may its workers come down to them.
                    found |= alike & (np.vectorize(fewest_fitting)(grid.bits) < each.bits)
        return found

    def _is_recipes(self, failure: Failure) -> bool:
        """The script diverges so under DDP too. No other setting would cure that."""
        return failure.kind == "diverged" and failure.setting == self._spec.default

    def _is_as_written(self, setting: Setting) -> bool:
        """The owner's setting, or that with an exchange too mild to stop a loss from falling."""
        spec = self._spec
        is_fine = spec.terms.usual.allow(setting) or setting.is_cautious_within(spec.safe_bound)
        is_fine |= setting.bits >= MILD_BITS and not setting.kind.pods_differ
        return setting == spec.default or (is_fine and self._differs_only_in_exchange(setting))

    def _differs_only_in_exchange(self, setting: Setting) -> bool:
        own = self._spec.default
        return setting != own and setting.accumulation == own.accumulation

    def _check_for_stall(self, losses: Losses) -> None:
        memory, stall = self._memory, losses.find_stall(self._memory.target(self._spec))
        last_failed = max((each.step for each in memory.failures), default=0)
        if stall is None or abs(memory.step - last_failed) <= 2 * FEWEST_ROUNDS:
            return
        spent = Counter[Setting]()
        for block in memory.trace.blocks[stall.onset :]:
            spent[block.setting] += block.batches
        # Those rounds made no progress, so the fit must not take them for the curve's end.
        del memory.trace.blocks[stall.onset :]
        memory.trace.revise([])
        for setting, batches in spent.items():
            if batches * 4 >= spent.total() and not self._family.has_passed(setting, stall.loss):
                self._fail(setting, "stalled", stall.loss)

    def _left_unproven(self) -> set[Setting]:
        """Those that may have stalled unnoticed: they were run past a stall, with no fall seen."""
        family, trace = self._family, self._memory.trace
        stalls = [each.loss for each in family.heritage.failures if each.kind == "stalled"]
        if not stalls:
            return set()
        falling, level = lowest_falling(trace), max(stalls)
        chance = dict(zip(self._grid.settings, family.suspicion_of(self._grid), strict=True))
        return {
            block.setting
            for block in trace.blocks
            if block.loss.value < level < falling.get(block.setting, math.inf)
            if chance.get(block.setting, 0.0) > 1 - _SUSPECT
        }

    def _fail(self, setting: Setting, kind: FailureKind, loss: float) -> Failure:
        memory = self._memory
        failure = Failure(self._spec.name, setting, kind, memory.step, loss)
        others = [each for each in memory.failures if (each.setting, each.kind) != (setting, kind)]
        memory.failures, memory.check = [*others, failure], None
        if not self._is_recipes(failure):
            self._family.blame(failure)
        return failure

"""What the recording says has gone wrong for a job, whatever its tuner has noticed."""

import math

from cotune.core.configuration import Setting
from cotune.core.measurements import Measurement
from cotune.history.events import SettingFailed
from cotune.lab.scenario.cursor import Failure
from cotune.lab.scenario.replay import Replay
from cotune.lab.simulator.world import World

# A job is given up once it has wasted, with no new best loss, this time, this many steps, and as
# much time as it has ever spent well.
WASTE_LIMIT_S = 1800.0
WASTE_LIMIT_STEPS = 200


class Setbacks:
    def __init__(self, world: World, replay: Replay) -> None:
        self._world = world
        self._replay = replay
        self._recorded: set[tuple[Setting, Failure]] = set()
        self._best_loss = math.inf
        self._useful_s = self._wasted_s = 0.0
        self._wasted_steps = 0

    @property
    def hopeless(self) -> bool:
        enough_steps = self._wasted_steps > WASTE_LIMIT_STEPS
        return enough_steps and self._wasted_s > max(WASTE_LIMIT_S, self._useful_s)

    def observe(self, step: Measurement) -> None:
        if self._replay.cursor.best_loss < self._best_loss:
            self._best_loss = self._replay.cursor.best_loss
            self._useful_s += step.step_s
            self._wasted_s, self._wasted_steps = 0.0, 0
            return
        failure = self._replay.failure
        if failure or self._replay.cursor.idle_steps:
            self._wasted_s += step.step_s
            self._wasted_steps += 1
        if failure and (step.setting, failure) not in self._recorded:
            self._recorded.add((step.setting, failure))
            now = self._world.clock.now
            self._world.record(SettingFailed(now, step.job, step.setting, failure))

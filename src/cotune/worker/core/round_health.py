"""When the lead gives up on a generation, and on the job, because training has diverged."""

import math

from cotune.core.configuration import Setting
from cotune.core.measurements import Measurement

# Steps in a row without a finite loss, skipped or not, that end a generation.
NON_FINITE_LIMIT = 4
# The same for skips with a finite loss. A loss scaler halves 2^16 once a skip until it fits.
SKIP_LIMIT = 25
# Divergences from one checkpoint under one setting after which another try is pointless. Not two:
# the harm that a trial does may first show under the good setting that follows it.
REPEAT_LIMIT = 4


class Health:
    def __init__(self, own_accumulation: int) -> None:
        self._own_accumulation = own_accumulation
        self._restored_step = 0
        self._skipped = 0
        self._non_finite = 0
        # The setting of the first of the present run of bad steps.
        self._suspect: Setting | None = None
        self._diverged_under: list[Setting | None] = []
        # Of those steps, and of the one that left them their weights.
        self._involved: set[Setting] = set()

    def begin(self, restored_step: int) -> None:
        if restored_step != self._restored_step:
            self._diverged_under = []
        self._restored_step = restored_step
        self._skipped = self._non_finite = 0

    def diverged(self, measurement: Measurement) -> str | None:
        """Call for each step. Says why the generation must end, if it must."""
        if not (self._non_finite or self._skipped):
            self._suspect = measurement.setting
        loss = measurement.signals.loss
        finite = not measurement.skipped if loss is None else math.isfinite(loss)
        # One bad micro-batch spoils a step, so a batch above the owner's is often spoiled.
        excused = (
            measurement.is_spoiled and measurement.setting.accumulation > self._own_accumulation
        )
        self._non_finite = 0 if finite else self._non_finite + (not excused)
        self._skipped = self._skipped + 1 if measurement.skipped else 0
        is_sound = finite and loss is not None
        self._involved = {measurement.setting, *(() if is_sound else self._involved)}
        if self._non_finite >= NON_FINITE_LIMIT:
            sign = f"the loss was not finite in {self._non_finite} steps in a row"
        elif self._skipped >= SKIP_LIMIT:
            sign = f"{self._skipped} steps in a row were skipped"
        else:
            return None
        return self._blame(measurement.step, sign)

    def diverged_at_end(self, step: int, own: Setting) -> str | None:
        """No step is left to clear weights in doubt, but the `own` setting may mend them."""
        return self._blame(step, "the last loss was not finite") if self._involved - {own} else None

    def _blame(self, step: int, sign: str) -> str:
        self._diverged_under.append(self._suspect)
        self._involved = set()
        return f"training diverged by step {step}, at {self._suspect}: {sign}"

    @property
    def hopeless(self) -> bool:
        """The last divergence has happened too often to try again."""
        return self._diverged_under.count(self._diverged_under[-1]) >= REPEAT_LIMIT

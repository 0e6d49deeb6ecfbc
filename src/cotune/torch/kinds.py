"""What each kind of step does with the model, on the user's thread."""

from collections.abc import Mapping
from typing import Any, Protocol

from cotune.core.configuration import Setting
from cotune.core.kinds import MIRRORED, RESTED, STREAMED, SUMMED, TWINNED, StepKind
from cotune.torch.learner import Learner
from cotune.torch.streaming.streamed import Streamed
from cotune.torch.update.summed import Summed
from cotune.torch.update.updater import StepResult, Updating
from cotune.worker.trainer import Applied


class Stepping(Protocol):
    """A step is `open`, `begin`, the micro-batches, `vote`, and then `apply` or `drop_step`."""

    def open(self, setting: Setting) -> int:
        """Deals the step's data, and returns this worker's micro-batches."""

    def begin(self) -> bool:
        """Just before the first pass. True if it finds that the script wrote to the weights."""

    def vote(self) -> int:
        """A hash by which those that sum together see whether their scripts wrote the same."""

    def apply(
        self, verdict: Any, setting: Setting, is_matched: bool
    ) -> Updating[tuple[StepResult, Applied]]:
        """`verdict` is what this kind's module in `worker/kinds` has decided."""

    def drop_step(self) -> None: ...


def by_kind(learner: Learner[Any], streamed: Streamed) -> Mapping[StepKind, Stepping]:
    summed = Summed(learner)
    return {SUMMED: summed, STREAMED: streamed, MIRRORED: summed, RESTED: summed, TWINNED: summed}

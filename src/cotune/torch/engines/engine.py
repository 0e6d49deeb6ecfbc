"""What carries a job's steps: the cluster, or plain PyTorch."""

from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager
from typing import Any

from torch import Tensor

from cotune.core.configuration import Setting
from cotune.torch.kinds import Stepping
from cotune.torch.learner import Learner
from cotune.torch.update.summed import Summed
from cotune.torch.update.updater import StepResult, Updating
from cotune.worker.trainer import Contribution


class OwesEvaluation(Exception):
    """The job has taken up a state from before an evaluation, which must now come first."""


class Engine:
    """Called on the user's thread. The defaults are those of one that saves nothing."""

    _learner: Learner[Any]
    # The script has given `steps` a function to evaluate with.
    evaluates = False
    # The last step's passes took so long that the next ones may outlast a signal's grace.
    is_slow = False
    # The script's thread runs the job's code, or a handler to which that has passed a signal.
    is_in_job = False

    @property
    def step_is_aborted(self) -> bool:
        return False

    @property
    def is_let_go(self) -> bool:
        return False

    def next_step(self) -> Setting | None:
        """Wait for the next step; None once the job has ended. It may raise `OwesEvaluation`."""
        raise NotImplementedError

    def commit(self, contribution: Contribution, setting: Setting) -> Updating[StepResult | None]:
        """None if the step was aborted."""
        raise NotImplementedError

    def stepping(self, setting: Setting) -> Stepping:
        return Summed(self._learner)

    def join(self) -> None:
        """Returns once the job's checkpoint is restored, or it is known that there is none."""

    def back_up(self, own: Mapping[str, object]) -> None:
        """Gives other ranks what stands for these own parts, should this one die."""

    def fork_twins(self, setting: Setting) -> Iterator[tuple["Engine", Setting]]:
        """Before a step's first micro-batch. Only in a twin does it give anything: its steps."""
        return iter(())

    def begin(self, setting: Setting) -> None:
        """Called once a step, when the script is done with whatever it does between steps."""

    def backward(self, loss: Tensor, last: bool) -> None:
        with self.backward_pass(last):
            loss.backward()  # type: ignore[no-untyped-call]

    def backward_pass(self, last: bool) -> AbstractContextManager[None]:
        return self._learner.gradients.backward_pass(ready=None)

    def end_backward(self) -> None:
        """Called once a step, even on a worker that made no backward pass."""

    def close(self) -> None:
        """However the job ends."""

"""What carries a job's steps: the cluster, or plain PyTorch."""

from contextlib import AbstractContextManager
from typing import Protocol

from torch import Tensor

from cotune.core.configuration import Setting
from cotune.torch.update.updater import StepResult, Updating
from cotune.worker.trainer import Contribution


class Engine(Protocol):
    """Called on the user's thread."""

    def next_step(self) -> Setting | None:
        """Wait for the next step; None once the job has ended."""

    def begin(self, setting: Setting) -> None:
        """Called once a step, when the script is done with whatever it does between steps."""

    def backward(self, loss: Tensor, last: bool) -> None: ...

    def backward_pass(self, last: bool) -> AbstractContextManager[None]:
        """Around one that the script makes by itself."""

    def end_backward(self) -> None:
        """Called once a step, even on a worker that made no backward pass."""

    def commit(self, contribution: Contribution, setting: Setting) -> Updating[StepResult | None]:
        """None if the step was aborted."""

    def close(self) -> None: ...

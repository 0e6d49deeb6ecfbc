"""The library that a PyTorch training script uses. See docs/pytorch.md."""

from cotune.torch.job import Job
from cotune.torch.step import Step
from cotune.torch.update.updater import StepResult

__all__ = ["Job", "Step", "StepResult"]

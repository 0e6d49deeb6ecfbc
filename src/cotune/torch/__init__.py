"""The library that a PyTorch training script uses. See docs/training.md."""

from cotune.torch.data.resumable import Resumable
from cotune.torch.groups import paced_group
from cotune.torch.job import Job, Step
from cotune.torch.session import Session
from cotune.torch.step import SessionStep
from cotune.torch.update.updater import StepResult

__all__ = ["Job", "Resumable", "Session", "SessionStep", "Step", "StepResult", "paced_group"]

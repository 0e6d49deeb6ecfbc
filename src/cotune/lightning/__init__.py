"""Lightning's trainer, on a cluster. See docs/trainers.md."""

from cotune.lightning.trainer import Trainer

__all__ = ["Trainer"]

"""Lightning's trainer, on a cluster. See docs/trainers.md."""

from cotune.torch.adapter import require_tested_version

require_tested_version("lightning")

from cotune.lightning.trainer import Trainer  # noqa: E402

__all__ = ["Trainer"]

"""Hugging Face's Accelerate, on a cluster. See docs/accelerate.md."""

from cotune.torch.adapter import place_as_torchrun

place_as_torchrun()

from cotune.accelerate.accelerator import Accelerator  # noqa: E402
from cotune.accelerate.place import Place  # noqa: E402

__all__ = ["Accelerator", "Place"]

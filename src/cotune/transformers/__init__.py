"""Hugging Face's trainers, on a cluster. See docs/trainers.md."""

from cotune.torch.adapter import place_as_torchrun, require_tested_version

require_tested_version("transformers")
place_as_torchrun()  # Now, as it is `TrainingArguments` that makes the process group.

from cotune.transformers.trainer import Seq2SeqTrainer, Trainer  # noqa: E402

__all__ = ["Seq2SeqTrainer", "Trainer"]

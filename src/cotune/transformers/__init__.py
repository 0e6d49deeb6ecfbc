"""Hugging Face's trainers, on a cluster. See docs/trainers.md."""

from cotune.torch.hosts import require_tested_version

require_tested_version("transformers")

from cotune.transformers.trainer import Seq2SeqTrainer, Trainer  # noqa: E402

__all__ = ["Seq2SeqTrainer", "Trainer"]

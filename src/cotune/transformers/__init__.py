"""Hugging Face's trainers, on a cluster. See docs/trainers.md."""

from cotune.transformers.trainer import Seq2SeqTrainer, Trainer

__all__ = ["Seq2SeqTrainer", "Trainer"]

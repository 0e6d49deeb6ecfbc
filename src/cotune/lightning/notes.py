"""The job's note in Lightning's own checkpoints, as a tensor, which `torch.load` trusts."""

from contextlib import AbstractContextManager
from typing import Any

from cotune.torch.adapter import TrainerAdapter
from cotune.torch.checkpoint.trees import as_tensor
from cotune.torch.tensors.memory import to_bytes
from cotune.torch.tools import swapped

_KEY = "cotune note"


def noting(trainer: Any, job: TrainerAdapter) -> AbstractContextManager[None]:
    write = trainer.strategy.save_checkpoint

    def write_noted(checkpoint: dict[str, Any], *others: Any, **options: Any) -> None:
        note = "optimizer_states" in checkpoint and job.note_for_checkpoint()
        write(checkpoint | ({_KEY: as_tensor(note)} if note else {}), *others, **options)

    return swapped(trainer.strategy, save_checkpoint=write_noted)


def note_in(trainer: Any) -> bytes:
    """Of the checkpoint that the script gave to `fit`."""
    note = trainer._checkpoint_connector._loaded_checkpoint.get(_KEY)
    return b"" if note is None else to_bytes(note)

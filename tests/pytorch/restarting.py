"""A script for torchrun. Rank 1 dies once, soon after a checkpoint is acknowledged."""

import os
import signal
import sys
import time
from pathlib import Path

import numpy as np
import torch

from cotune.history.events import CheckpointAcknowledged
from cotune.history.files import read_history
from cotune.torch import Job
from tests.pytorch.toys import classifier, points, train, weights

EPOCHS = 12


def await_checkpoint(step):
    """Dawdles, as a snapshot is published only after some more steps."""
    history = read_history(Path(os.environ["COTUNE_HISTORY"]))
    acknowledged = any(isinstance(event, CheckpointAcknowledged) for event in history)
    if not acknowledged:
        time.sleep(0.002 * step)
    return acknowledged


def main(folder):
    model = classifier()
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    options = {"max_grad_norm": 0.5, "accumulation": 2, "pin": (32, 2), "checkpoint_every": 0.1}
    job = Job(model, optimizer, points(), epochs=EPOCHS, **options)
    died = folder / "died"

    def die_once(result):
        if job.rank == 1 and not died.exists() and await_checkpoint(result.step):
            died.write_text(str(result.step))
            os.kill(os.getpid(), signal.SIGKILL)

    results = train(job, model, die_once)
    np.savez(folder / f"{job.rank}.npz", weights=weights(model), first_step=results[0].step)


if __name__ == "__main__":
    main(Path(sys.argv[1]))

"""A step's tally also shows whether its workers' scripts had left them the same weights.

A vote's own hash is from before any write. A difference here is no error: an update may undo it.
"""

import numpy as np
from msgspec.structs import replace

from cotune.torch.update.tally import DIGITS, digits_agree, spread
from cotune.worker.trainer import Commit, Contribution


def with_digest(own: Contribution, digest: int) -> Contribution:
    return replace(own, tally=np.concatenate((own.tally, spread(digest))))


def without_digests(commit: Commit, workers: int) -> tuple[Commit, bool]:
    """Also whether those of so many workers were equal."""
    tally, digits = commit.tally[: -2 * DIGITS], commit.tally[-2 * DIGITS :]
    return replace(commit, tally=tally), digits_agree(digits, workers)

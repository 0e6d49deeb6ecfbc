"""Data whose right sum anyone can work out: a sample's gradient is a fixed pattern of 1 and -1."""

import hashlib
from collections.abc import Iterable

import numpy as np

SIDE = 128
MICRO_BATCH = 2
# This many weights are logged in full.
CORNER = 64


def gradient_of(samples: Iterable[int]) -> np.ndarray:
    noise = b"".join(hashlib.shake_128(b"%d" % each).digest(SIDE * SIDE // 8) for each in samples)
    bits = np.unpackbits(np.frombuffer(noise, np.uint8)).reshape(-1, SIDE, SIDE)
    return 2 * bits.sum(0, dtype=np.float32) - len(bits)


def corner_of(values: np.ndarray) -> list[float]:
    return values.flat[:CORNER].tolist()


def corners_of(samples: Iterable[int]) -> np.ndarray:
    """A row for each sample."""
    noise = b"".join(hashlib.shake_128(b"%d" % each).digest(CORNER // 8) for each in samples)
    return 2.0 * np.unpackbits(np.frombuffer(noise, np.uint8)).reshape(-1, CORNER) - 1


def digest(values: np.ndarray) -> str:
    # Adding 0 makes -0.0 and 0.0 alike.
    return hashlib.sha256((values + np.float32(0)).tobytes()).hexdigest()[:16]

"""Data whose right sum anyone can work out: a sample's gradient is a fixed pattern of 1 and -1."""

import base64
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


def corner_of(values: np.ndarray) -> str:
    return base64.b64encode(np.asarray(values.flat[:CORNER], "<f4").tobytes()).decode()


def corner_in(event: dict, name: str) -> np.ndarray:
    return np.frombuffer(base64.b64decode(event[f"{name}_corner"]), "<f4").astype(float)


def mean_corner(samples: Iterable[int]) -> np.ndarray:
    """Of these samples' gradients."""
    noise = b"".join(hashlib.shake_128(b"%d" % each).digest(CORNER // 8) for each in samples)
    return 2 * np.unpackbits(np.frombuffer(noise, np.uint8)).reshape(-1, CORNER).mean(0) - 1


def average_in(held: np.ndarray, latest: np.ndarray) -> dict:
    """Nothing if the model holds the latest weights."""
    facts = {"average": digest(held), "average_corner": corner_of(held)}
    return {} if digest(held) == digest(latest) else facts


def model_in(held: np.ndarray, latest: np.ndarray) -> dict:
    facts = {"weights": digest(latest), "weights_corner": corner_of(latest)}
    return facts | average_in(held, latest)


def digest(values: np.ndarray) -> str:
    # Adding 0 makes -0.0 and 0.0 alike.
    return hashlib.sha256((values + np.float32(0)).tobytes()).hexdigest()[:16]

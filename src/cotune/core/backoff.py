from collections.abc import Iterator
from random import Random


def pauses(first: float, longest: float, jitter: Random | None = None) -> Iterator[float]:
    """Seconds to wait between tries, doubling. `jitter` keeps many callers out of step."""
    while True:
        yield first * (jitter.uniform(0.5, 1.0) if jitter else 1.0)
        first = min(2 * first, longest)

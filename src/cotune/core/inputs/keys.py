"""Kinds of value that both cluster files and scenario files have."""

from typing import Annotated

from pydantic import AfterValidator, Field

from cotune.core.inputs.files import Integer, Seconds, Share

MAX_PODS = 256
# Nothing that repeats may do so faster than this.
SHORTEST_PERIOD = 0.01


def _check_period(seconds: float) -> float:
    if seconds < SHORTEST_PERIOD:
        raise ValueError(f"must be at least {SHORTEST_PERIOD * 1000:g} ms")
    return seconds


Index = Annotated[Integer, Field(ge=0)]
Fraction = Annotated[Share, Field(le=1)]
Period = Annotated[Seconds, AfterValidator(_check_period)]

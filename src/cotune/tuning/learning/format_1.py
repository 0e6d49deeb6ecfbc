"""Lays out what the first release learned as today's memory. Timings are measured afresh."""

import math
from typing import Any

_ABSENT = (math.nan, 0)


def upgraded_job(memory: list[Any]) -> list[Any]:
    _, trace, _, noise_scale, _, variance, failures, _, _, setting, skipped, *_, step, seconds = (
        memory
    )
    return [
        [],
        _trace(trace),
        noise_scale,
        variance,
        _failures(failures),
        None,
        setting,
        skipped,
        step,
        seconds,
    ]


def upgraded_shared(memory: list[Any]) -> list[Any]:
    families, links = memory
    return [
        {
            name: [[("", _trace(trace)) for trace in traces], _failures(failures)]
            for name, (traces, failures) in families.items()
        },
        links,
    ]


def _trace(trace: list[Any]) -> list[Any]:
    """Progress had another unit, so it starts from the batches taken; the next fit revises it."""
    old, origin, variance, _ = trace
    blocks: list[list[Any]] = [
        [
            setting,
            last,
            steps,
            steps * setting[1],
            (loss, losses),
            (math.exp(noise), 1),
            _ABSENT,
        ]
        for setting, last, steps, loss, losses, noise, _, _ in old
    ]
    batches = round(origin) + sum(block[3] for block in blocks)
    return [blocks, origin, float(batches), batches, variance]


def _failures(failures: list[Any]) -> list[Any]:
    """The loss at which they came was not kept, so no fall elsewhere can clear their neighbours."""
    return [
        [job, setting, kind if kind in ("stalled", "diverged") else "interrupted", step, -math.inf]
        for job, setting, kind, step, *_ in failures
    ]

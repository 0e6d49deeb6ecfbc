"""Shares a round's time among its parts, from durations alone, as clocks may disagree."""

from cotune.core.measurements import Parts
from cotune.worker.core.round_messages import Ready


def parts_of(vote: Ready, workers: int, step_s: float, update_s: float) -> Parts:
    """Workers' times overlap, so each part gets no more than the surer ones before it leave."""
    left = step_s

    def take(seconds: float) -> float:
        nonlocal left
        taken = min(max(seconds, 0.0), left)
        left -= taken
        return taken

    compute_s = take(vote.all_compute_s / workers)
    update_s = take(update_s)
    stragglers_s = take(vote.compute_s - compute_s)
    # A quick pod's wait for a slow one's micro-batches is not the spine's doing.
    spine_s = take(vote.compute_and_spine_s - vote.compute_s)
    coding_s = take(vote.codec_s)
    return Parts(compute_s, stragglers_s, left, coding_s, spine_s, update_s)

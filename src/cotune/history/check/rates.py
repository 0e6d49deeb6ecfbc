"""The bytes that the kernel counted never run ahead of a grant for longer than one interval."""

import math
from bisect import bisect_right
from itertools import pairwise

from cotune.history.check.evidence import JobEvidence
from cotune.history.check.verdict import Verdict
from cotune.history.events import GrantHeard, SpineCounted

# A sender may be ahead of its grant by one full token bucket, or by a few packets if that is more.
BURST_INTERVALS = 0.25
BURST_BYTES = 4 * 1514
# A grant counts as binding where the job used this share of it.
BINDING_SHARE = 0.8


class Ceilings:
    """A job's ceiling in one pod over time: the ledger's figure for what its gateways heard."""

    def __init__(self, job: JobEvidence, heard: list[GrantHeard]) -> None:
        self._times = [-math.inf]
        self._ceilings = [job.log[0].entry.configuration.grant.ceiling]
        by_gateway: dict[int, float] = {}
        generation = 0
        for event in heard:
            if event.generation > generation:  # Its gateways take the place of all earlier ones.
                generation, by_gateway = event.generation, {}
            if event.version in job.versions and event.generation in (0, generation):
                by_gateway[event.rank] = job.ceiling(event.generation, event.version)
                self._times.append(event.at)
                self._ceilings.append(max(by_gateway.values()))

    def highest(self, start: float, end: float) -> float:
        first, last = bisect_right(self._times, start) - 1, bisect_right(self._times, end)
        return max(self._ceilings[first:last])


def check_rates(job: JobEvidence, verdict: Verdict) -> None:
    if not job.log:
        return
    current = _without_replaced(job.heard)
    _check_hearing(job, current, verdict)
    for pod, counts in job.counted.items():
        # The simulator speaks for all of a job's gateways through rank 0.
        heard = [event for event in current if event.pod == pod] or current
        _check_counts(job, counts, Ceilings(job, heard), verdict)


def _without_replaced(heard: list[GrantHeard]) -> list[GrantHeard]:
    """A replaced gateway that wakes from a pause may log late, but not for its successor."""
    newest: dict[int, int] = {}
    kept = []
    for event in heard:
        if event.generation >= newest.get(event.rank, 0):
            newest[event.rank] = event.generation
            kept.append(event)
    return kept


def _check_counts(
    job: JobEvidence, counts: list[SpineCounted], ceilings: Ceilings, verdict: Verdict
) -> None:
    interval = job.control_interval
    ahead = 0.0
    ahead_since: float | None = None
    for earlier, later in pairwise(counts):
        sent, seconds = later.sent_bytes - earlier.sent_bytes, later.at - earlier.at
        verdict.evidence["send-rate"] += 1
        if sent > 0:
            verdict.counts_sending += 1
            granted = ceilings.highest(earlier.at, later.at) * seconds
            verdict.counts_bound += sent >= BINDING_SHARE * granted
        # A cut has one interval to take hold.
        ceiling = ceilings.highest(earlier.at - interval, later.at)
        ahead = max(0.0, ahead + sent - ceiling * seconds)
        if ahead <= max(BURST_INTERVALS * interval * ceiling, BURST_BYTES):
            ahead_since = None
        elif ahead_since is None:
            ahead_since = later.at
        elif later.at - ahead_since > interval:
            text = (
                f"pod {later.pod} ran ahead of its grant of {ceiling:,.0f} B/s "
                f"for {later.at - ahead_since:.1f} s, by {ahead:,.0f} bytes"
            )
            verdict.breach("send-rate", later.at, job.name, text)
            return


def _check_hearing(job: JobEvidence, all_heard: list[GrantHeard], verdict: Verdict) -> None:
    """A gateway cannot widen its own allowance by hearing a raise early or a cut late."""
    by_rank: dict[int, list[GrantHeard]] = {}
    for event in all_heard:
        by_rank.setdefault(event.rank, []).append(event)
        if event.version not in job.versions:
            text = f"rank {event.rank} obeyed the grant of unsaved version {event.version}"
            verdict.breach("saved-first", event.at, job.name, text)
            return
    for (generation, rank), log in job.applied.items():
        # It may be a gateway in one generation and not in the next.
        heard = [event for event in by_rank.get(rank, []) if event.generation in (0, generation)]
        for before, applied in pairwise(log):
            # What it obeyed when this round began. The commit before may have brought a raise.
            index = bisect_right(heard, before.at, key=lambda event: event.at) - 1
            replaced = index + 1 < len(heard) and heard[index + 1].at <= applied.at
            in_force = applied.stamp.version
            if index < 0 or replaced or in_force not in job.versions:
                continue
            obeyed = heard[index].version
            if job.ceiling(generation, obeyed) > job.ceiling(generation, in_force):
                text = (
                    f"rank {rank} ran step {applied.stamp.step} under version {in_force}, "
                    f"but with the higher ceiling of version {obeyed}"
                )
                verdict.breach("send-rate", applied.at, job.name, text)
                return

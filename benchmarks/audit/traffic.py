"""What each kind of step puts on the spine, by the kernel's count.

Right sums do not show that a twin's prediction was used, or that a sum was packed. Bytes do.
"""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import groupby, pairwise

from benchmarks.audit.record import JobRecord, unless
from benchmarks.audit.samples import SIDE

STRETCH = 10
SILENT_KINDS = "twin", "mirror", "rest"
# For each value. Votes and pings come to less, and the least exact sum to more.
SILENT_BITS, PACKED_BITS = 4, 12
# Faults and misses make some stretches send, so fewer than this say nothing.
LEAST_STRETCHES = 10


def no_gradient_crosses(job: JobRecord):
    """A job that twins, mirrors or rests for long has a stretch in which it sends no gradient."""
    found = defaultdict(list)
    for kind, bits in _stretches(job):
        found[kind].append(bits)
    for kind in SILENT_KINDS:
        if len(found[kind]) >= LEAST_STRETCHES:
            least = min(found[kind])
            yield unless(least < SILENT_BITS, f"its {kind} steps sent {least:.1f} bits or more")


def kinds_on_the_spine(job: JobRecord) -> Counter:
    counts = Counter()
    for kind, bits in _stretches(job):
        is_silent = kind in SILENT_KINDS and bits < SILENT_BITS
        is_packed = kind == "16 bits" and bits < PACKED_BITS
        counts[kind + " silent" * is_silent + " packed" * is_packed] += 1
    return counts


def _stretches(job: JobRecord) -> Iterator[tuple[str, float]]:
    """Of rounds of one kind, with the bits that left pod 0 for each value and round.

    The store is in that pod, so its count has no checkpoint.
    """
    if 0 not in job.plan.pods or len(set(job.plan.pods)) != 2:
        return
    counts = job.record.of("bytes", pod=0)
    times = [count["at"] for count in counts]
    for kind, run in groupby(job.explained_rounds, lambda each: each.kind):
        ends = [each.got["at"] for each in run][::STRETCH]
        for since, until in pairwise(ends):
            around = counts[max(0, bisect_right(times, since) - 1) : bisect_left(times, until) + 1]
            sent = [count["sent"].get(job.name, 0) for count in around]
            # A loss of power takes the count back to 0.
            if len(sent) > 1 and sent == sorted(sent) and around[-1]["at"] >= until:
                yield kind, 8 * (sent[-1] - sent[0]) / STRETCH / SIDE**2

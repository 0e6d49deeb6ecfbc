"""Where large_step.py's step goes: when each worker ends each phase, and what its core does."""

import os
import time
from collections import Counter, defaultdict
from inspect import iscoroutinefunction
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median

import numpy as np
from large_step_parts import wrap

# A phase ends on a worker when this has returned for the last time in the step.
PHASES = {
    "passes": "__main__:end_passes",
    "sums in the pod": "cotune.collective.reducer:PodReducer.reduce_scatter",
    "swap over the spine": "cotune.collective.spine:Spine._swap",
    "result to the pod": "cotune.collective.reducer:PodReducer.all_gather",
    "vote": "cotune.worker.rounds:Rounds.settle",
    "pod's update, coding": "cotune.worker.kinds.pod_round:PodRound.ballot",
    "other pods' pieces": "cotune.worker.kinds.streaming:Streaming._gather",
}
LAST_PHASE = "update, hash"


def core_times():
    """The mean of this process's cores, whoever has used them."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    ticks = np.mean([list(map(int, line[1:9])) for line in lines if line[0] in names], axis=0)
    seconds = ticks / os.sysconf("SC_CLK_TCK")
    return {"idle_s": seconds[3], "disk_s": seconds[4], "busy_s": sum(seconds) - sum(seconds[3:5])}


class Timeline:
    """One worker's. Hosts' clocks must agree, as times are compared between them."""

    def __init__(self):
        self._ends, self._writes = {}, []
        for phase, path in PHASES.items():
            wrap(path, lambda function, phase=phase: self._ending(phase, function))
        wrap("cotune.transport.throttle:Throttle.wrote", self._counting)

    def take(self):
        """As a step ends."""
        self._end(LAST_PHASE)
        (ends, self._ends), (writes, self._writes) = (self._ends, {}), (self._writes, [])
        sent = writes and [writes[0][0], sum(size for _, size in writes)]
        return {"ends": ends, "sent": sent} | core_times()

    def _end(self, phase):
        self._ends[phase] = time.time(), time.process_time()

    def _ending(self, phase, function):
        def call(*arguments, **options):
            returned = function(*arguments, **options)
            self._end(phase)
            return returned

        async def awaiting(*arguments, **options):
            returned = await function(*arguments, **options)
            self._end(phase)
            return returned

        return awaiting if iscoroutinefunction(function) else call

    def _counting(self, function):
        def wrote(throttle, size, of_frames):
            if of_frames:
                self._writes.append((time.time(), size))
            function(throttle, size, of_frames)

        return wrote


def table(marks, workers):
    """Lines about the steps between the `marks` of each rank, with so many `workers` on a host.

    A step begins when half of the workers have ended the one before. Times are medians over steps.
    """
    steps = list(zip(*(pairwise(its) for its in marks), strict=True))
    ends, ran, lasts = defaultdict(list), defaultdict(list), defaultdict(Counter)
    for step in steps:
        began = median(before["ends"][LAST_PHASE][0] for before, _ in step)
        for phase in *PHASES, LAST_PHASE:
            at = {n: it["ends"][phase][0] for n, (_, it) in enumerate(step) if phase in it["ends"]}
            if at:
                ends[phase].append(np.percentile(list(at.values()), [50, 90, 100]) - began)
                lasts[phase][max(at, key=at.get)] += 1
        for before, after in step:
            points = [(before["ends"][LAST_PHASE], "")]
            points += sorted((end, phase) for phase, end in after["ends"].items())
            for (start, _), (end, phase) in pairwise(points):
                ran[phase].append((end[1] - start[1], end[0] - start[0] - end[1] + start[1]))
    yield "| phase | half, s | 90% | last | a worker ran, s | did not | the last ranks |"
    for phase in sorted(ends, key=lambda phase: np.median(ends[phase], axis=0)[0]):
        cells = *np.median(ends[phase], axis=0), *np.sum(ran[phase], axis=0) / np.size(steps) * 2
        last = ", ".join(str(rank) for rank, _ in lasts[phase].most_common(3))
        yield f"| {phase} | {' | '.join(f'{it:.2f}' for it in cells)} | {last} |"
    yield "| host | computing, % | sockets | other programs | disk | idle | busiest worker |"
    for host in range(len(marks) // workers):
        shares = [_shares(its[0], its[-1]) for its in marks[host * workers :][:workers]]
        cells = *map(fmean, zip(*shares, strict=True)), max(sum(it[:2]) for it in shares)
        yield f"| {host} | {' | '.join(f'{100 * it:.0f}' for it in cells)} |"


def _shares(first, last):
    """Of the time of one worker's core."""
    keys = "wall_s", "cpu_s", "sockets", "disk_s", "idle_s"
    wall_s, cpu_s, sockets_s, disk_s, idle_s = (last[key] - first[key] for key in keys)
    others_s = wall_s - cpu_s - disk_s - idle_s
    return [it / wall_s for it in (cpu_s - sockets_s, sockets_s, others_s, disk_s, idle_s)]


def gateways_speed(marks, pods):
    """The first pod's bytes over the spine in a step; and those in a second, from its first write
    until the last chunk has been swapped. The latter is None if no sums were swapped.
    """
    sizes, speeds, phase = [], [], "swap over the spine"
    for step in list(zip(*marks, strict=True))[1:]:
        sent = [it["sent"] for it in step[: len(step) // pods] if it["sent"]]
        sizes.append(sum(size for _, size in sent))
        if swapped := [it["ends"][phase][0] for it in step if phase in it["ends"]]:
            speeds.append(sizes[-1] / (max(swapped) - min(at for at, _ in sent)))
    return median(sizes), median(speeds) if speeds else None

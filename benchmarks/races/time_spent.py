"""Where a live fleet's time went, as the tables of journal/where-the-time-goes.md."""

from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from math import inf, nan
from statistics import fmean, median

import numpy as np

from cotune.core.configuration import FULL_BITS, HALF_BITS, fewest_fitting
from cotune.history import events as ev
from cotune.lab.scenario.loading import PACKED_BITS

from .marks import marks_of

PHASES = (
    "its script has loaded",
    "the lead has gathered all workers",
    "the controller has admitted the job",
    "it holds the first state",
    "first step",
    "last step",
    "the last checkpoint is acknowledged",
    "its loop has ended",
)
LOADED, GATHERED, ADMITTED, ENTERED, FIRST_STEP, LAST_STEP, SAVED, LEFT = PHASES
SHARES = (
    "computing: its own micro-batches",
    "computing: the other pods' micro-batches",
    "computing: the update, and the script",
    "computing: coding",
    "sending: inside a pod, with the votes",
    "sending: over the spine",
    "waiting: for the other pods, with nothing to send",
    "waiting: for the job's slowest worker",
    "waiting: between steps, as in a regroup",
    "waiting: to start",
    "waiting: for the last checkpoint, and to leave",
)
OWN, REPEATED, UPDATE, CODING, IN_POD, SPINE, OTHER_PODS, SLOWEST, BETWEEN, START, END = SHARES


@dataclass
class Job:
    name: str
    # The batches that stock DDP needs, and the least time for one of them.
    batches: int
    batch_s: float
    label: str
    spec: object = None
    pods: int = 1
    # When each rank, or None for all of them, came to the end of a phase.
    ends: dict = field(default_factory=lambda: defaultdict(dict))
    # By rank, the first and the last mark of each of its processes.
    came: dict = field(default_factory=dict)
    left: dict = field(default_factory=dict)
    steps: list = field(default_factory=list)
    saves_s: list = field(default_factory=list)
    # When each version was saved, and when the last worker first applied a round under it.
    changes: dict = field(default_factory=dict)
    applied: dict = field(default_factory=lambda: defaultdict(dict))
    faults: list = field(default_factory=list)
    regroups: list = field(default_factory=list)

    @property
    def arrived(self):
        return min(each[0]["at"] for each in self.came.values())

    @property
    def ended(self):
        return max([*self.ends[LEFT].values(), *self.ends[LAST_STEP].values()])

    @property
    def seconds(self):
        return self.ended - self.arrived

    @property
    def needed(self):
        """Averaged weights may meet a target in fewer batches than DDP's."""
        ran = {it.measurement.step: it.measurement.setting.accumulation for it in self.steps}
        return min(self.batches, sum(ran.values()))

    @property
    def fewest_bytes(self):
        """For a batch, on one link, at the cheapest setting that its terms allow."""
        spec = self.spec
        allowed = {*spec.harmless, *(it.measurement.setting for it in self.steps)}
        allowed |= set() if spec.finite else {*spec.offered}
        bits = min(_fewest_bits(it) for it in allowed if not it.kind.keeps_off_spine)
        bits /= 1 if spec.fixed_batch else max(it.accumulation for it in spec.offered)
        return spec.gradient_bytes * bits / FULL_BITS

    def machines(self, size):
        """For each: when it came to the end of each phase, which is when its last worker did."""
        for first in range(0, len(self.came), size):
            ranks, at, ends = [None, *range(first, first + size)], self.arrived, []
            for phase in PHASES:
                ends.append(at := max(at, *(self.ends[phase].get(rank, 0) for rank in ranks)))
            yield ends

    def slowest_machine(self, size):
        """Its middle worker's time on a core or in wait for one, over that of the usual machine."""
        machines = defaultdict(list)
        for rank, (*_, last) in self.left.items():
            spent = (last[it] - self.came[rank][-1][it] for it in ("running_s", "queued_s"))
            machines[rank // size].append(sum(spent))
        middles = list(map(median, machines.values())) or [nan]
        return max(middles) / median(middles)

    def shares(self, until=inf):
        until = min(until, self.ended)
        first, last = self.steps[0], self.steps[-1]
        found = Counter({START: min(until, first.at - first.measurement.step_s) - self.arrived})
        found[END] = max(0, until - last.at)
        for step in (it.measurement for it in self.steps if it.at <= until):
            if parts := step.parts:
                own_s = parts.compute_s / (self.pods if step.setting.kind.keeps_off_spine else 1)
                sent_s = min(parts.spine_s, max((it.busy_s for it in step.transfers), default=0))
                times = own_s, parts.compute_s - own_s, parts.update_s, parts.coding_s, parts.pod_s
                times += sent_s, parts.spine_s - sent_s, parts.stragglers_s
                found.update(dict(zip(SHARES, times, strict=False)))
        found[BETWEEN] = until - self.arrived - found.total()
        return found


def _fewest_bits(setting):
    if setting.kind.sends_weights:
        return fewest_fitting(setting.bits)
    return PACKED_BITS if setting.bits >= HALF_BITS else setting.bits


def gather(events, jobs):
    jobs = {job.name: job for job in jobs}
    for each in marks_of(events):
        if job := jobs.get(each.get("job")):
            if each["mark"] in ("came", "left"):
                getattr(job, each["mark"]).setdefault(each["rank"], []).append(each)
            if phase := {"loaded": LOADED, "left": LEFT}.get(each["mark"]):
                job.ends[phase].setdefault(each["rank"], each["at"])
    for event in events:
        match event:
            case ev.RoundApplied():
                job = jobs[event.job]
                job.ends[FIRST_STEP].setdefault(event.rank, event.at)
                job.ends[LAST_STEP][event.rank] = event.at
                job.applied[event.stamp.version].setdefault(event.rank, event.at)
            case ev.StepMeasured():
                jobs[event.measurement.job].steps.append(event)
            case ev.JobSubmitted():
                jobs[event.job].pods = len(event.pods)
            case ev.GenerationAsked():
                jobs[event.job].ends[GATHERED].setdefault(None, event.at)
                jobs[event.job].spec = event.spec
            case ev.GenerationEntered():
                jobs[event.job].ends[ENTERED].setdefault(event.rank, event.at)
            case ev.Fault(healed=False) if event.target.startswith("worker:"):
                jobs[event.target.split(":")[1]].faults.append(event)
            case ev.Regrouped():
                jobs[event.job].regroups.append(event)
            case ev.CheckpointAcknowledged():
                job = jobs[event.job]
                job.ends[SAVED][None] = event.at
                taken = [it.at for it in job.steps if it.measurement.step == event.step]
                job.saves_s += [event.at - at for at in taken[-1:]]
            case ev.EntrySaved(entry=entry):
                job = jobs[entry.configuration.job]
                job.ends[ADMITTED].setdefault(None, event.at)
                if entry.kind == "change":
                    job.changes.setdefault(entry.configuration.version, event.at)
    return list(jobs.values())


def free_bytes(events, began, ended):
    """What tenants left of the fullest link."""
    (start,) = (it for it in events if isinstance(it, ev.RunStarted))
    counts = defaultdict(list)
    for event in events:
        if isinstance(event, ev.LinkCounted) and began <= event.at <= ended:
            counts[event.pod, event.direction].append(event)
    return min(
        start.fleet.links[pod].capacity * (last.at - first.at)
        - (last.tenants_delivered - first.tenants_delivered)
        for (pod, _), (first, *_, last) in counts.items()
    )


def limits_s(jobs, free, seconds):
    """By job: its micro-batches, and those that it must repeat as the spine cannot carry them.

    All that was free during the run goes to the steps that save most time for a byte, at their
    fewest bits. A job that may not mirror gets the free link to itself, and hides its compute.
    """
    found, left = {}, free
    for job in sorted(jobs, key=lambda job: job.fewest_bytes / job.batch_s):
        compute_s, wanted = job.needed * job.batch_s, job.needed * job.fewest_bytes
        if any(it.kind.keeps_off_spine for it in job.spec.offered):
            left -= (carried := min(left, wanted))
            found[job.name] = compute_s * (1 + (job.pods - 1) * (1 - carried / wanted))
        else:
            found[job.name] = max(compute_s, wanted / free * seconds)
    return found


def _table(head, rows):
    lines = head, ["---"] * len(head), *rows
    return "\n".join(f"| {' | '.join(map(str, line))} |" for line in lines)


def spread(values, shares=(50, 90, 100), digits=1):
    if not len(values):
        return ["" for _ in shares]
    return [f"{it:.{digits}f}" for it in np.percentile(values, shares, method="inverted_cdf")]


def _times(jobs, limits):
    rows = defaultdict(list)
    for job in jobs:
        for label in job.label, "all":
            rows[label].append((job.seconds, job.needed * job.batch_s, limits[job.name]))
    lines = []
    for label in sorted(rows, key=lambda label: (label == "all", label)):
        took_s, compute_s, limit_s = map(fmean, zip(*rows[label], strict=True))
        times = (f"{it:.1f}" for it in (took_s, compute_s, limit_s))
        lines.append([label, len(rows[label]), *times, f"{took_s / limit_s:.2f}"])
    return _table(["jobs", "", "mean seconds", "compute", "limit", "over the limit"], lines)


def _phases(jobs, size, began):
    ends = np.array([[job.arrived, *each] for job in jobs for each in job.machines(size)])
    rows = [
        [phase, *spread(ends[:, n] - ends[:, 0]), *spread(ends[:, n] - ends[:, n - 1])]
        for n, phase in enumerate(PHASES, 1)
    ]
    rows.append(["the same, from the run's start", *spread(ends[:, -1] - began), "", "", ""])
    head = f"{len(ends)} machines: seconds from the job's arrival until", "half", "90%", "last"
    until = np.percentile(ends[:, -1], 90, method="inverted_cdf")
    return _table([*head, "this phase alone: half", "90%", "last"], rows), until


def _requests(jobs):
    times = defaultdict(list)
    for job in jobs:
        for step in (it.measurement for it in job.steps):
            over = step.step_s / step.setting.accumulation / job.batch_s
            times[f"a {step.setting.kind.name} step, in seconds"].append(step.step_s)
            times[f"a {step.setting.kind.name} step, over its own micro-batches"].append(over)
    times = dict(sorted(times.items()))
    times["a save: from its step until it is acknowledged"] = [s for j in jobs for s in j.saves_s]
    changes = [
        (job, max(job.applied[version].values()), at)
        for job in jobs
        for version, at in job.changes.items()
        if job.applied[version]
    ]
    name = "a configuration: from its saving until every worker has made a step under it"
    times[name] = [applied - saved for _, applied, saved in changes]
    times["the same, in steps"] = [
        np.ptp([bisect_left(job.steps, at, key=lambda it: it.at) for at in moments])
        for job, *moments in changes
    ]
    for job, fault in ((it, fault) for it in jobs for fault in it.faults):
        lost = "lead" if fault.target.endswith(":0") else "worker"
        resumed = next((it.at for it in job.regroups if it.at > fault.at), inf)
        later = [it.at - fault.at for it in job.steps if it.at > resumed]
        times.setdefault(f"a lost {lost}: until the job's next step", []).extend(later[:1])
    rows = [[name, len(it), *spread(it, (50, 99, 100), 2)] for name, it in times.items()]
    return _table(["", "count", "typical", "slowest 1%", "slowest"], rows)


def _shares(jobs, until):
    columns = defaultdict(Counter)
    for job in jobs:
        for label in "all", job.label:
            columns[label].update({k: s * len(job.came) for k, s in job.shares(until).items()})
    labels = sorted(columns, key=lambda label: (label != "all", label))
    rows = [
        [share, *(f"{100 * columns[it][share] / columns[it].total():.1f}" for it in labels)]
        for share in SHARES
    ]
    for key, words in (
        ("running_s", "a worker runs on a core"),
        ("queued_s", "one of its threads waits for a core"),
        ("disk_s", "any process on its computer waits for a disk"),
    ):
        cells = []
        for label in labels:
            own = (job for job in jobs if label in ("all", job.label))
            pairs = [(job.came[n][-1], it[-1]) for job in own for n, it in job.left.items()]
            counted, whole = (sum(b[it] - a[it] for a, b in pairs) for it in (key, "at"))
            cells.append(f"{100 * counted / whole:.1f}" if pairs else "")
        rows.append([f"by the kernel, meanwhile: {words}", *cells])
    return _table(["percent of workers' time, until 90% of machines had ended", *labels], rows)


def _last(jobs, size, limits, began, until):
    """Those that ended after the 90%, and the three that were furthest from their limits."""
    worst = sorted(jobs, key=lambda job: job.seconds / limits[job.name])[-3:]
    rows = []
    for job in sorted(jobs, key=lambda job: -job.ended):
        if job.ended >= until or any(job is it for it in worst):
            shares = job.shares()
            shares[OWN] -= job.needed * job.batch_s
            why = [f"{name} {seconds:.0f}" for name, seconds in shares.most_common(3)]
            why += [f"{len(job.regroups)} regroups"] * bool(job.regroups)
            times = job.arrived - began, job.ended - began, job.needed * job.batch_s
            cells = job.name, len(job.came), job.label, *(f"{it:.0f}" for it in times)
            ratios = job.seconds / limits[job.name], job.slowest_machine(size)
            rows.append([*cells, *(f"{it:.2f}" for it in ratios), "; ".join(why)])
    head = ["the last, and the worst", "workers", "", "arrived", "ended", "compute"]
    head += "over its limit", "its slowest machine's processor time, over the usual"
    return _table([*head, "most seconds beyond compute"], rows)


def tables(events, jobs, workers_a_machine):
    """`events` are a history, in order of time, and its marks."""
    jobs = gather(events, jobs)
    idle, jobs = [job.name for job in jobs if not job.steps], [job for job in jobs if job.steps]
    began, ended = min(job.arrived for job in jobs), max(job.ended for job in jobs)
    free = free_bytes(events, began, ended)
    limits = limits_s(jobs, free, ended - began)
    least_s = max(job.arrived + limits[job.name] for job in jobs) - began
    phases, until = _phases(jobs, workers_a_machine, began)
    text = f"{len(jobs)} jobs of {sum(len(job.came) for job in jobs):,} workers in all took"
    text += f" {ended - began:.0f} s, where the limit is {least_s:.0f} s."
    text += f" Tenants left {free / (ended - began) * 8e-6:.1f} Mb/s."
    text += f" These made no step: {', '.join(idle)}." if idle else ""
    parts = text, _times(jobs, limits), phases, _requests(jobs), _shares(jobs, until)
    return "\n\n".join([*parts, _last(jobs, workers_a_machine, limits, began, until)])

"""Where each job's time went, and which settings it took, from a run's history."""

from collections import Counter, defaultdict
from itertools import accumulate, groupby, pairwise
from statistics import fmean, geometric_mean

from cotune.core.measurements import Parts
from cotune.history.events import StepMeasured
from cotune.history.results.timeline import Timeline

# "start" lasts until the first step begins, and "between" is the rest: regroups and steps undone.
PARTS = ("start", *(name.removesuffix("_s") for name in Parts.__struct_fields__), "between")


def label(setting):
    kind = "" if setting.kind.name == "summed" else setting.kind.name[0]
    return f"{setting.bits:g}{kind}x{setting.accumulation}"


def steps_by_job(events):
    """Keyed by the number that ends a job's name."""
    steps = defaultdict(list)
    for event in events:
        if isinstance(event, StepMeasured):
            steps[int(event.measurement.job.rpartition("-")[2])].append(event)
    return steps


def account(steps, arrived_at, job):
    """Of the steps up to the target: seconds by part, and stays as (from, setting, batches)."""
    kept = list({event.measurement.step: event for event in steps}.values())
    done = accumulate((event.measurement.setting.accumulation for event in kept), initial=0)
    kept = [event for event, before in zip(kept, done) if before < job["batches_needed"]]  # noqa: B905
    parts = Counter(start=steps[0].at - steps[0].measurement.step_s - arrived_at)
    for event in kept:
        measured = event.measurement.parts
        parts.update({name: getattr(measured, f"{name}_s", 0.0) for name in PARTS[1:-1]})
    parts["between"] = job["training_s"] - parts.total()
    stays = []
    for setting, stay in groupby(kept, lambda event: event.measurement.setting):
        first, *others = stay
        began_s = first.at - first.measurement.step_s - arrived_at
        stays.append((round(began_s), label(setting), (1 + len(others)) * setting.accumulation))
    return {"parts_s": dict(parts), "stays": stays}


def failures(events):
    """Settings that jobs left as stalled or diverged, and how often a job went back to one."""
    left = returns = 0
    for job in Timeline.of(events).jobs.values():
        failed = set()
        for old, new in pairwise(version.configuration for version in job.versions):
            if new.setting != old.setting:
                returns += new.setting in failed
                failed |= {old.setting} if new.reason.code in ("stalled", "diverged") else set()
        left += len(failed)
    return {"failed_settings": left, "returns_to_failed": returns}


def table(fleet, known, run):
    """By model, or by terms and by pods: time over DDP's padded micro-batches, batches over DDP's,
    each part as a percentage of the micro-batches that ran, and the settings of most batches."""
    rows = defaultdict(list)
    for member, reference, job in zip(fleet.jobs, known, run["jobs"], strict=True):
        padded_s = member.micro_batch_s * job["batches_needed"]
        batches = job["batches_needed"] / reference["batches"]
        shares = [100 * job["parts_s"][name] / padded_s for name in PARTS]
        pods = "+".join(map(str, member.pod_sizes))
        for name in *((member.terms, pods) if fleet.mixed else [member.model]), "all":
            rows[name].append((batches * job["training_s"] / padded_s, batches, shares, job))
    lines = [" ".join(["jobs time batches", *PARTS, "changes"])]
    for name in sorted(rows, key=lambda name: (name == "all", name)):
        times, batches, shares, jobs = zip(*rows[name], strict=True)
        used = Counter()
        for _, setting, count in (stay for job in jobs for stay in job["stays"]):
            used[setting] += count
        cells = [name, f"{geometric_mean(times):.2f} {geometric_mean(batches):.2f}"]
        cells += [f"{fmean(column):.0f}" for column in zip(*shares, strict=True)]
        cells.append(f"{fmean(len(job['stays']) - 1 for job in jobs):.0f}")
        cells += [f"{setting}:{count / used.total():.0%}" for setting, count in used.most_common(3)]
        lines.append(" ".join(cells))
    return "\n".join(lines)

"""The figures that follow from runs of the forty-job fleet."""

from statistics import fmean, geometric_mean

from .entries import ONE_POD
from .fleet import kind_shares
from .suite import PEERS

SINGLE_KNOBS = ("precision-only", "accumulation-only")
MIRROR_KNOB = "mirror-knob"


def _row(runs, fleet, compute_s, one_pod_s):
    """One contender's, over its repeats. The times of one that did not finish are lower bounds."""
    if any("error" in run for run in runs):
        return {"finished": False, "geomean_s": None}
    times = [[job["training_s"] for job in run["jobs"]] for run in runs]
    workers = [job.workers_under(runs[0]["contender"]) for job in fleet.jobs]
    row = {
        "finished": all(job["reached"] for run in runs for job in run["jobs"]),
        "extrapolated": "timed_batches" in runs[0]["jobs"][0],
        "each_run_s": list(map(geometric_mean, times)),
        "worker_hours": fmean(fmean(each, workers) for each in times) * sum(workers) / 3600,
    }
    row["geomean_s"] = geometric_mean(row["each_run_s"])
    for name, others_s in ("compute", compute_s), ("one_pod", one_pod_s):
        if others_s and row["finished"]:
            over = [a / b for each in times for a, b in zip(each, others_s, strict=True)]
            row |= {f"over_{name}": geometric_mean(over), f"worst_job_over_{name}": max(over)}
    jobs = [job for run in runs for job in run["jobs"]]
    row["kinds"] = kind_shares(jobs)
    if losses := [job["loss_over_ddp"] for job in jobs if "loss_over_ddp" in job]:
        row["worst_loss_over_ddp"] = max(losses)
    if "herding" in runs[0]:
        row["tenants_kept"] = min(run["tenants_kept"] for run in runs)
        row["largest_move"] = max(run["herding"]["largest_move"] for run in runs)
        row["reversals"] = max(run["herding"]["reversals_per_job_minute"] for run in runs)
        for key in "failed_settings", "returns_to_failed":
            row[key] = sum(run.get(key, 0) for run in runs)
        row["failovers"] = sum(len(run.get("failovers", ())) for run in runs)
    return row


def _best(rows, names):
    """None unless it is certain: a rival whose run failed or was stopped might have been better."""
    times = {name: rows.get(name, {}).get("geomean_s") for name in names}
    if not times or None in times.values():
        return None
    best = min(times, key=times.get)
    return best if rows[best]["finished"] else None


def _each_job_s(runs):
    whole = (run["jobs"] for run in runs if "jobs" in run)
    return [fmean(job["training_s"] for job in same) for same in zip(*whole, strict=True)]


def figures(fleet, runs):
    """A figure is None unless all that it needs has run, and `joint` finished every job."""
    by_name = {}
    for run in runs:
        by_name.setdefault(run["contender"], []).append(run)
    references = [_each_job_s(by_name.get(name, [])) for name in ("alone", ONE_POD)]
    rows = {name: _row(own, fleet, *references) for name, own in by_name.items()}
    rivals = {
        "single_knob": _best(rows, SINGLE_KNOBS),
        "best_fixed": _best(rows, [it for it in rows if it.startswith("fixed:") and "@" not in it]),
        "best_peer": _best(rows, [name for name in rows if name in PEERS]),
        "mirror_knob": _best(rows, [MIRROR_KNOB]),
        "one_pod": _best(rows, [ONE_POD]),
    }
    joint = rows.get("joint", {"finished": False})
    found = {"joint_over_compute": joint.get("over_compute")}
    found["worst_loss_over_ddp"] = joint.get("worst_loss_over_ddp") if joint["finished"] else None
    for kind, name in rivals.items():
        ratio = rows[name]["geomean_s"] / joint["geomean_s"] if name and joint["finished"] else None
        found |= {f"{kind}_over_joint": ratio, kind: name}
    return found | {"contenders": rows}

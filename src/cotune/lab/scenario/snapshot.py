"""A live cluster as the tables of a scenario file."""

from statistics import median_low
from typing import Any

from cotune.controller.core.placement import Profile
from cotune.controller.core.status import FleetStatus, JobStatus, LinkStatus
from cotune.core.configuration import HALF_BITS
from cotune.core.errors import InputError
from cotune.lab.scenario.schema import MAX_ROUND_TRIP_S

Table = dict[str, Any]

# A job's `compute` already holds the sum inside its pods, so that must take no further time.
_FREE_LINK = "1000 Tb/s"
_NEAR_CAP = 0.9


def snapshot(fleet: FleetStatus, steps: int) -> Table:
    """A job whose end is not known gets so many `steps`."""
    jobs = [_job(job, profile, steps) for job in fleet.jobs if (profile := job.running_profile)]
    profiles = [profile for job in fleet.jobs if (profile := job.running_profile)]
    if not jobs:
        raise InputError("no job is running whose steps have been timed")
    spine = max(link.capacity for link in fleet.links)
    network = {"pods": 1 + max(it.pod for it in fleet.links), "spine": f"{spine:.0f} B/s"}
    network |= {
        "worker_link": _FREE_LINK,
        "monitor": any(it.monitor == "fresh" for it in fleet.links),
    }
    if caps := [link.fleet_cap for link in fleet.links if link.fleet_cap]:
        network["fleet_cap"] = f"{min(caps):.0f} B/s"
    trips_s = [it.round_trip_s for it in profiles if it.round_trip_s] or [0.0]
    if trip_s := round(min(median_low(trips_s), MAX_ROUND_TRIP_S), 3):
        network["round_trip"] = f"{trip_s} s"
    tenants = []
    for link in fleet.links:  # A smaller link is a fuller one of the largest size.
        if load := round(1 - _free_rate(link, profiles) / spine, 4):
            tenants.append({"pods": [link.pod], "load": load})
    return {"network": network, "background": tenants, "jobs": jobs}


def _free_rate(link: LinkStatus, profiles: list[Profile]) -> float:
    """With no monitor, as the tuner has found it, unless a cap hides that."""
    if link.load is not None:
        return link.capacity * (1 - max(link.load - link.fleet_load, 0.0))
    found = [it.free_rate for it in profiles if it.free_rate and link.pod in it.pod_sizes]
    is_known = found and max(found) < _NEAR_CAP * (link.fleet_cap or link.capacity)
    return max(found) if is_known else link.capacity


def _job(job: JobStatus, profile: Profile, steps: int) -> Table:
    """Its micro-batch is a whole step of the live job."""
    pods = sorted(job.pods, key=lambda pod: pod != profile.first_pod)
    table: Table = {
        "name": job.name,
        "workers": job.workers,
        "pods": pods,
        "gradient": f"{profile.gradient_bytes} B",
        "compute": f"{sum(profile.work):.6f} s",
        "max_steps": max(profile.length - job.step, 1) if profile.length else steps,
        "weight": job.weight,
    }
    if len(set(sizes := [profile.pod_sizes.get(pod, 0) for pod in pods])) > 1:
        table["pod_sizes"] = sizes
    if profile.packed_bits:
        table["packed_bits"] = round(min(profile.packed_bits, HALF_BITS), 3)
    if profile.terms is not None and not job.pinned:
        table |= profile.terms
        if largest := table.get("max_accumulation"):
            table["max_accumulation"] = largest // profile.accumulation
    elif job.current:
        now = job.current.setting
        table["pin"] = [now.bits, max(now.accumulation // profile.accumulation, 1)]
        table["pin"] += [now.landing] if now.landing else []
    return table

"""Ceilings and floors: how a link's guaranteed share and hard cap are split among its jobs."""

from collections import Counter
from collections.abc import Iterable

from cotune.core.configuration import Grant
from cotune.core.jobs import FleetSpec, JobSpec

# A floor or ceiling within this share of its due is left alone, so an arrival moves few jobs.
GRANT_TOLERANCE = 0.15


def spine_pods(spec: JobSpec) -> tuple[int, ...]:
    """The pods whose links the job's rounds cross: none for a job inside one pod."""
    return tuple(sorted(spec.pod_sizes)) if len(spec.pod_sizes) > 1 else ()


class EqualGrants:
    """Open ceilings, and an equal part of each link's `min_share` and hard cap."""

    def __init__(self, fleet: FleetSpec, specs: Iterable[JobSpec]) -> None:
        self._links = {link.pod: link for link in fleet.links}
        self._jobs_on = Counter(pod for spec in specs for pod in spec.pod_sizes)
        self._by_pods: dict[tuple[int, ...], Grant] = {}

    def add(self, spec: JobSpec) -> None:
        self._jobs_on.update(spec.pod_sizes.keys())
        self._by_pods.clear()

    def remove(self, spec: JobSpec) -> None:
        self._jobs_on.subtract(spec.pod_sizes.keys())
        self._by_pods.clear()

    def most_jobs(self, spec: JobSpec) -> int:
        """On any of a job's links."""
        return max((self._jobs_on[pod] for pod in spec.pod_sizes), default=1)

    def of(self, spec: JobSpec) -> Grant:
        pods = tuple(spec.pod_sizes)
        if pods not in self._by_pods:
            self._by_pods[pods] = self._grant(pods)
        return self._by_pods[pods]

    def _grant(self, pods: tuple[int, ...]) -> Grant:
        links = [self._links[pod] for pod in pods if pod in self._links]
        ceilings, floors = [], []
        for link in links or self._links.values():
            jobs = max(1, self._jobs_on[link.pod])
            cap = link.capacity if link.fleet_cap is None else link.fleet_cap / jobs
            ceilings.append(min(cap, link.capacity))
            floors.append(link.min_share * link.capacity / jobs)
        return Grant(ceiling=min(ceilings), floor=min(*floors, *ceilings))


def is_stale(held: Grant, due: Grant) -> bool:
    """Whether a job's grant is far enough from its due to be worth a new version."""
    return (
        held.ceiling > due.ceiling
        or held.ceiling < due.ceiling * (1 - GRANT_TOLERANCE)
        or abs(held.floor - due.floor) > due.floor * GRANT_TOLERANCE
    )

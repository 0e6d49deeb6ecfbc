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
        self._links_used = fleet.links_used
        # Jobs with workers in each pod; and those and all that reach the store over its link.
        self._jobs_on: Counter[int] = Counter()
        self._users: Counter[int] = Counter()
        self._by_pods: dict[tuple[int, ...], Grant] = {}
        for spec in specs:
            self.add(spec)

    def add(self, spec: JobSpec) -> None:
        self._jobs_on.update(spec.pod_sizes.keys())
        self._users.update(self._links_used(spec.pod_sizes))
        self._by_pods.clear()

    def remove(self, spec: JobSpec) -> None:
        self._jobs_on.subtract(spec.pod_sizes.keys())
        self._users.subtract(self._links_used(spec.pod_sizes))
        self._by_pods.clear()

    def most_jobs(self, spec: JobSpec) -> int:
        """On any of a job's links."""
        return max((self._jobs_on[pod] for pod in spec.pod_sizes), default=1)

    def of(self, spec: JobSpec) -> Grant:
        place = tuple(spec.pod_sizes)
        if place not in self._by_pods:
            self._by_pods[place] = self._grant(place)
        return self._by_pods[place]

    def _grant(self, pods: tuple[int, ...]) -> Grant:
        links = [self._links[pod] for pod in pods if pod in self._links] or [*self._links.values()]
        floors = [it.min_share * it.capacity / max(1, self._jobs_on[it.pod]) for it in links]
        ceilings = [link.capacity for link in links]
        for pod in self._links_used(it.pod for it in links) & self._links.keys():
            if (cap := self._links[pod].fleet_cap) is not None:
                ceilings.append(cap / max(1, self._users[pod]))
        return Grant(ceiling=min(ceilings), floor=min(*floors, *ceilings))


def is_stale(held: Grant, due: Grant) -> bool:
    """Whether a job's grant is far enough from its due to be worth a new version."""
    return (
        held.ceiling > due.ceiling
        or held.ceiling < due.ceiling * (1 - GRANT_TOLERANCE)
        or abs(held.floor - due.floor) > due.floor * GRANT_TOLERANCE
    )

"""Ceilings and floors: how a link's guaranteed share and hard cap are split among its jobs."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from math import fsum

from cotune.core.configuration import Grant
from cotune.core.jobs import FleetSpec, JobSpec

# A floor or ceiling within this share of its due is left alone, so an arrival moves few jobs.
GRANT_TOLERANCE = 0.15
# No ceiling is below this share of its link or its cap, so that every round ends.
LOWEST_CEILING = 1e-4


def spine_pods(spec: JobSpec) -> tuple[int, ...]:
    """The pods whose links the job's rounds cross: none for a job inside one pod."""
    return tuple(sorted(spec.pod_sizes)) if len(spec.pod_sizes) > 1 else ()


class Claims:
    """The jobs that share a cap, counted by their weight and their least ceiling."""

    def __init__(self) -> None:
        self._jobs: Counter[tuple[float, float]] = Counter()

    def count(self, weight: float, least: float, jobs: int) -> None:
        self._jobs[weight, least] += jobs
        if not self._jobs[weight, least]:
            del self._jobs[weight, least]

    def part(self, cap: float, weight: float) -> float:
        """Each job first gets the highest of the least ceilings. The rest goes by weight."""
        jobs = self._jobs.total()
        equal = cap / max(1, jobs)
        if len({its for its, _ in self._jobs}) < 2:
            return equal
        least = min(equal, max(LOWEST_CEILING * cap, *(its for _, its in self._jobs)))
        weights = fsum(its * count for (its, _), count in self._jobs.items())
        return least + (cap - jobs * least) * min(1, weight / weights)


class FairGrants:
    """Open ceilings, an equal part of each link's `min_share`, and a weighted part of its cap."""

    def __init__(self, fleet: FleetSpec, specs: Iterable[JobSpec]) -> None:
        self._links = {link.pod: link for link in fleet.links}
        self._capped = {link.pod for link in fleet.links if link.fleet_cap is not None}
        self._links_used, self._least = fleet.links_used, fleet.least_ceiling
        # Jobs with workers in each pod; and those and all that reach the store over its link.
        self._jobs_on: Counter[int] = Counter()
        self._users: dict[int, Claims] = defaultdict(Claims)
        self._known: dict[tuple[tuple[int, ...], float], Grant] = {}
        for spec in specs:
            self.add(spec)

    def add(self, spec: JobSpec) -> None:
        self._count(spec, 1)

    def remove(self, spec: JobSpec) -> None:
        self._count(spec, -1)

    def _count(self, spec: JobSpec, jobs: int) -> None:
        self._jobs_on.update(dict.fromkeys(spec.pod_sizes, jobs))
        for pod in self._links_used(spec.pod_sizes) & self._capped:
            self._users[pod].count(spec.weight, self._least(spec), jobs)
        self._known.clear()

    def most_jobs(self, spec: JobSpec) -> int:
        """On any of a job's links."""
        return max((self._jobs_on[pod] for pod in spec.pod_sizes), default=1)

    def of(self, spec: JobSpec) -> Grant:
        key = tuple(spec.pod_sizes), spec.weight
        if key not in self._known:
            self._known[key] = self._grant(*key)
        return self._known[key]

    def _grant(self, pods: tuple[int, ...], weight: float) -> Grant:
        links = [self._links[pod] for pod in pods if pod in self._links] or [*self._links.values()]
        floors = [it.min_share * it.capacity / max(1, self._jobs_on[it.pod]) for it in links]
        ceilings = [link.capacity for link in links]
        for pod in self._links_used(it.pod for it in links) & self._links.keys():
            if (cap := self._links[pod].fleet_cap) is not None:
                ceilings.append(self._users[pod].part(cap, weight))
        return Grant(ceiling=min(ceilings), floor=min(*floors, *ceilings))


def is_stale(held: Grant, due: Grant) -> bool:
    """Whether a job's grant is far enough from its due to be worth a new version."""
    return (
        held.ceiling > due.ceiling
        or held.ceiling < due.ceiling * (1 - GRANT_TOLERANCE)
        or abs(held.floor - due.floor) > due.floor * GRANT_TOLERANCE
    )

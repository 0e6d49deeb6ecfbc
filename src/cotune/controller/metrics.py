"""Prometheus metrics. Those of jobs and links are read at each scrape, so ended jobs leave none."""

from collections.abc import Callable, Iterator, Mapping
from typing import TypeVar

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from cotune.controller.core.status import ENDED, FleetStatus, JobStatus, LinkStatus
from cotune.core.accounts import Totals, Usage
from cotune.core.configuration import Configuration

Subject = TypeVar("Subject")

_SECONDS = (0.002, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1.0, 2.5)

_JOB_GAUGES: dict[str, tuple[str, Callable[[JobStatus], float | None]]] = {
    "step": ("Newest committed step", lambda job: job.step),
    "generation": ("Starts so far", lambda job: job.generation),
    "step_seconds": ("Length of the last step", lambda job: job.step_s),
    "loss": ("Mean loss of the last few steps", lambda job: job.loss),
    "diverged": ("1 if the last loss was not a number", lambda job: job.diverged),
    "pending": ("1 while a saved version has had no round", lambda job: job.pending is not None),
    "saves_refused": ("1 if the store refused its last save", lambda job: job.saves_refused),
    "checkpoint_step": ("Newest acknowledged step", lambda job: (0, *job.checkpoints)[-1]),
}
_CONFIGURATION_GAUGES: dict[str, tuple[str, Callable[[Configuration], float]]] = {
    "bits": ("Bits a value in each step", lambda current: current.setting.step_bits),
    "accumulation": ("Micro-batches a step", lambda current: current.setting.accumulation),
    "streaming": (
        "0: off; 1: on time; 2: split; 3: late",
        lambda current: current.setting.lateness,
    ),
    "ceiling_bytes_per_second": ("Grant in force", lambda current: current.grant.ceiling),
    "version": ("Version in force", lambda current: current.version),
}
_TOTALS_GAUGES: dict[str, tuple[str, Callable[[Totals], float | None]]] = {
    "sent_bytes": ("Sent over the spine", lambda totals: totals.sent_bytes),
    "saved_bytes": ("Against whole gradients at 32 bits", lambda totals: totals.saved_bytes),
    "saved_seconds": ("Against it; a prediction", lambda totals: totals.saved_s),
    "least_saved_seconds": ("The low end of its range", lambda totals: totals.least_saved_s),
    "most_saved_seconds": ("The high end", lambda totals: totals.most_saved_s),
    "forecast_bytes": ("What tuning would have saved", lambda totals: totals.forecast_bytes),
    "forecast_seconds": ("The same, in time", lambda totals: totals.forecast_s),
    "sent_bits": ("For each value of a packed or coded sum", lambda totals: totals.sent_bits),
    "added_noise_ratio": ("Its error's variance over a value's", lambda totals: totals.added_noise),
}
_OWNER_GAUGES: dict[str, tuple[str, Callable[[Usage], float]]] = {
    "worker_seconds": ("Used by its jobs, ended ones too", lambda usage: usage.worker_s),
    "spine_bytes": ("Sent by those in their steps", lambda usage: usage.spine_bytes),
}
_LINK_GAUGES: dict[str, tuple[str, Callable[[LinkStatus], float | None]]] = {
    "capacity_bytes_per_second": ("Capacity each way", lambda link: link.capacity),
    "fleet_cap_bytes_per_second": ("Limit on the sum of ceilings", lambda link: link.fleet_cap),
    "granted_bytes_per_second": ("Sum of the jobs' ceilings", lambda link: link.granted),
    "load_ratio": ("All traffic, as a share of capacity", lambda link: link.load),
    "fleet_load_ratio": ("The fleet's traffic, as a share", lambda link: link.fleet_load),
    "monitor_stale": ("1 while its monitor is silent", lambda link: link.monitor == "stale"),
}


class Metrics(Collector):
    """`fleet` gives None on a replica that stands by."""

    def __init__(self, fleet: Callable[[], FleetStatus | None], refused: Callable[[], int]) -> None:
        self._fleet, self._refused = fleet, refused
        self.registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        registry.register(self)
        self.leading = Gauge("cotune_leading", "1 on the replica that leads", registry=registry)
        self.terms = Counter("cotune_terms", "Times this replica took the lead", registry=registry)
        self.entries = Counter("cotune_entries", "Entries saved", ["kind"], registry=registry)
        self.written = Counter("cotune_ledger_written_bytes", "Bytes sent", registry=registry)
        self.errors = Counter(
            "cotune_errors", "Faults that were logged and survived", ["where"], registry=registry
        )
        for where in ("policy", "controller", "collection", "message"):
            self.errors.labels(where)
        self.plan_s = Histogram(
            "cotune_plan_seconds", "One planning pass", buckets=_SECONDS, registry=registry
        )
        self.write_s = Histogram(
            "cotune_write_seconds", "One ledger write", buckets=_SECONDS, registry=registry
        )

    def collect(self) -> Iterator[Metric]:
        why = "Callers refused for their key or protocol"
        yield CounterMetricFamily("cotune_refused_callers", why, self._refused())
        if fleet := self._fleet():
            yield GaugeMetricFamily("cotune_frozen", "1 while tuning is frozen", fleet.frozen)
            yield from _job_metrics(fleet)
            yield from _totals("fleet", "policy", {fleet.policy: fleet.totals})
            yield from _gauges("owner", "owner", _OWNER_GAUGES, fleet.usage)
            links = {str(link.pod): link for link in fleet.links}
            yield from _gauges("link", "pod", _LINK_GAUGES, links)


def _job_metrics(fleet: FleetStatus) -> Iterator[Metric]:
    # Prometheus itself sets the label `job`, to the name of the scrape.
    jobs = [job for job in fleet.jobs if job.state not in ENDED or job.state == "failed"]
    states = GaugeMetricFamily("cotune_job_state", "1 for a job's state", labels=["name", "state"])
    for job in jobs:
        states.add_metric([job.name, job.state], 1)
    yield states
    why = "Since its last step, by cause"
    still = GaugeMetricFamily("cotune_job_standstill_seconds", why, labels=["name", "cause"])
    for job in jobs:
        if job.standstill:
            still.add_metric([job.name, job.standstill.cause], job.standstill.seconds)
    yield still
    yield from _gauges("job", "name", _JOB_GAUGES, {job.name: job for job in jobs})
    in_force = {job.name: job.current for job in jobs if job.current}
    yield from _gauges("job", "name", _CONFIGURATION_GAUGES, in_force)
    yield from _totals("job", "name", {job.name: job.totals for job in jobs})


def _totals(kind: str, label: str, subjects: Mapping[str, Totals]) -> Iterator[Metric]:
    """Gauges, as a restart takes back the steps that it loses. A fleet's times are worker-times."""
    spent = GaugeMetricFamily(f"cotune_{kind}_spent_seconds", "By part", labels=[label, "part"])
    for name, totals in subjects.items():
        for part, seconds in totals.parts.items():
            spent.add_metric([name, part], seconds)
    yield spent
    yield from _gauges(kind, label, _TOTALS_GAUGES, subjects)


def _gauges(
    kind: str,
    label: str,
    gauges: Mapping[str, tuple[str, Callable[[Subject], float | None]]],
    subjects: Mapping[str, Subject],
) -> Iterator[Metric]:
    for name, (meaning, read) in gauges.items():
        family = GaugeMetricFamily(f"cotune_{kind}_{name}", meaning, labels=[label])
        for subject_name, subject in subjects.items():
            if (value := read(subject)) is not None:
                family.add_metric([subject_name], value)
        yield family

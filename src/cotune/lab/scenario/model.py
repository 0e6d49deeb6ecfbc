"""A scenario in plain numbers: bytes, bytes a second and seconds."""

from collections import Counter
from itertools import accumulate
from math import ceil
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from cotune.core.configuration import IN_POD_BITS, Setting
from cotune.core.jobs import DEFAULT_MAX_ACCUMULATION, FleetSpec, JobSpec, LinkSpec
from cotune.core.kinds import StepKind
from cotune.core.terms import Limits, Trend, decide_terms
from cotune.lab.costs import StandIn, coding_cores, rung_costs
from cotune.lab.hardware import Hardware
from cotune.lab.scenario.faults import ScheduledFault
from cotune.lab.scenario.loads import Background, LoadCurve
from cotune.lab.scenario.recording import Recording


class Topology(Struct, frozen=True, kw_only=True):
    pods: int
    spine: float
    worker_link: float
    # Seconds of traffic that the queue in front of a spine link holds.
    buffer: float
    # Between any two pods, with no queue.
    round_trip: float
    protect_tenants: bool
    min_share: float
    monitor: bool
    store_pod: int | None
    fleet_cap: float | None


class ScenarioJob(Struct, frozen=True, kw_only=True):
    """What every job has, whether it replays a recording or really trains."""

    name: str
    workers: int
    pods: tuple[int, ...]
    # The workers in each of those. If it is empty, they are split evenly.
    split: tuple[int, ...] = ()
    start: float
    target_loss: float
    max_accumulation: int | None
    min_bits: float | None
    tolerance: float | None = None
    family: str | None
    weight: float
    checkpoint_every: float
    restart: float

    @property
    def pods_used(self) -> tuple[int, ...]:
        """All of `pods`, unless there are too few workers to go round."""
        return self.pods[: self.workers]

    def pod_of(self, rank: int) -> int:
        """Neighbouring ranks share a pod."""
        pods = self.pods_used
        if self.split:
            return pods[sum(rank >= end for end in accumulate(self.split))]
        return pods[rank * len(pods) // self.workers]

    @property
    def pod_sizes(self) -> dict[int, int]:
        return dict(Counter(map(self.pod_of, range(self.workers))))


class ModelJob(ScenarioJob, frozen=True, kw_only=True, tag="model"):
    """Really trains one of cotune's workloads, so it can only run live. It is never scaled."""

    model: str
    options: dict[str, Any]


class ReplayJob(ScenarioJob, frozen=True, kw_only=True, tag="replay"):
    recording: Recording
    stand_in: StandIn
    compute: float
    compute_jitter: float
    loss_noise: float
    averages: bool = False
    rate: Trend = "holds"
    checkpoint_bytes: int
    # Its target then only marks that step, and the tuner is told of none.
    max_steps: int | None = None
    pin: Setting | None = None

    def places(self, kind: StepKind) -> int:
        """The most ranks whose micro-batches one worker computes."""
        if not kind.keeps_off_spine:
            return 1
        sizes = self.pod_sizes
        return ceil(self.workers / (sizes[self.pod_of(0)] if kind.rests else min(sizes.values())))

    @property
    def limits(self) -> Limits:
        """With a target, it stands for a script that has given `max_accumulation`."""
        usual = None if self.max_steps else DEFAULT_MAX_ACCUMULATION
        kinds = {run.setting.kind for run in self.recording.runs}
        mirrors = any(kind.repeats_compute and not kind.predicts for kind in kinds)
        return Limits(
            target="none" if self.max_steps else "held-out" if self.averages else "training",
            has_budget=bool(self.max_steps),
            rate=self.rate,
            is_pinned=bool(self.pin),
            min_bits=self.min_bits,
            max_accumulation=self.max_accumulation or usual,
            tolerance=self.tolerance,
            mirror=mirrors or None,
            can_mirror=mirrors,
            can_twin=any(kind.predicts for kind in kinds),
            rest=any(run.setting.kind.rests for run in self.recording.runs),
        )

    @property
    def offered(self) -> tuple[Setting, ...]:
        recorded = (run.setting for run in self.recording.runs)
        if self.pin:
            return tuple(each for each in recorded if each == self.pin)
        return tuple(filter(self.limits.offers, recorded))

    def spec(self) -> JobSpec:
        offered = self.offered
        default = max(offered, key=lambda it: (not it.landing, it.bits, -it.accumulation))
        summed = {IN_POD_BITS if each.kind.sums_in_pod else each.bits for each in offered}
        rungs = tuple(sorted(summed, reverse=True))
        spec = JobSpec(
            name=self.name,
            offered=offered,
            default=default,
            gradient_bytes=self.stand_in.gradient_bytes,
            unscaled_bytes=round(self.stand_in.gradient_bytes * self.stand_in.scale),
            costs=rung_costs(self.stand_in, rungs) if self.workers > 1 else (),
            cores=coding_cores(self.stand_in),
            target_loss=None if self.max_steps else self.target_loss,
            length=self.max_steps and ceil(self.max_steps / default.accumulation),
            family=self.family,
            recipe=f"{self.recording.digest:x}-{self.stand_in.gradient_bytes:x}",
            weight=self.weight,
            first_pod=self.pod_of(0),
        )
        spec = decide_terms(spec, self.limits)  # It may add twins that the recording lacks.
        harmless = tuple(each for each in spec.harmless if each in offered)
        return replace(spec, offered=offered, harmless=harmless).placed(self.pod_sizes)

    def scaled(self, factor: float) -> "ReplayJob":
        whole = self.stand_in.gradient_bytes
        size = max(round(whole / factor), 1)
        scale = self.stand_in.scale * whole / size
        stand_in = replace(self.stand_in, gradient_bytes=size, scale=scale)
        checkpoint_bytes = max(round(self.checkpoint_bytes / factor), 1)
        return replace(self, stand_in=stand_in, checkpoint_bytes=checkpoint_bytes)


class Scenario(Struct, frozen=True, kw_only=True):
    name: str
    seed: int
    control_interval: float
    controllers: int
    deadline: float
    ended_jobs_kept: int | None
    network: Topology
    backgrounds: tuple[Background, ...]
    jobs: tuple[ReplayJob | ModelJob, ...]
    # In order of time, random ones included.
    faults: tuple[ScheduledFault, ...]
    # A job's own `codec_speed` is not in it.
    hardware: Hardware = Hardware()
    scale: float = 1.0

    def scaled(self, factor: float) -> "Scenario":
        """Every byte count and rate divided by `factor`, which leaves all times as they are."""
        network = self.network
        return replace(
            self,
            network=replace(
                network,
                spine=network.spine / factor,
                worker_link=network.worker_link / factor,
                fleet_cap=network.fleet_cap and network.fleet_cap / factor,
            ),
            jobs=tuple(
                job.scaled(factor) if isinstance(job, ReplayJob) else job for job in self.jobs
            ),
            scale=self.scale * factor,
        )

    def fleet(self, policy: str) -> FleetSpec:
        network = self.network
        links = tuple(
            LinkSpec(pod, network.spine, network.min_share, network.fleet_cap, network.monitor)
            for pod in range(network.pods)
        )
        return FleetSpec(
            links,
            self.control_interval,
            policy,
            self.seed,
            store_pod=network.store_pod,
            ended_jobs_kept=self.ended_jobs_kept,
        )

    def backgrounds_on(self, pod: int) -> list[Background]:
        return [background for background in self.backgrounds if pod in background.pods]

    def load_curve(self, pod: int) -> LoadCurve:
        return LoadCurve(self.backgrounds_on(pod))

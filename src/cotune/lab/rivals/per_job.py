"""What the rivals that tune each job by itself have in common."""

from collections.abc import Callable, Mapping, Sequence
from typing import Protocol

from cotune.core.configuration import Configuration, Grant, Reason, Setting
from cotune.core.jobs import FleetSpec, JobSpec, StartCause
from cotune.core.measurements import LinkSample, Measurement
from cotune.tuning.grants import FairGrants, is_stale
from cotune.tuning.policy import Assessment, Decision, JobView


class Congestion:
    """The newest reading of each link, as shares of its capacity."""

    def __init__(self, fleet: FleetSpec) -> None:
        self._links = {link.pod: link for link in fleet.links}
        self._used: dict[int, float] = {}
        self._free: dict[int, float] = {}

    def observe(self, sample: LinkSample) -> None:
        link = self._links[sample.pod]
        capacity = link.capacity * sample.seconds
        self._used[sample.pod] = sample.total_bytes / capacity
        others = sample.total_bytes - (sample.fleet_bytes or 0.0)
        self._free[sample.pod] = max(1 - others / capacity, link.min_share, 0.01)

    def used(self, spec: JobSpec) -> float | None:
        """By everyone, on the job's fullest link. None without monitors."""
        return max((self._used[pod] for pod in spec.pod_sizes if pod in self._used), default=None)

    def free(self, spec: JobSpec) -> float:
        """Left by other tenants, on the job's tightest link."""
        return min((self._free.get(pod, 1.0) for pod in spec.pod_sizes), default=1.0)


class JobTuner(Protocol):
    setting: Setting

    def observe(self, measurement: Measurement) -> None: ...

    def restart(self, cause: StartCause) -> None: ...

    def choose(self, current: Configuration, open_grant: Grant) -> tuple[Grant, Reason]:
        """Update `setting`; return the grant that the job wants, and the reason for any change."""

    def memory(self) -> bytes: ...


class PerJobPolicy:
    def __init__(
        self, fleet: FleetSpec, new_tuner: Callable[[JobSpec, Congestion, bytes | None], JobTuner]
    ) -> None:
        self._fleet = fleet
        self._new_tuner = new_tuner
        self._congestion = Congestion(fleet)
        self._specs: dict[str, JobSpec] = {}
        self._tuners: dict[str, JobTuner] = {}

    def admit(self, now: float, spec: JobSpec, memory: bytes | None) -> None:
        self._specs[spec.name] = spec
        self._tuners[spec.name] = self._new_tuner(spec, self._congestion, memory)

    def retire(self, now: float, job: str) -> None:
        self._specs.pop(job, None)
        self._tuners.pop(job, None)

    def start(
        self, now: float, job: str, cause: StartCause, step: int, jobs: Mapping[str, JobView]
    ) -> Decision:
        tuner = self._tuners[job]
        tuner.restart(cause)
        grant = FairGrants(self._fleet, self._specs.values()).of(self._specs[job])
        reason = Reason("start", f"starts at {tuner.setting}")
        return Decision(job, tuner.setting, grant, reason, warrant="rival")

    def observe_step(self, now: float, measurement: Measurement) -> None:
        self._tuners[measurement.job].observe(measurement)

    def observe_link(self, now: float, sample: LinkSample) -> None:
        self._congestion.observe(sample)

    def plan(self, now: float, jobs: Mapping[str, JobView]) -> Sequence[Decision]:
        grants = FairGrants(self._fleet, self._specs.values())
        decisions = []
        for name, view in jobs.items():
            if view.changeable:
                tuner, current = self._tuners[name], view.current
                grant, reason = tuner.choose(current, grants.of(view.spec))
                if tuner.setting != current.setting or is_stale(current.grant, grant):
                    decisions.append(Decision(name, tuner.setting, grant, reason, warrant="rival"))
        return decisions

    def job_memory(self, job: str) -> bytes:
        return self._tuners[job].memory()

    def shared_memory(self) -> bytes:
        return b""

    def restore_shared(self, now: float, memory: bytes) -> None:
        pass

    def assess(self, job: str, only: Sequence[Setting] = ()) -> Sequence[Assessment]:
        return [Assessment(self._tuners[job].setting, 1.0)]


def shunned_after(offered: Sequence[Setting], failed: Sequence[Setting]) -> set[Setting]:
    """Settings that are in no knob safer than one that failed; never all."""
    riskier = {
        each
        for each in offered
        for bad in failed
        if each.bits <= bad.bits and each.accumulation >= bad.accumulation and each.kind == bad.kind
    }
    return next((ban for ban in (riskier, set(failed)) if set(offered) - ban), set())

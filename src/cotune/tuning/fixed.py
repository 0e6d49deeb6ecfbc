"""One setting for the whole fleet."""

import math
from collections.abc import Mapping, Sequence

from cotune.core.configuration import Reason, Setting
from cotune.core.jobs import FleetSpec, JobSpec, StartCause
from cotune.core.measurements import LinkSample, Measurement
from cotune.tuning.grants import FairGrants, is_stale
from cotune.tuning.policy import Assessment, Decision, JobView


def nearest(offered: Sequence[Setting], wanted: Setting) -> Setting:
    """The offered setting fewest doublings from `wanted`; of equals, the more precise."""

    def distance(setting: Setting) -> tuple[bool, bool, bool, float, float]:
        ratios = setting.bits / wanted.bits, setting.accumulation / wanted.accumulation
        doublings = round(sum(abs(math.log2(ratio)) for ratio in ratios), 9)
        is_unlike = setting.kind != wanted.kind
        # A job that may not stream comes nearest by sending nothing.
        is_sum = wanted.kind.sends_weights and not setting.kind.keeps_off_spine
        return is_unlike, setting.landing != wanted.landing, is_sum, doublings, -setting.bits

    return min(offered, key=distance)


def _chosen(spec: JobSpec, wanted: Sequence[Setting]) -> Setting:
    """Of several, the first that its owner's terms allow. One alone overrules those."""
    if len(wanted) == 1:
        return nearest(spec.offered, wanted[0])
    offered = (it for it in wanted if it in spec.offered)
    return next(
        (it for it in offered if not spec.needs_word(it) or spec.terms.allow(it)), spec.default
    )


class FixedPolicy:
    """Keeps each job at one setting, and learns nothing."""

    def __init__(self, fleet: FleetSpec, *wanted: Setting) -> None:
        self._fleet = fleet
        self._wanted = wanted
        self._specs: dict[str, JobSpec] = {}
        self._settings: dict[str, Setting] = {}

    def admit(self, now: float, spec: JobSpec, memory: bytes | None) -> None:
        self._specs[spec.name] = spec
        tuned = spec.mode == "full"
        self._settings[spec.name] = _chosen(spec, self._wanted) if tuned else spec.default

    def retire(self, now: float, job: str) -> None:
        self._specs.pop(job, None)
        self._settings.pop(job, None)

    def start(
        self, now: float, job: str, cause: StartCause, step: int, jobs: Mapping[str, JobView]
    ) -> Decision:
        pinned = jobs[job].pinned if job in jobs else None
        grant = FairGrants(self._fleet, self._specs.values()).of(self._specs[job])
        setting = pinned or self._settings[job]
        return Decision(
            job, setting, grant, Reason("fixed", f"fixed at {setting}"), warrant="rival"
        )

    def observe_step(self, now: float, measurement: Measurement) -> None:
        pass

    def observe_link(self, now: float, sample: LinkSample) -> None:
        pass

    def plan(self, now: float, jobs: Mapping[str, JobView]) -> Sequence[Decision]:
        grants = FairGrants(self._fleet, self._specs.values())
        decisions = []
        for name, view in jobs.items():
            if not view.changeable:
                continue
            setting, grant = view.pinned or self._settings[name], grants.of(view.spec)
            if setting != view.current.setting:
                reason = Reason("fixed", f"fixed at {setting}")
                decisions.append(Decision(name, setting, grant, reason, warrant="rival"))
            elif is_stale(view.current.grant, grant):
                reason = Reason("share", "the jobs that share its links changed")
                decisions.append(Decision(name, setting, grant, reason, warrant="rival"))
        return decisions

    def job_memory(self, job: str) -> bytes:
        return b""

    def shared_memory(self) -> bytes:
        return b""

    def restore_shared(self, now: float, memory: bytes) -> None:
        pass

    def assess(self, job: str, only: Sequence[Setting] = ()) -> Sequence[Assessment]:
        return [Assessment(self._settings[job], 1.0)]

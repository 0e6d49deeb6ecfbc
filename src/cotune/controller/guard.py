"""Keeps a fault in the policy from stopping restarts and checkpoints, which need no tuning."""

from collections.abc import Callable, Mapping, Sequence
from typing import ParamSpec, TypeVar

import structlog

from cotune.core.configuration import Reason, Setting
from cotune.core.jobs import FleetSpec, JobSpec, StartCause
from cotune.core.measurements import LinkSample, Measurement
from cotune.tuning.grants import FairGrants
from cotune.tuning.policy import Assessment, Decision, JobView, Policy

_log = structlog.get_logger()
Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


class GuardedPolicy:
    """Logs and counts whatever the policy raises, and then changes nothing."""

    def __init__(self, policy: Policy, fleet: FleetSpec, on_error: Callable[[], None]) -> None:
        self._policy, self._fleet, self._on_error = policy, fleet, on_error
        self._errors = 0
        self._specs: dict[str, JobSpec] = {}
        # The last good memories, so that a failure never saves an empty one over them.
        self._memories: dict[str, bytes] = {}
        self._shared = b""

    def admit(self, now: float, spec: JobSpec, memory: bytes | None) -> None:
        self._specs[spec.name], self._memories[spec.name] = spec, memory or b""
        self._try(self._policy.admit, now, spec, memory)

    def retire(self, now: float, job: str) -> None:
        del self._specs[job], self._memories[job]
        self._try(self._policy.retire, now, job)

    def start(
        self, now: float, job: str, cause: StartCause, step: int, jobs: Mapping[str, JobView]
    ) -> Decision:
        if decision := self._try(self._policy.start, now, job, cause, step, jobs):
            return decision
        spec = self._specs[job]
        grant = FairGrants(self._fleet, self._specs.values()).of(spec)
        reason = Reason("policy-failed", "the job's own setting, as the policy failed to choose")
        return Decision(job, spec.default, grant, reason)

    def observe_step(self, now: float, measurement: Measurement) -> None:
        self._try(self._policy.observe_step, now, measurement)

    def observe_link(self, now: float, sample: LinkSample) -> None:
        self._try(self._policy.observe_link, now, sample)

    def plan(self, now: float, jobs: Mapping[str, JobView]) -> Sequence[Decision]:
        return self._try(self._policy.plan, now, jobs) or ()

    def job_memory(self, job: str) -> bytes:
        self._memories[job] = self._try(self._policy.job_memory, job) or self._memories[job]
        return self._memories[job]

    def shared_memory(self) -> bytes:
        self._shared = self._try(self._policy.shared_memory) or self._shared
        return self._shared

    def restore_shared(self, now: float, memory: bytes) -> None:
        self._shared = memory
        self._try(self._policy.restore_shared, now, memory)

    def assess(self, job: str, only: Sequence[Setting] = ()) -> Sequence[Assessment]:
        return self._try(self._policy.assess, job, only) or ()

    def _try(
        self, call: Callable[Arguments, Result], *args: Arguments.args, **kwargs: Arguments.kwargs
    ) -> Result | None:
        try:
            return call(*args, **kwargs)
        except Exception:
            self._errors += 1
            self._on_error()
            # Logged at each doubling only, as one fault may recur at every step.
            if self._errors.bit_count() == 1:
                _log.exception("policy_failed", call=call.__name__, so_far=self._errors)
            return None

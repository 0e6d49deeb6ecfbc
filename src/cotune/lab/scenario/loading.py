"""Turns a scenario file into a Scenario, checking what spans several keys or files."""

from collections.abc import Iterator, Mapping
from operator import attrgetter
from pathlib import Path
from typing import Any, cast, get_args

from msgspec.structs import replace

from cotune.controller.core.admission import spec_fault
from cotune.core.configuration import FULL_BITS, HALF_BITS, MIRROR, REST, TWIN, Setting
from cotune.core.errors import InputError
from cotune.core.inputs.files import read_toml, suggest
from cotune.core.jobs import DEFAULT_MAX_ACCUMULATION
from cotune.core.terms import Limits
from cotune.lab.costs import StandIn
from cotune.lab.hardware import Hardware
from cotune.lab.scenario.faults import STORE_NODES, NodeKind, RandomFaults, ScheduledFault, Target
from cotune.lab.scenario.loads import Background, Burst
from cotune.lab.scenario.model import ModelJob, ReplayJob, Scenario, Topology
from cotune.lab.scenario.recording import Recording
from cotune.lab.scenario.recording_csv import read_recording
from cotune.lab.scenario.schema import (
    BackgroundTable,
    FaultTable,
    JobTable,
    Opening,
    ScenarioTable,
    VariantTable,
)
from cotune.tuning.limits import own_setting, runnable

GRADIENTS_IN_A_CHECKPOINT = 3
# What packing leaves of 16 bits in a dense gradient of a large batch; see journal/lossless.md.
PACKED_BITS = 11.0


def load(path: Path, seed: int | None = None) -> Scenario:
    """`seed` replaces the file's own."""
    if read_toml(path, Opening).like is None:
        return _Loader(path, read_toml(path, ScenarioTable), seed).scenario()
    variant = read_toml(path, VariantTable)
    changes = {"name": variant.name or path.stem, "hardware": variant.hardware}
    file = read_toml(other := path.parent / variant.like, ScenarioTable)
    return _Loader(other, file.model_copy(update=changes), seed).scenario()


class _Loader:
    def __init__(self, path: Path, file: ScenarioTable, seed: int | None) -> None:
        self._path = path
        self._file = file
        self._seed = file.seed if seed is None else seed
        self._network = Topology(**file.network.model_dump())
        self._recordings: dict[Path, Recording] = {}
        self._nodes: Mapping[NodeKind, int] = {
            "controller": file.controllers,
            "store": STORE_NODES,
            "monitor": file.network.pods,
        }

    def scenario(self) -> Scenario:
        file = self._file
        if file.network.store_pod is not None:
            self._pods("network.store_pod", (file.network.store_pod,))
        jobs: dict[str, ReplayJob | ModelJob] = {}
        for index, table in enumerate(file.jobs):
            for job in self._jobs(f"jobs[{index}]", table):
                if jobs.setdefault(job.name, job) is not job:
                    raise self._error(f"jobs[{index}].name", f"two jobs are named {job.name!r}")
        faults = self._faults({name: job.workers for name, job in jobs.items()})
        return Scenario(
            name=file.name or self._path.stem,
            seed=self._seed,
            control_interval=file.control_interval,
            controllers=file.controllers,
            deadline=file.deadline,
            ended_jobs_kept=file.ended_jobs_kept,
            network=self._network,
            hardware=self._hardware(None),
            backgrounds=tuple(self._background(*each) for each in enumerate(file.background)),
            jobs=tuple(jobs.values()),
            faults=tuple(sorted(faults, key=attrgetter("at"))),
        )

    def _error(self, key: str, cause: str) -> InputError:
        return InputError(f"{self._path}: {key}: {cause}")

    def _pods(self, key: str, pods: tuple[int, ...] | None) -> tuple[int, ...]:
        count = self._network.pods
        if pods and max(pods) >= count:
            raise self._error(key, f"there is no pod {max(pods)}; pods are 0 to {count - 1}")
        return pods or tuple(range(count))

    def _background(self, index: int, table: BackgroundTable) -> Background:
        burst, seed = table.burst, f"{self._seed}/background/{index}"
        return Background(
            transport=table.transport,
            flows=table.flows,
            pods=self._pods(f"background[{index}].pods", table.pods),
            points=table.load,
            repeat=table.repeat,
            burst=Burst(burst.load, burst.on, burst.off, seed) if burst else None,
        )

    def _jobs(self, key: str, table: JobTable) -> Iterator[ReplayJob | ModelJob]:
        shared_keys = {"workers", "max_accumulation", "min_bits", "tolerance", "family", "weight"}
        common = table.model_dump(include=shared_keys) | {
            "target_loss": 1 + 0.25 / table.max_steps if table.max_steps else table.target_loss,
            "pods": (pods := self._pods(f"{key}.pods", table.pods)),
            "checkpoint_every": table.checkpoint.every,
            "restart": table.restart,
            "split": (sizes := table.pod_sizes),
        }
        if sizes and (len(sizes), sum(sizes)) != (len(pods), table.workers):
            problem = "needs a number for each of the job's pods, and those must add up to workers"
            raise self._error(f"{key}.pod_sizes", problem)
        for copy, name in enumerate(table.names()):
            fields: dict[str, Any] = common | {
                "name": name,
                "start": table.start + copy * table.start_every,
            }
            if table.model is None:
                yield (job := self._replay_job(key, table, fields))
                # Or the controller would refuse it, some way into the run.
                if not copy and (fault := spec_fault(name, job.spec(), job.pods)):
                    raise self._error(key, fault)
            else:
                yield ModelJob(model=table.model, options=table.options, **fields)

    def _replay_job(self, key: str, table: JobTable, fields: dict[str, Any]) -> ReplayJob:
        if table.gradient is None or table.compute is None:
            missing = "gradient" if table.gradient is None else "compute"
            raise self._error(f"{key}.{missing}", "is required")
        hardware, overlap_s = self._hardware(table.codec_speed), table.overlap * table.compute
        limits = Limits(min_bits=table.min_bits, max_accumulation=table.max_accumulation)
        try:
            pin = table.pin and own_setting(table.pin, 1, limits)
        except InputError as error:
            raise self._error(f"{key}.pin", str(error)) from None
        if pin and pin.landing and len(fields["pods"][: table.workers]) == 1:
            pin = Setting(FULL_BITS, pin.accumulation)  # As in `JobSpec.placed`.
        job = ReplayJob(
            recording=self._runs(f"{key}.recording", table, pin, limits),
            max_steps=table.max_steps,
            pin=pin,
            stand_in=StandIn(round(table.gradient), hardware, table.matrices, overlap_s),
            compute=table.compute,
            compute_jitter=table.compute_jitter,
            loss_noise=table.loss_noise,
            averages=table.averages,
            rate=table.rate,
            checkpoint_bytes=round(
                table.checkpoint.size or GRADIENTS_IN_A_CHECKPOINT * table.gradient
            ),
            **fields,
        )
        landings = (MIRROR,) * table.mirror + (REST,) * table.rest + (TWIN,) * table.twins
        whole = job.recording.with_mirroring(landings) if landings and not pin else job.recording
        in_one_pod = whole.in_one_pod if job.workers > 1 else whole.on_one_worker
        job = replace(job, recording=whole.across_pods if len(job.pods_used) > 1 else in_one_pod)
        coded = [run for run in job.recording.runs if run.setting.form and run.sent_bits]
        # Of each rung's run at the smallest batch.
        sent_bits = {run.setting.bits: run.mean_sent_bits for run in reversed(coded)}
        if packed_bits := table.packed_bits or (table.max_steps and PACKED_BITS):
            sent_bits[HALF_BITS] = packed_bits
        job = replace(job, stand_in=replace(job.stand_in, sent_bits=tuple(sent_bits.items())))
        if not job.offered:
            largest = job.max_accumulation or DEFAULT_MAX_ACCUMULATION
            terms = f"min_bits = {job.min_bits or 0:g} and max_accumulation = {largest}"
            lacked = f"run at {pin}" if pin else f"setting within {terms}"
            raise self._error(key, f"{table.recording or 'the job'} has no {lacked}")
        lowest = min(job.recording.by_setting[setting].lowest_loss for setting in job.offered)
        if lowest > job.target_loss:
            cause = f"no offered run in {table.recording} reaches {job.target_loss:g}"
            raise self._error(f"{key}.target_loss", f"{cause}; the lowest loss is {lowest:g}")
        return job

    def _runs(self, key: str, table: JobTable, pin: Setting | None, limits: Limits) -> Recording:
        """A job with a budget runs it whatever the harm, so a recording only tells its bytes."""
        if not table.max_steps:
            return self._recording(key, table.recording or "")
        settings = (pin,) if pin else runnable(Setting(FULL_BITS, 1), limits)
        runs = self._recording(key, table.recording).runs if table.recording else ()
        known = {run.setting: run.mean_sent_bits for run in runs}
        return Recording.of_budget({it: known.get(it, it.bits) for it in settings}, table.max_steps)

    def _hardware(self, codec_speed: float | None) -> Hardware:
        stated = self._file.hardware.model_dump(exclude_none=True)
        stated["call_s"] = stated.pop("call")
        if codec_speed:
            stated |= {"encoding": codec_speed, "decoding": codec_speed}
        return Hardware(link=self._network.worker_link, **stated)

    def _recording(self, key: str, name: str) -> Recording:
        path = (self._path.parent / name).resolve()
        if path not in self._recordings:
            try:
                self._recordings[path] = read_recording(path)
            except InputError as error:
                raise self._error(key, str(error)) from None
        return self._recordings[path]

    def _faults(self, workers: Mapping[str, int]) -> Iterator[ScheduledFault]:
        for index, table in enumerate(self._file.faults):
            try:
                yield _fault(table, self._target(table.target, workers))
            except ValueError as error:
                raise self._error(f"faults[{index}].target", str(error)) from None
        if drawn := self._file.random_faults:
            yield from RandomFaults(
                **drawn.model_dump(exclude={"do", "targets"}), actions=drawn.do, kinds=drawn.targets
            ).draw(self._seed, self._nodes, workers)

    def _target(self, text: str, workers: Mapping[str, int]) -> Target:
        word, _, rest = text.partition(":")
        job, _, which = (part.strip() for part in rest.rpartition(":"))
        kind, which = cast(NodeKind, word.strip().lower()), which.lower()
        if kind not in get_args(NodeKind):
            raise ValueError(f"unknown kind of node {word!r}; {suggest(kind, get_args(NodeKind))}")
        if (kind == "worker") != bool(job):
            form = "worker:JOB:RANK" if kind == "worker" else f"{kind}:N"
            raise ValueError(f"{text!r} must have the form {form}")
        if job and job not in workers:
            job = self._other_name(job)
        if job and job not in workers:
            raise ValueError(f"there is no job {job!r}; {suggest(job, workers)}")
        if kind == "controller" and which in ("leader", "all"):
            return Target(kind, "leader" if which == "leader" else "all")
        count = workers[job] if job else self._nodes[kind]
        if not (which.isdecimal() and int(which) < count):
            words = ", leader or all" if kind == "controller" else ""
            raise ValueError(f"{text!r} must end in a number from 0 to {count - 1}{words}")
        return Target(kind, int(which), job or None)

    def _other_name(self, name: str) -> str:
        """A table of one job answers to both NAME and NAME-0."""
        for table in self._file.jobs:
            if table.count in (None, 1) and name in (table.name, f"{table.name}-0"):
                return table.names()[0]
        return name


def _fault(table: FaultTable, target: Target) -> ScheduledFault:
    restarts_at_once = table.duration is None and table.do in ("wipe", "rollback")
    return ScheduledFault(
        at=table.at,
        do=table.do,
        target=target,
        duration=0.0 if restarts_at_once else table.duration,
        direction=table.direction,
        by=table.by or 0.0,
    )

"""The keys of a scenario file, with their defaults and limits."""

import itertools
import re
from typing import Annotated, Any, Literal, Self, get_args

from pydantic import AfterValidator, ConfigDict, Field, StringConstraints, model_validator

from cotune.controller.core.admission import MAX_ACCUMULATION
from cotune.core.configuration import HALF_BITS, Landing
from cotune.core.inputs.files import (
    AnyCase,
    Bytes,
    Integer,
    Number,
    PositiveSeconds,
    Rate,
    Seconds,
    Share,
    SignedSeconds,
    Table,
)
from cotune.core.inputs.keys import MAX_PODS, Fraction, Index, Period
from cotune.core.jobs import MAX_WEIGHT
from cotune.core.terms import Trend
from cotune.lab.scenario.faults import Action, Direction, NodeKind

MAX_JOBS = 10_000
MAX_WORKERS = 4096
MAX_STEPS = 10**9
MAX_FLOWS = 4096
MAX_FAULTS = 10_000
MAX_MATRICES = 100
# A load may overfill its link, but 70 is far more likely to mean 70%.
MAX_LOAD = 5.0
MAX_ROUND_TRIP_S = 1.0

REPLAY_KEYS = (
    *("gradient", "matrices", "compute", "compute_jitter", "max_steps", "packed_bits", "pin"),
    *("loss_noise", "averages", "mirror", "rest", "twins", "rate", "overlap", "codec_speed"),
)


def _check_load(load: float) -> float:
    if load > MAX_LOAD:
        raise ValueError(f'a load is a share of the link; for {load:g}% write "{load:g}%"')
    return load


def _check_round_trip(seconds: float) -> float:
    if seconds > MAX_ROUND_TRIP_S:
        raise ValueError(f'is at most {MAX_ROUND_TRIP_S:g} s; for milliseconds write "70 ms"')
    return seconds


def _check_pods(pods: tuple[int, ...]) -> tuple[int, ...]:
    if not pods or len(set(pods)) < len(pods):
        raise ValueError("must list at least one pod, and none twice")
    return pods


def _check_plain(text: str) -> str:
    """A terminal would obey these."""
    if re.search(r"[\x00-\x1f\x7f-\x9f]", text):
        raise ValueError(f"must have no control characters, not {text!r:.60}")
    return text


Plain = Annotated[str, AfterValidator(_check_plain)]
Positive = Annotated[Number, Field(gt=0)]
Side = Annotated[Integer, Field(ge=1, le=1 << 18)]
Load = Annotated[Share, AfterValidator(_check_load)]
Pods = Annotated[tuple[Index, ...], AfterValidator(_check_pods)]
Name = Annotated[
    str,
    StringConstraints(strip_whitespace=True, min_length=1, max_length=100),
    AfterValidator(_check_plain),
]


class NetworkTable(Table):
    pods: Annotated[Integer, Field(ge=1, le=MAX_PODS)] = 2
    spine: Rate
    worker_link: Rate = 100e9 / 8
    buffer: PositiveSeconds = 0.01
    round_trip: Annotated[Seconds, AfterValidator(_check_round_trip)] = 0.0
    protect_tenants: bool = False
    min_share: Fraction = 0.05
    monitor: bool = True
    store_pod: Index | None = None
    fleet_cap: Rate | None = None


class HardwareTable(Table):
    """`Hardware` explains them."""

    cores: Annotated[Number, Field(ge=0)] = 0.0
    workers_per_machine: Annotated[Integer, Field(ge=1)] = 8
    encoding: Rate = 5e9
    decoding: Rate = 5e9
    streaming: Rate | None = None
    memory: Rate | None = None
    sockets: Rate | None = None
    sealed: Rate | None = None
    socket_cores: Positive = 1.0
    call: Seconds = 0.0
    packing: Rate | None = None
    store: Rate | None = None
    # These timed 0.4.0's low rank. Its files still load.
    gigaflops: Positive | None = Field(default=None, exclude=True)
    factoring: Rate | None = Field(default=None, exclude=True)
    expanding: Rate | None = Field(default=None, exclude=True)
    matrix: Seconds = Field(default=0.0, exclude=True)


class BurstTable(Table):
    load: Load
    on: Period
    off: Period


class BackgroundTable(Table):
    transport: Annotated[Literal["udp", "tcp"], AnyCase] = "udp"
    flows: Annotated[Integer, Field(ge=1, le=MAX_FLOWS)] = 16
    pods: Pods | None = None
    load: tuple[tuple[Seconds, Load], ...] = ()
    repeat: Period | None = None
    burst: BurstTable | None = None

    @model_validator(mode="before")
    @classmethod
    def _lone_load_is_steady(cls, table: object) -> object:
        if isinstance(table, dict) and isinstance(table.get("load"), int | float | str):
            return table | {"load": [[0, table["load"]]]}
        return table

    @model_validator(mode="after")
    def _check(self) -> Self:
        if bool(self.load) == bool(self.burst):
            raise ValueError("needs either `load` or `burst`, and not both")
        if any(after < before for (before, _), (after, _) in itertools.pairwise(self.load)):
            raise ValueError("the times in `load` must rise")
        if self.repeat is not None and self.burst:
            raise ValueError("`repeat` goes with `load`, not with `burst`")
        if self.repeat is not None and self.repeat < self.load[-1][0]:
            raise ValueError(f"`repeat` comes before the last point, at {self.load[-1][0]:g} s")
        return self


class CheckpointTable(Table):
    size: Bytes | None = None
    every: Period = 600.0


class JobTable(Table):
    name: Name
    count: Annotated[Integer, Field(ge=1, le=MAX_JOBS)] | None = None
    workers: Annotated[Integer, Field(ge=1, le=MAX_WORKERS)]
    pods: Pods | None = None
    pod_sizes: tuple[Annotated[Integer, Field(ge=1)], ...] = ()
    start: Seconds = 0.0
    start_every: Seconds = 0.0
    target_loss: Number | None = None
    max_steps: Annotated[Integer, Field(ge=1, le=MAX_STEPS)] | None = None
    tolerance: Fraction | None = None
    pin: tuple[Number, Integer] | tuple[Number, Integer, Landing] | None = None
    max_accumulation: Annotated[Integer, Field(ge=1, le=MAX_ACCUMULATION)] | None = None
    min_bits: Annotated[Number, Field(ge=0)] | None = None
    family: Name | None = None
    weight: Annotated[Number, Field(ge=1 / MAX_WEIGHT, le=MAX_WEIGHT)] = 1.0
    checkpoint: CheckpointTable = CheckpointTable()
    restart: Seconds = 10.0

    recording: Plain | None = None
    gradient: Bytes | None = None
    matrices: Annotated[tuple[tuple[Side, Side], ...], Field(max_length=MAX_MATRICES)] = ()
    compute: PositiveSeconds | None = None
    compute_jitter: Fraction = 0.0
    loss_noise: Annotated[Number, Field(ge=0)] = 0.02
    averages: bool = False
    mirror: bool = False
    rest: bool = False
    twins: bool = False
    rate: Annotated[Trend, AnyCase] = "holds"
    overlap: Fraction = 0.0
    codec_speed: Rate | None = None
    packed_bits: Annotated[Number, Field(gt=0, le=HALF_BITS)] | None = None

    model: Plain | None = None
    options: dict[str, Any] = Field(default_factory=dict)

    @model_validator(mode="after")
    def _check(self) -> Self:
        if (self.target_loss is None) == (self.max_steps is None):
            raise ValueError("needs either `target_loss` or `max_steps`, and not both")
        if (self.recording is None) == (self.model is None) and (self.model or not self.max_steps):
            raise ValueError("needs either `recording` or `model`, and not both")
        for key in REPLAY_KEYS if self.model else ["options"]:
            if key in self.model_fields_set:
                raise ValueError(
                    f"`{key}` does not go with `{'model' if self.model else 'recording'}`"
                )
        return self

    def names(self) -> list[str]:
        if self.count is None:
            return [self.name]
        return [f"{self.name}-{copy}" for copy in range(self.count)]


class FaultTable(Table):
    at: Seconds
    do: Annotated[Action, AnyCase]
    target: str
    duration: Seconds | None = None
    direction: Annotated[Direction, AnyCase] = "both"
    by: SignedSeconds | None = None

    @model_validator(mode="after")
    def _check(self) -> Self:
        if self.direction != "both" and self.do != "isolate":
            raise ValueError('`direction` goes with do = "isolate"')
        if (self.by is None) == (self.do == "skew"):
            raise ValueError('`by` and do = "skew" go together')
        return self


class RandomFaultsTable(Table):
    count: Annotated[Integer, Field(ge=1, le=MAX_FAULTS)]
    start: Seconds = 0.0
    every: Period = 20.0
    longest: Period = 15.0
    do: Annotated[tuple[Annotated[Action, AnyCase], ...], Field(min_length=1)] = get_args(Action)
    targets: Annotated[tuple[Annotated[NodeKind, AnyCase], ...], Field(min_length=1)] = get_args(
        NodeKind
    )


class Opening(Table):
    """Tells the two kinds of file apart."""

    model_config = ConfigDict(extra="ignore")
    like: str | None = None


class VariantTable(Table):
    """Another scenario, on other hardware."""

    like: Plain
    name: Name | None = None
    hardware: HardwareTable


class ScenarioTable(Table):
    name: Name | None = None
    seed: Index = 0
    control_interval: Period = 1.0
    controllers: Annotated[Integer, Field(ge=1, le=7)] = 3
    deadline: PositiveSeconds = 48 * 3600.0
    ended_jobs_kept: Annotated[Integer, Field(ge=1)] | None = None
    network: NetworkTable
    hardware: HardwareTable = HardwareTable()
    background: tuple[BackgroundTable, ...] = ()
    jobs: tuple[JobTable, ...]
    faults: Annotated[tuple[FaultTable, ...], Field(max_length=MAX_FAULTS)] = ()
    random_faults: RandomFaultsTable | None = None

    @model_validator(mode="after")
    def _check(self) -> Self:
        if not 1 <= sum(job.count or 1 for job in self.jobs) <= MAX_JOBS:
            raise ValueError(f"jobs: a scenario has from 1 to {MAX_JOBS:,} jobs")
        return self

"""Which swaps of machines would take jobs off the spine. No setting beats a job in one pod.

A forecast leaves the links as full as they are, so it omits what the other jobs would gain.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from itertools import permutations
from math import ceil, log
from statistics import fmean
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from cotune.controller.core.bookkeeper import Bookkeeper
from cotune.core.accounts import Work
from cotune.core.configuration import HALF_BITS, MIRROR, REST, TWIN
from cotune.core.jobs import JobSpec
from cotune.core.overrides import Overrides
from cotune.core.terms import Limits
from cotune.tuning.learning.timing import repeats

# A job that would gain less than this factor in one pod is not worth a restart.
WORTH_MOVING = 1.05
# Forecasts carry rounding errors.
_SAME = 1 - 1e-9


class Profile(Struct, frozen=True):
    """What a job is and how quickly it runs. Steps are at the owner's own `accumulation`."""

    pod_sizes: dict[int, int]
    # Of late.
    step_s: float
    work: Work
    weight: float = 1.0
    # As in `JobSpec`.
    accumulation: int = 1
    gradient_bytes: int = 0
    length: int | None = None
    # Its terms, unless they alone do not tell what it may run.
    terms: dict[str, float | bool] | None = None
    # What a value lately took at 16 bits.
    packed_bits: float | None = None
    # Rank 0's pod; a trip between its pods; and the bytes a second that its links are thought to
    # leave the fleet.
    first_pod: int | None = None
    round_trip_s: float = 0.0
    free_rate: float | None = None
    may_mirror: bool = False
    may_rest: bool = False
    # How many ranks' micro-batches its busiest worker computes. Above 1, it keeps off the spine.
    repeats: int = 1

    def on(self, pod_sizes: dict[int, int]) -> "Profile":
        """A sender's wait follows its bytes, which on k pods go with (k - 1) / k. Off the spine it
        computes on its smallest pod's workers, or with rest on its largest's."""
        sizes, least_s = pod_sizes.values(), sum(self.work)
        lanes = [min(sizes)] * self.may_mirror + [max(sizes)] * self.may_rest
        each_s = self.work.compute_s
        if self.repeats > 1:
            each_s = (self.step_s - least_s) / (self.repeats - 1)
        ways = {n: least_s + (n - 1) * each_s for n in (ceil(sum(sizes) / it) for it in lanes)}
        if self.repeats == 1 or not ways or len(sizes) == 1:
            before, after = (1 - 1 / len(each) for each in (self.pod_sizes, pod_sizes))
            waited_s = max(self.step_s - least_s, 0.0)
            ways[1] = self.step_s - (waited_s * (1 - after / before) if before else 0.0)
        repeats = min(ways, key=ways.__getitem__)
        return replace(self, pod_sizes=pod_sizes, step_s=ways[repeats], repeats=repeats)

    def moved(self, source: int, target: int, workers: int) -> "Profile":
        sizes = Counter(self.pod_sizes) - Counter({source: workers}) + Counter({target: workers})
        return self.on(dict(sizes))

    def gain(self, source: int, target: int, workers: int) -> float:
        return self.weight * log(self.step_s / self.moved(source, target, workers).step_s)


class Move(Struct, frozen=True):
    job: str
    from_pod: int
    to_pod: int
    # Its workers by pod, afterwards; and a step's time, before and afterwards.
    pod_sizes: dict[int, int]
    step_s: float
    forecast_s: float


class Swap(Struct, frozen=True):
    """So many workers of each of two jobs trade machines."""

    workers: int
    moves: tuple[Move, Move]
    # Those of its jobs that no earlier swap restarts.
    restarts: int


def profile_of(spec: JobSpec, weight: float, books: Bookkeeper) -> Profile | None:
    account = books.account
    if not (account.work and account.totals.batches and spec.pod_sizes):
        return None
    batch_s = account.totals.trained_s / account.totals.batches
    if steps := [step for step in books.recent if step.attempts == 1 and not step.paused_s]:
        steps = [it for it in steps if it.setting.kind == steps[-1].setting.kind]
        batch_s = sum(it.step_s for it in steps) / sum(it.setting.batches for it in steps)
    trips_s = [it.round_trip_s for step in books.recent for it in step.transfers if it.round_trip_s]
    kinds = {each.kind for each in spec.harmless} if spec.mode == "full" else set()
    halved = [it.signals.sent_bits or HALF_BITS for it in steps if it.setting.bits == HALF_BITS]
    return Profile(
        spec.pod_sizes,
        batch_s * spec.default.accumulation,
        account.work,
        weight,
        spec.default.accumulation,
        spec.gradient_bytes,
        spec.length,
        _terms(spec),
        fmean(halved) if halved else None,
        spec.first_pod,
        min(trips_s, default=0.0),
        books.free_rate,
        any(kind.repeats_compute for kind in kinds),
        any(kind.rests for kind in kinds),
        repeats(spec, steps[-1].setting.kind) if steps else 1,
    )


def _terms(spec: JobSpec) -> dict[str, float | bool] | None:
    if not (spec.limits and spec.finite) or spec.doubts or spec.mode != "full":
        return None
    if (limits := Limits.of(spec)).is_pinned or limits.extra_training:
        return None
    said = {name: getattr(limits, name) for name in Overrides.__struct_fields__}
    if not any(each.kind.pods_differ for each in spec.harmless):
        said["tolerance"] = None
    landings = {each.landing for each in spec.harmless}
    for name, landing in ("mirror", MIRROR), ("rest", REST), ("twins", TWIN):
        said[name] = landing in landings or None
    return {name: value for name, value in said.items() if value is not None}


def swaps(jobs: Mapping[str, Profile]) -> list[Swap]:
    """Each assumes those before it, takes a job out of a pod, and slows none."""
    fleet, found = dict(jobs), list[Swap]()
    # Even trades come first, as an uneven one leaves its partner with a share that few can match.
    while chosen := _pairs(fleet, is_even=True) or _pairs(fleet, is_even=False):
        for _, name, other, source, target, workers in chosen:
            moves = (
                _move(fleet, name, source, target, workers),
                _move(fleet, other, target, source, workers),
            )
            found.append(Swap(workers, moves, restarts=0))
    return _counted(_needed(found))


def _needed(found: list[Swap]) -> list[Swap]:
    """A job that mirrors may gain nothing until it has left a second pod."""
    kept, moved_later = [], set[str]()
    for swap in reversed(found):
        if any(it.forecast_s < it.step_s * _SAME or it.job in moved_later for it in swap.moves):
            kept.append(swap)
            moved_later |= {it.job for it in swap.moves}
    return kept[::-1]


def _counted(found: list[Swap]) -> list[Swap]:
    counted, restarted = [], set[str]()
    for swap in found:
        names = {it.job for it in swap.moves}
        counted.append(replace(swap, restarts=len(names - restarted)))
        restarted |= names
    return counted


class _Exit(NamedTuple):
    """A job's whole share of one pod goes to another pod of its own."""

    gain: float
    job: str
    source: int
    target: int
    workers: int


def _exits(fleet: Mapping[str, Profile]) -> Iterator[_Exit]:
    for name, job in fleet.items():
        if len(sizes := job.pod_sizes) > 1 and job.step_s > WORTH_MOVING * sum(job.work):
            for source, target in permutations(sizes, 2):
                way = source, target, sizes[source]
                yield _Exit(job.gain(*way), name, *way)


def _pairs(
    fleet: Mapping[str, Profile], is_even: bool
) -> list[tuple[float, str, str, int, int, int]]:
    """Swaps that share no job, by falling gain. In an even one, both jobs leave a pod."""
    exits = sorted(_exits(fleet), key=lambda it: (-it.gain, it.workers))
    alike = defaultdict[tuple[int, int, int], list[tuple[str, float]]](list)
    for each in exits:
        alike[each.source, each.target, each.workers].append((each.job, each.gain))
    smallest_first = sorted(fleet, key=lambda name: sum(fleet[name].pod_sizes.values()))
    chosen, taken = [], set[str]()

    def bystanders(source: int, target: int, workers: int) -> Iterator[tuple[str, float]]:
        for name in smallest_first:
            held = (sizes := fleet[name].pod_sizes).get(source, 0)
            if name not in taken and (held == workers or (held > workers and target in sizes)):
                yield name, fleet[name].gain(source, target, workers)

    for gain, name, source, target, workers in exits:
        if name in taken:
            continue
        for other, its in (
            alike[target, source, workers] if is_even else bystanders(target, source, workers)
        ):
            if other != name and other not in taken and its >= log(_SAME):
                chosen.append((gain + its, name, other, source, target, workers))
                taken |= {name, other}
                break
    return sorted(chosen, key=lambda it: -it[0])


def _move(fleet: dict[str, Profile], name: str, source: int, target: int, workers: int) -> Move:
    job = fleet[name]
    fleet[name] = moved = job.moved(source, target, workers)
    return Move(name, source, target, moved.pod_sizes, job.step_s, moved.step_s)

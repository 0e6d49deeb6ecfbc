"""Which swaps of machines would take jobs off the spine. No setting beats a job in one pod.

A forecast leaves the links as full as they are, so it omits what the other jobs would gain.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from itertools import permutations
from math import log
from statistics import fmean
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from cotune.controller.core.bookkeeper import Bookkeeper
from cotune.core.accounts import Work
from cotune.core.configuration import HALF_BITS
from cotune.core.jobs import JobSpec
from cotune.core.overrides import Overrides
from cotune.core.terms import Limits

# A job that would gain less than this factor in one pod is not worth a restart.
WORTH_MOVING = 1.05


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

    def on(self, pod_sizes: dict[int, int]) -> "Profile":
        """Its wait follows its bytes, which on k pods go with (k - 1) / k."""
        before, after = (1 - 1 / len(each) for each in (self.pod_sizes, pod_sizes))
        waited_s = max(self.step_s - sum(self.work), 0.0)
        saved_s = waited_s * (1 - after / before) if before else 0.0
        return replace(self, pod_sizes=pod_sizes, step_s=self.step_s - saved_s)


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
        batch_s = sum(it.step_s for it in steps) / sum(it.setting.batches for it in steps)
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
    )


def _terms(spec: JobSpec) -> dict[str, float | bool] | None:
    if not (spec.limits and spec.finite) or spec.doubts or spec.mode != "full":
        return None
    if (limits := Limits.of(spec)).is_pinned or limits.extra_training:
        return None
    said = {name: getattr(limits, name) for name in Overrides.__struct_fields__}
    said["mirror"] = spec.may_mirror or None
    if not any(each.kind.pods_differ for each in spec.harmless):
        said["tolerance"] = None
    said["mirror"] = any(each.kind.keeps_off_spine for each in spec.harmless) or None
    return {name: value for name, value in said.items() if value is not None}


def swaps(jobs: Mapping[str, Profile]) -> list[Swap]:
    """Each assumes those before it, takes a job out of a pod, and puts none into a further one."""
    fleet, found, restarted = dict(jobs), list[Swap](), set[str]()
    # Even trades come first, as an uneven one leaves its partner with a share that few can match.
    while chosen := _pairs(fleet, is_even=True) or _pairs(fleet, is_even=False):
        for _, name, other, source, target, workers in chosen:
            moves = (
                _move(fleet, name, source, target, workers),
                _move(fleet, other, target, source, workers),
            )
            found.append(Swap(workers, moves, len({name, other} - restarted)))
            restarted |= {name, other}
    return found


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
            forecast_s = job.on(dict(list(sizes.items())[1:])).step_s
            gain = job.weight * log(job.step_s / forecast_s)
            yield from (_Exit(gain, name, *way, sizes[way[0]]) for way in permutations(sizes, 2))


def _pairs(
    fleet: Mapping[str, Profile], is_even: bool
) -> list[tuple[float, str, str, int, int, int]]:
    """Swaps that share no job, by falling gain. In an even one, both jobs leave a pod."""
    exits = sorted(_exits(fleet), key=lambda it: (-it.gain, it.workers))
    alike = defaultdict[tuple[int, int, int], list[tuple[str, float]]](list)
    for each in exits:
        alike[each.source, each.target, each.workers].append((each.job, each.gain))
    smallest_first = sorted(fleet, key=lambda name: sum(fleet[name].pod_sizes.values()))

    def bystanders(source: int, target: int, workers: int) -> Iterator[tuple[str, float]]:
        for name in smallest_first:
            held = (sizes := fleet[name].pod_sizes).get(source, 0)
            if held == workers or (held > workers and target in sizes):
                yield name, 0.0

    chosen, taken = [], set[str]()
    for gain, name, source, target, workers in exits:
        if name in taken:
            continue
        for other, its in (
            alike[target, source, workers] if is_even else bystanders(target, source, workers)
        ):
            if other != name and other not in taken:
                chosen.append((gain + its, name, other, source, target, workers))
                taken |= {name, other}
                break
    return sorted(chosen, key=lambda it: -it[0])


def _move(fleet: dict[str, Profile], name: str, source: int, target: int, workers: int) -> Move:
    job, sizes = fleet[name], Counter(fleet[name].pod_sizes)
    fleet[name] = moved = job.on(
        dict(sizes - Counter({source: workers}) + Counter({target: workers}))
    )
    return Move(name, source, target, moved.pod_sizes, job.step_s, moved.step_s)

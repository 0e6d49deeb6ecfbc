"""Rivals chosen in hindsight. An estimate names a few finalists, and simulation decides."""

import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from statistics import geometric_mean
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import astuple, replace
from numpy.typing import NDArray

from cotune.core.configuration import FULL_BITS, Setting
from cotune.lab.scenario.model import ReplayJob, Scenario
from cotune.lab.scenario.recording import Recording
from cotune.lab.simulator.estimate import (
    Pace,
    Reals,
    alone_s,
    mean_log_times,
    pace,
    steps_to_target,
)
from cotune.lab.simulator.simulation import replay_jobs
from cotune.tuning.fixed import nearest

BEST_FIXED, BEST_PER_JOB, BEST_SINGLE_KNOB = "best-fixed", "best-per-job", "best-single-knob"
ONE_POD = "one-pod"
# A finalist is estimated to be at most this much slower than the best of its kind.
MARGIN = 1.12
FIXED_FINALISTS, KNOB_FINALISTS = 4, 2
# Shares of the spine at which a job's crossings might run; a low one also acts as a price.
RATES = np.geomspace(1, 1e-4, 25)
SWEEPS, MOST_MOVES = 8, 256

# For each job, an index into its menu; and several such choices, one to a row.
Choices = NDArray[np.intp]
T = TypeVar("T")


class Entrant(NamedTuple):
    """A policy that a controller knows, on jobs that may be offered less than their recordings."""

    label: str
    policy: str
    # By job. Empty if all are offered what the scenario says.
    menus: tuple[tuple[Setting, ...], ...] = ()

    def narrow(self, scenario: Scenario) -> Scenario:
        if self.label == ONE_POD:
            return replace(scenario, jobs=tuple(map(_in_largest_pod, replay_jobs(scenario))))
        if not self.menus:
            return scenario
        jobs = map(_narrowed, replay_jobs(scenario), self.menus)
        return replace(scenario, jobs=tuple(jobs))


def _narrowed(job: ReplayJob, menu: Sequence[Setting]) -> ReplayJob:
    runs = tuple(job.recording.by_setting[setting] for setting in menu)
    return replace(job, recording=Recording(job.recording.path, runs))


def _in_largest_pod(job: ReplayJob) -> ReplayJob:
    """With the same batch, which its workers share evenly."""
    pod, size = max(job.pod_sizes.items(), key=lambda pair: pair[1])
    recording = job.recording.in_one_pod if size > 1 else job.recording.on_one_worker
    job = replace(job, compute=job.compute * job.workers / size, recording=recording, pin=None)
    return replace(job, workers=size, pods=(pod,), split=())


def entrants(scenario: Scenario, policies: Sequence[str]) -> dict[str, list[Entrant]]:
    """What to simulate for each policy. It is then the best of these."""
    found = {it: [Entrant(it, "untuned" if it == ONE_POD else it)] for it in policies}
    if found.keys() & {BEST_FIXED, BEST_PER_JOB, BEST_SINGLE_KNOB}:
        search = _Search(scenario)
        fixed = search.fixed()
        if BEST_FIXED in found:
            found[BEST_FIXED] = fixed
        if BEST_PER_JOB in found:
            found[BEST_PER_JOB] = search.per_job() + fixed
        if BEST_SINGLE_KNOB in found:
            found[BEST_SINGLE_KNOB] = [
                *search.held("precision-only", lambda each: Setting(FULL_BITS, each.accumulation)),
                *search.held("accumulation-only", lambda each: replace(each, accumulation=1)),
            ]
    return found


def compute_only_s(scenario: Scenario) -> float | None:
    """The geometric mean if each job ran its fewest micro-batches, and waited for nothing.

    None if a job trains a real model.
    """
    if not all(isinstance(job, ReplayJob) for job in scenario.jobs):
        return None
    return geometric_mean(
        job.compute * min(steps_to_target(job, each) * each.accumulation for each in job.offered)
        for job in replay_jobs(scenario)
    )


class _Search:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario, self._jobs = scenario, replay_jobs(scenario)
        self._menus = [_within_terms(job) for job in self._jobs]
        # By job and setting. What a shorter menu lacks never gets there.
        self._paces = np.ones((len(self._jobs), max(map(len, self._menus)), len(Pace._fields)))
        self._paces[..., 0] = math.inf
        for row, job, menu in zip(self._paces, self._jobs, self._menus, strict=True):
            row[: len(menu)] = [pace(job, setting) for setting in menu]
        rates = RATES * scenario.network.spine
        self._alone_s = alone_s(self._paces, rates[:, None, None])

    def fixed(self) -> list[Entrant]:
        """Settings that differ in what they give at least one job."""
        offered = set(itertools.chain(*self._menus))
        grid = itertools.product(*map(set, zip(*map(astuple, offered), strict=True)))
        settings: dict[tuple[int, ...], Setting] = {}
        for setting in sorted(
            itertools.starmap(Setting, grid), key=lambda s: (s not in offered, s)
        ):
            picks = self._by_menu(partial(_nearest_index, setting))
            settings.setdefault(tuple(picks), setting)
        names = [_fixed_name(setting) for setting in settings.values()]
        scores = self._scores(np.array(list(settings)))
        menus = tuple(self._menus) * any(job.max_steps for job in self._jobs)
        return [Entrant(names[it], names[it], menus) for it in _finalists(scores, FIXED_FINALISTS)]

    def per_job(self) -> list[Entrant]:
        priced = self._alone_s.argmin(axis=2)
        start = priced[self._scores(priced).argmin()]
        choices = dict.fromkeys(map(tuple, (self._improved(start, priced), start)))
        menus = (zip(self._menus, choice, strict=True) for choice in choices)
        return [
            Entrant(BEST_PER_JOB, "untuned", tuple((menu[pick],) for menu, pick in pairs))
            for pairs in menus
        ]

    def held(self, policy: str, others: Callable[[Setting], Setting]) -> list[Entrant]:
        """`others` blanks out the knob that `policy` tunes. The owner's values always run too."""
        found: dict[tuple[tuple[Setting, ...], ...], Setting] = {}
        for value in sorted({others(each) for menu in self._menus for each in menu}, reverse=True):
            found.setdefault(tuple(self._by_menu(partial(_holding, others, value))), value)
        priced = [self._priced_within(menus) for menus in found]
        scores = self._scores(np.concatenate(priced)).reshape(len(found), -1).min(axis=1)
        finalists = (list(found.items())[each] for each in _finalists(scores, KNOB_FINALISTS))
        held = [Entrant(_held_label(policy, value), policy, menus) for menus, value in finalists]
        return [*held, Entrant(policy, policy)]

    def _by_menu(self, work: Callable[[tuple[Setting, ...]], T]) -> list[T]:
        done = {menu: work(menu) for menu in dict.fromkeys(self._menus)}
        return [done[menu] for menu in self._menus]

    def _priced_within(self, menus: Sequence[Sequence[Setting]]) -> Choices:
        allowed = np.zeros(self._paces.shape[:2], bool)
        for row, whole, part in zip(allowed, self._menus, menus, strict=True):
            row[: len(whole)] = [setting in part for setting in whole]
        times = np.minimum(self._alone_s[::2], np.finfo(float).max)
        return np.asarray(np.where(allowed, times, math.inf).argmin(axis=2))

    def _improved(self, choice: Choices, priced: Choices) -> Choices:
        """Tries each job alone at its other good settings, and then the best moves together."""
        moves = np.array([(job, pick) for job, its in enumerate(priced.T) for pick in set(its)])
        random = np.random.default_rng(0)
        for _ in range(SWEEPS):
            tried = random.permutation(moves)[:MOST_MOVES]
            singles = np.tile(choice, (len(tried), 1))
            singles[np.arange(len(tried)), tried[:, 0]] = tried[:, 1]
            now, *scores = self._scores(np.vstack([choice, singles]))
            gains = tried[np.argsort(scores)][: np.less(scores, now - 1e-6).sum()]
            if not len(gains):
                break
            together = np.tile(choice, (len(gains), 1))
            for number, (job, pick) in reversed(list(enumerate(gains))):
                together[number:, job] = pick
            choice = together[self._scores(together).argmin()]
        return choice

    def _scores(self, choices: Choices) -> Reals:
        """Each job that never gets there outweighs any time."""
        distinct, places = np.unique(choices, axis=0, return_inverse=True)
        paces = self._paces[np.arange(len(self._jobs)), distinct]
        hopeless = np.isinf(paces[..., 0])
        paces[hopeless, 0] = 1
        scores = mean_log_times(self._scenario, self._jobs, paces) + 100 * hopeless.sum(axis=1)
        return np.asarray(scores[places.ravel()])


def _within_terms(job: ReplayJob) -> tuple[Setting, ...]:
    """A budget's recording shows no harm, so only its owner's word can allow a lossy setting."""
    spec = job.spec()
    return tuple(it for it in job.offered if not (job.max_steps and spec.needs_word(it)))


def _finalists(scores: Reals, most: int) -> Iterator[int]:
    near = (each for each in scores.argsort() if scores[each] <= scores.min() + math.log(MARGIN))
    return itertools.islice(near, most)


def _nearest_index(wanted: Setting, menu: Sequence[Setting]) -> int:
    return menu.index(nearest(menu, wanted))


def _holding(
    others: Callable[[Setting], Setting], value: Setting, menu: Sequence[Setting]
) -> tuple[Setting, ...]:
    held = nearest([others(each) for each in menu], value)
    return tuple(each for each in menu if others(each) == held)


def _fixed_name(setting: Setting) -> str:
    landing = f":{setting.landing}" if setting.landing else ""
    return f"fixed:{setting.bits:g}:{setting.accumulation}{landing}"


def _held_label(policy: str, value: Setting) -> str:
    knob = f"x{value.accumulation}" if policy == "precision-only" else f"{value.bits:g} bits"
    return f"{policy} at {knob}{', streaming' * value.kind.sends_weights}"

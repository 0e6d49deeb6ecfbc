"""The forty-job fleet: its jobs, arrivals, spine and tenants. All were fixed before any was run."""

import json
import random
from collections import Counter
from dataclasses import dataclass
from functools import cached_property
from itertools import cycle
from pathlib import Path
from typing import NamedTuple

import tomlkit

from cotune.core.errors import InputError
from cotune.lab.scenario.loading import PACKED_BITS
from cotune.lab.scenario.recording_csv import write_recording
from cotune.lab.workloads.catalogue import MORE_UNSEEN, find
from cotune.torch.update.rates import trend_of

from .arena import Spine
from .entries import ONE_POD
from .fleet import FOUR_PODS, SEEDS_A_FLEET
from .forty_recordings import filled
from .suite import PODS, RACES, SUITES, goal_of
from .timing import gradient_bytes, spine_rate

JOBS = 40
MODELS = {
    "seen": ("lstm-words", "resnet", "vit", "gru-waves", *SUITES["assorted"]),
    "unseen": (*SUITES["unseen"], *(workload.name for workload in MORE_UNSEEN)),
}
# One job in ten trains the largest model, on this many workers in each pod. The rest have one.
HEAVY_EVERY, HEAVY_WORKERS = 10, 4
# A micro-batch is as long as one of Larkspur's, and within that range fills a job's time.
MICRO_BATCH_S, COMPUTE_S = (0.25, 0.4), 120
MAX_ACCUMULATION = 16
AMPLE = 4


class Terms(NamedTuple):
    # Of the mixed fleet's forty.
    jobs: int
    # Otherwise it ends at a held-out target.
    has_budget: bool
    options: dict


TERMS = {
    "exact": Terms(14, True, {}),
    "batch": Terms(8, False, {"min_bits": 16, "max_accumulation": MAX_ACCUMULATION}),
    "coded": Terms(6, True, {"min_bits": 2.7}),
    "tolerance": Terms(6, True, {"tolerance": 0.02}),
    "target": Terms(6, False, {"max_accumulation": MAX_ACCUMULATION}),
}
# The workers by pod of the mixed fleet's 36 light jobs, and how many have each.
LAYOUTS = {FOUR_PODS: 10, (3, 1): 8, (1, 1): 18}
# Processes load until the first burst. Of ten jobs, four come in it and three in each later one.
ARRIVALS_S = (50, 70, 95) * 3 + (50,)
# Tenants hold each level in turn, in an order that the seed draws, with one spike in each.
LEVELS, LEVEL_S = (0.40, 0.55, 0.70, 0.80, 0.90, 0.95), 25
SPIKE, SPIKE_S = 0.95, (2, 4)
FAILOVERS_S = (110, 160)

# For the simulator, from the parts of a live run's steps on 32 cores. A micro-batch takes this many
# times its padded length there, as it waits for a core.
CROWDING, COMPUTE_JITTER = 1.09, 0.03
HARDWARE = {"cores": 1, "memory": "8 GB/s", "encoding": "1 GB/s", "decoding": "2 GB/s"}

RECORDINGS = Path(__file__).parents[2] / "scenarios/recordings"


class Member(NamedTuple):
    model: str
    seed: int
    pod_sizes: tuple[int, ...]
    arrives_s: float
    # One of `TERMS`.
    terms: str

    @property
    def workers(self):
        return sum(self.pod_sizes)

    def workers_under(self, contender):
        return max(self.pod_sizes) if contender == ONE_POD else self.workers

    @property
    def has_budget(self):
        return TERMS[self.terms].has_budget

    @property
    def usual_batches(self):
        if self.has_budget:
            return find(self.model).budget
        return goal_of(self.model, "mid-curve")["batches"]

    @property
    def micro_batch_s(self):
        least, most = MICRO_BATCH_S
        return max(least, min(most, COMPUTE_S / self.usual_batches))


@dataclass(frozen=True)
class Forty:
    models: list[str]
    seed: int
    scarce: bool = False
    protect_tenants: bool = True
    size: int = JOBS
    round_trip_s: float = 0.0
    failover: bool = False
    mixed: bool = False
    ample: bool = False

    @property
    def race(self):
        return "scarce-mid-curve" if self.scarce else "mid-curve"

    def race_of(self, job):
        return "annealed" if job.has_budget else self.race

    @cached_property
    def jobs(self):
        *light, heavy = sorted(self.models, key=gradient_bytes)
        kinds = [(heavy, (HEAVY_WORKERS,) * PODS)] * (self.size // HEAVY_EVERY)
        layouts = self._dealt(LAYOUTS, self.size - len(kinds), (1,) * PODS)
        kinds += zip(cycle(light or [heavy]), layouts)
        random.Random(f"jobs {self.seed}").shuffle(kinds)
        terms = self._dealt({name: it.jobs for name, it in TERMS.items()}, self.size, "target")
        return [
            Member(name, SEEDS_A_FLEET * self.seed + number, layout, arrives_s, terms[number])
            for number, ((name, layout), arrives_s) in enumerate(zip(kinds, cycle(ARRIVALS_S)))
        ]

    def _dealt(self, counts, jobs, unmixed):
        """One for each of so many jobs, in proportion to `counts`."""
        if not self.mixed:
            return [unmixed] * jobs
        every = list(Counter(counts).elements())
        dealt = [every[(2 * n + 1) * len(every) // (2 * jobs)] for n in range(jobs)]
        return random.Random(f"{unmixed} {self.seed}").sample(dealt, jobs)

    @property
    def spine(self):
        draws, loads = random.Random(f"tenants {self.seed}"), []
        for turn, level in enumerate(draws.sample(LEVELS, len(LEVELS))):
            began, lasts = turn * LEVEL_S, draws.randint(*SPIKE_S)
            spike = began + draws.randint(1, LEVEL_S - lasts - 1)
            loads += [(began, level), (spike, SPIKE), (spike + lasts, level)]
        usual = spine_rate((job.model, job.micro_batch_s) for job in self.jobs)
        rate = usual * (AMPLE if self.ample else RACES[self.race].share)
        extras = self.protect_tenants, self.round_trip_s, FAILOVERS_S * self.failover
        return Spine(rate, tuple(loads), len(LEVELS) * LEVEL_S, *extras, spreads_jobs=False)

    def replayed(self, folder):
        """Writes the same fleet as a scenario of its models' recordings, and gives its path."""
        folder.mkdir(parents=True, exist_ok=True)
        with_targets = {(job.model, job.terms) for job in self.jobs if not job.has_budget}
        recorded = {it: _recorded(*it, folder) | {"rate": _trend(it[0])} for it in with_targets}
        recorded |= {
            (job.model, job.terms): {"max_steps": job.usual_batches}
            for job in self.jobs
            if job.has_budget
        }
        spine, pods = self.spine, max(len(job.pod_sizes) for job in self.jobs)
        jobs = [
            {
                "name": f"{job.model}-{number}",
                **spine.placed(number, job.pod_sizes, pods),
                "start": f"{job.arrives_s} s",
                "gradient": f"{gradient_bytes(job.model)} B",
                "compute": f"{job.micro_batch_s * CROWDING:.3f} s",
                "compute_jitter": COMPUTE_JITTER,
                "mirror": True,
                "rest": len(set(job.pod_sizes)) > 1,
                "packed_bits": PACKED_BITS,
                **TERMS[job.terms].options,
                **recorded[job.model, job.terms],
            }
            for number, job in enumerate(self.jobs)
        ]
        table = {"name": "forty", "seed": self.seed, "jobs": jobs, "hardware": HARDWARE}
        (path := folder / "forty.toml").write_text(tomlkit.dumps(table | spine.tables(pods)))
        return path


def _trend(model):
    """What the library makes of the scheduler that a live job passes it."""
    workload = find(model)
    return trend_of(workload.scheduled_optimizer(workload.model())[1])


def _recorded(model, terms, folder):
    """Of the raced recipe; failing that, the corpus's, whose rate and target are others.

    Only the corpus has sums of larger batches.
    """
    if terms == "target" and "loss_noise" in (goal := goal_of(model, "mid-curve")):
        write_recording(folder / f"{model}.csv", filled(model))
        keys = {"target_loss": goal["loss"], "loss_noise": goal["loss_noise"], "averages": True}
        return {"recording": f"{model}.csv", **keys}
    for path in RECORDINGS.rglob(f"{model}.csv"):
        index = json.loads(path.with_name("index.json").read_text())
        return {"recording": str(path), **index[model]}
    raise InputError(f"{model} has no recording to simulate: name fixed settings for best-fixed")

"""The hosts, jobs and faults of a run. Every host derives them alike, and so needs no orders."""

import json
import math
import os
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

CONTROLLERS, STORES, PODS, OPERATOR = (0, 1, 2), (3, 4, 5), (6, 7, 8), 9
HOSTS = OPERATOR + 1
FLEET_CAP = 1e6
CONTROL_INTERVAL_S = 1.0
CHECKPOINT_EVERY_S = 2.0
# No fault begins this soon after the start of the run, or before the end of what it strikes.
WARM_UP_S, CALM_S = 12.0, 10.0
LONGEST_FAULT_S = 5.0
# Long enough for a job to go on without the workers that are silent.
OUTAGE_S = 13.0, 18.0
# As shares of the run: two stores' disks are full, and then the third loses its own.
FULL_FROM, FULL_UNTIL = 0.5, 0.58
# A disk is lost only if its kin are all serving, as the docs require, within this long.
DISK_PATIENCE_S = 8.0
PATIENCE_S = 90.0
# The nodes serve so much longer, as the operator may only then begin to export every checkpoint.
READ_BACK_S = 600.0
# Longer than any wait for a streaming pod.
EVALUATION_S = 70.0
HELD, BROKEN, NO_VERDICT = range(3)
TOO_LATE = "the job has already finished"
_BOOTED = float(os.environ.get("AUDIT_BOOTED") or time.time() - time.monotonic())


class JobPlan(NamedTuple):
    name: str
    # Each rank's pod. The store is in pod 0, so a job outside it uploads within its grant.
    pods: tuple[int, ...]
    options: dict
    # As shares of the run. Jobs that come and go make the others' grants rise and fall.
    begins: float = 0.0
    ends: float = 1.0
    # Its loss is NaN at fewer bits than this, which the tuner must find out and remember.
    needs_bits: float = 0.0
    # The job is launched a second time, with the first still running.
    copied: float = math.inf
    outcome: str = "missed"
    # Each rank has a `state` of its own.
    has_state: bool = False
    # So many scaled copies of the weights, which only an exact sum keeps in proportion.
    ballast: int = 0
    # When rank 0 begins a long evaluation.
    evaluates: float = math.inf


# These are to code and to stream, which a job that may twin seldom does.
TUNED = {"max_accumulation": 4, "target_loss": 1.0, "stop_at_target": False, "mirror": False}
ONE_MODEL = TUNED | {"max_local_steps": 1}
JOBS = (
    JobPlan("exact", (0, 0, 1, 1), ONE_MODEL | {"mode": "rate-only"}),
    JobPlan("wide", (2, 0, 1, 2), ONE_MODEL | {"min_bits": 1}),
    JobPlan("fragile", (0, 2), ONE_MODEL, begins=0.1, needs_bits=16),
    JobPlan("far", (1, 2, 2), TUNED),
    JobPlan(
        "early", (1, 0), TUNED | {"pin": (2, 1, "split")}, begins=0.15, ends=0.45, outcome="reached"
    ),
    JobPlan("late", (2, 1), TUNED | {"pin": (1, 2, "late")}, begins=0.55, ends=0.8),
    JobPlan("twice", (0, 1), {"tolerance": 0.02}, copied=0.35, outcome="finished", has_state=True),
    # Its last checkpoints are acknowledged as the disks fill, and must outlast the lost one.
    JobPlan(
        "revoked", (0, 2), {"pin": (4, 1, "on-time")}, begins=0.3, ends=0.75, outcome="cancelled"
    ),
    JobPlan("three", (0, 0, 1, 2), {"pin": (8, 1, "split")}, outcome="finished"),
    JobPlan("thin", (1, 1, 2, 2), {"pin": (0.5, 1, "split")}, outcome="finished"),
    JobPlan("hasty", (1, 2, 0), {"pin": (1, 1, "late")}, outcome="finished", evaluates=0.2),
    # It goes into streaming and out of it, and waits for all its ranks.
    JobPlan("varied", (2, 0), TUNED | {"quorum": 1}, has_state=True, evaluates=0.6),
    # A step takes seconds at its grant, which therefore binds on a crowded machine too.
    JobPlan("heavy", (1, 2), ONE_MODEL | {"mode": "rate-only"}, ballast=8),
    JobPlan("coded", (1, 1, 2, 2), {"min_bits": 2.7, "mirror": False}, outcome="finished"),
    JobPlan("mirrored", (1, 1, 2, 2), {"pin": (32, 1, "mirror")}, outcome="finished"),
    JobPlan("twinned", (0, 0, 2, 2), {"pin": (32, 1, "twin")}, outcome="finished"),
    # Large enough for its machine to shard the update, and so too large for this spine.
    JobPlan("sharded", (0, 0, 0), {"mode": "rate-only"}, outcome="finished", ballast=256),
    JobPlan("rested", (2, 2, 0), {"pin": (32, 1, "rest")}, outcome="finished"),
    # The tuner enters and leaves twins by itself.
    JobPlan("plain", (1, 0), {}, outcome="finished"),
    # A launch either twins or mirrors, so it takes two jobs to go through all kinds of step.
    JobPlan("restless", (1, 1, 0), {"rest": True, "tolerance": 0.02}, outcome="finished"),
    JobPlan(
        "roving", (2, 0), {"rest": True, "mirror": True, "tolerance": 0.02}, outcome="finished"
    ),
)
REVOKED, REVOKED_AT = "revoked", (FULL_FROM + FULL_UNTIL) / 2
STREAMED_LANDINGS = "on-time", "split", "late"
# The bits and landings that the operator draws from.
STREAMED = (8, "on-time"), (4, "late"), (2, "split"), (0.5, "split")
PINS = {
    "wide": [(bits, "") for bits in (32, 16, 8, 4, 2, 1)],
    "far": [*((bits, "") for bits in (32, 8, 0.5, 0.125)), *STREAMED],
    "varied": [(32, ""), (16, ""), *STREAMED],
}
# These are pinned anew every few seconds.
KINDS = {
    job: [(32, exact), (32, exact), (32, "rest"), (16, ""), (4, ""), (2, "split")]
    for job, exact in (("restless", "twin"), ("roving", "mirror"))
}


class Fault(NamedTuple):
    at: float
    seconds: float
    action: str
    hosts: tuple[int, ...] = ()
    # Also strikes whichever controller leads.
    leader: bool = False
    # A job, and one rank or None for all.
    worker: tuple[str, int | None] | None = None


@dataclass(frozen=True)
class Plan:
    addresses: list[str]
    seed: int
    start: float
    seconds: float

    def at(self, share: float) -> float:
        return self.start + share * self.seconds

    def cluster_file(self) -> str:
        lines = ["[checkpoints]", "pod = 0"]
        for table, hosts in ("controllers", CONTROLLERS), ("stores", STORES):
            lines += [f'[[{table}]]\nhost = "{self.addresses[host]}"' for host in hosts]
        caps = f'fleet_cap = "{FLEET_CAP * 8e-6:g} Mb/s"\nstore_cap = "100 Mb/s"'
        lines += [f'[[pods]]\nspine = "100 Mb/s"\n{caps}'] * len(PODS)
        return "\n".join(lines)

    def faults(self) -> list[Fault]:
        draw = random.Random(self.seed)
        faults = [*self._on_nodes(draw, CONTROLLERS), *self._on_nodes(draw, STORES)]
        faults += [*self._on_workers(draw), *self._on_leader(draw)]
        faults += [*self._outages(draw), *self._on_jobs(draw), *self._on_full_disks(draw)]
        faults += self._rejections(draw)
        return sorted(faults, key=lambda fault: fault.at)

    def _on_nodes(self, draw: random.Random, kin: tuple[int, ...]) -> Iterator[Fault]:
        at = self.start + WARM_UP_S
        while (at := at + draw.uniform(3, 9)) < self.at(1) - CALM_S:
            seconds = draw.uniform(0.2, LONGEST_FAULT_S)
            action = draw.choice(["kill", "kill", "pause", "cut", "deafen", "wipe", "roll back"])
            # The third store's turn is coming, and only one may be without its data.
            if kin == STORES and self.at(FULL_FROM - 0.15) < at < self.at(FULL_UNTIL + 0.1):
                action = action.replace("wipe", "kill").replace("roll back", "kill")
            if action in ("wipe", "roll back"):
                yield Fault(at, seconds / 2, action, (draw.choice(kin),))
                at += DISK_PATIENCE_S / 2
                continue
            leader = kin == CONTROLLERS and draw.random() < 0.6
            count = draw.choice([0, 0, 1] if leader else [1, 1, 2, 3])
            yield Fault(at, seconds, action, tuple(draw.sample(kin, count)), leader)

    def _on_leader(self, draw: random.Random) -> Iterator[Fault]:
        """Jobs and operators still reach it, so for a while two replicas claim to lead."""
        at = self.start + WARM_UP_S
        while (at := at + draw.uniform(15, 35)) < self.at(1) - CALM_S:
            yield Fault(at, draw.uniform(2, LONGEST_FAULT_S), "orphan", leader=True)

    def _on_workers(self, draw: random.Random) -> Iterator[Fault]:
        at = self.start + WARM_UP_S
        while (at := at + draw.uniform(1, 5)) < self.at(1) - CALM_S:
            seconds = draw.uniform(0.2, LONGEST_FAULT_S)
            job = self._running_job(draw, at)
            actions = ["kill"] * 4 + ["pause", "pause", "term", "replace", "cut", "orphan"]
            action = draw.choice(actions)
            # A paused lead still holds its port, so on one host only the others can be replaced.
            lead = action != "replace" and draw.random() < 0.5
            rank = 0 if lead else draw.randrange(1, len(job.pods))
            yield Fault(at, seconds, action, (PODS[job.pods[rank]],), worker=(job.name, rank))

    def _outages(self, draw: random.Random) -> Iterator[Fault]:
        """split: from the other pods only, so that both sides can still ask the controller."""
        at = self.start + WARM_UP_S
        while (at := at + draw.uniform(15, 35)) < self.at(1) - CALM_S - 2 * OUTAGE_S[1]:
            job = self._running_job(draw, at)
            rank = draw.choice([0, draw.randrange(len(job.pods))])
            action = draw.choice(["split", "split", "cut", "pause", "kill"])
            host = PODS[job.pods[rank]]
            yield Fault(at, draw.uniform(*OUTAGE_S), action, (host,), worker=(job.name, rank))
            at += OUTAGE_S[1] * (action in ("split", "cut"))

    def _rejections(self, draw: random.Random) -> Iterator[Fault]:
        """A firewall answers the other pods with resets, as a host with no worker would."""
        at = self.start + WARM_UP_S
        while (at := at + draw.uniform(30, 60)) < self.at(1) - 2 * CALM_S:
            yield Fault(at, draw.uniform(1, LONGEST_FAULT_S), "reject", (draw.choice(PODS),))

    def _on_jobs(self, draw: random.Random) -> Iterator[Fault]:
        at = self.start + WARM_UP_S
        while (at := at + draw.uniform(5, 15)) < self.at(1) - 2 * CALM_S:
            action, job = draw.choice(["term", "term", "kill"]), self._running_job(draw, at)
            yield Fault(at, draw.uniform(1, LONGEST_FAULT_S), action, PODS, worker=(job.name, None))

    def _on_full_disks(self, draw: random.Random) -> Iterator[Fault]:
        *full, lost = draw.sample(STORES, len(STORES))
        at, until = self.at(FULL_FROM), self.at(FULL_UNTIL)
        yield Fault(at, until - at, "fill", tuple(full))
        yield Fault(at, until - at, "wipe after", (lost,))

    def _running_job(self, draw: random.Random, at: float) -> JobPlan:
        return draw.choice([j for j in JOBS if self.at(j.begins) < at < self.at(j.ends) - CALM_S])


def now() -> float:
    """The Unix time, whatever the machine's clock has been set to since."""
    return _BOOTED + time.monotonic()


def log(folder: Path, writer: str, kind: str, **fields: object) -> None:
    """One write a line, so that a kill loses nothing that was logged."""
    with (folder / f"{writer}.jsonl").open("a") as file:
        file.write(json.dumps({"kind": kind, "at": now(), **fields}) + "\n")


def sleep_until(when: float) -> None:
    time.sleep(max(0.0, when - now()))

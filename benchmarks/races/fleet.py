"""A fleet on one shared spine: what each contender runs on it, and the figures that follow."""

import json
import sys
from collections import Counter, defaultdict
from dataclasses import asdict, dataclass
from math import ceil
from statistics import fmean, geometric_mean

import torch.distributed as dist

from cotune.core.errors import CotuneError, InputError
from cotune.lab.workloads.catalogue import find

from . import arena, time_spent
from .contenders import checkout, cotune_options, is_ours, unswept
from .entries import ONE_POD, REFERENCES, finished, kept, say, shortest_schedule
from .goals import final_loss
from .groups import run_all
from .methods import train
from .suite import PATIENCE, PEERS, PODS, SUITES, WITHIN, annealed, goal_of, swept
from .timing import speed, spine_rate

RACE, WIDE_RACE = "annealed", "four-pods"
# By Larkspur's ratio `skip-gram` alone would need more than the fastest spine.
FLEETS = SUITES | {"seen": ("lion-lm", "lstm-words", "resnet", "vit", "gru-waves", "lstm-lm")}
FOUR_PODS = (1, 1, 1, 1)
MIRRORING = "default+mirror=true", "joint+mirror=true"
SEEDS_A_FLEET = 1000
_TIMES = "seconds", "passes_s"
# Fewer workers run faster where cores are hyperthreads. Here copies of the jobs use the freed ones.
CROWDED = "one-pod-crowded"
STOCK = REFERENCES | {"ddp-bf16": ("ddp", {"hook": "bf16"})}
STOCK |= dict.fromkeys((ONE_POD, CROWDED), REFERENCES["exact"])


def best_options(model, peer, race):
    """The sweep's best, given that no schedule here is shorter than the owner's."""
    trials, budget = swept(model, peer, race)["trials"], find(model).budget
    finalists = [trial for trial in trials if "each_seed_s" in trial] or trials
    return min(finalists, key=lambda t: t["estimated_s"] * max(1, budget / t["batches"]))["options"]


def needed_batches(model, peer, options, seed, exact_loss):
    """As one rank of a group. All follow rank 0's loss."""
    budget, goal = find(model).budget, goal_of(model, RACE) | {"loss": WITHIN * exact_loss}

    def run(batches):
        outcomes = [train(peer, annealed(model, batches), options, seed, to_target=False)]
        dist.broadcast_object_list(outcomes)
        return outcomes[0]

    return shortest_schedule(run, goal, budget, PATIENCE * budget, least=budget)["batches"]


@dataclass(frozen=True)
class Fleet:
    # Each job's.
    models: list[str]
    seed: int
    # Each model's, on this machine.
    speeds: dict
    # So many jobs, the last, split their batch over four pods. The spine stays as it is.
    on_four_pods: int = 0
    # The workers in each pod of every other job.
    pod_sizes: tuple[int, ...] = (1, 1)
    round_trip_s: float = 0.0

    @classmethod
    def timed(cls, models, seed, *shape):
        speeds = {name: speed(name, len(models)) for name in dict.fromkeys(models)}
        return cls(models, seed, speeds, *shape)

    @property
    def layouts(self):
        usual = len(self.models) - self.on_four_pods
        return [tuple(self.pod_sizes)] * usual + [FOUR_PODS] * self.on_four_pods

    @property
    def races(self):
        return [WIDE_RACE if len(layout) > PODS else RACE for layout in self.layouts]

    @property
    def rate(self):
        return spine_rate((model, self.speeds[model]["micro_batch_s"]) for model in self.models)

    @property
    def jobs(self):
        """Each one's model, its owner's budget, and its seed."""
        first = SEEDS_A_FLEET * self.seed
        return [(name, find(name).budget, first + n) for n, name in enumerate(self.models)]

    def description(self):
        spine = {"spine_mbit_s": self.rate * 8e-6, "unswept_peers": unswept(self.models, RACE)}
        return spine | {"kind": "live training", "fleet": asdict(self)}

    def _without_a_link(self, calls):
        results, workers = {}, list(map(sum, self.layouts))
        for size in set(workers):
            its = {number: call for number, call in enumerate(calls) if workers[number] == size}
            results |= run_all(its, len(its), size)
        if lost := [number for number, result in results.items() if result is None]:
            raise CotuneError(f"{self.models[lost[0]]} failed to train")
        return [results[number] for number in range(len(calls))]

    def exact(self):
        calls = [(final_loss, annealed(model, budget), seed) for model, budget, seed in self.jobs]
        losses = self._without_a_link(calls)
        say(f"exact: {', '.join(f'{loss:.4g}' for loss in losses)}")
        return {"contender": "exact", "jobs": [{"held_out_loss": loss} for loss in losses]}

    def entries(self, contender, runs):
        if contender in PEERS:
            return self._lengthened(contender, _exact_losses(runs))
        entries = []
        for (model, budget, seed), layout in zip(self.jobs, self.layouts, strict=True):
            compute_s = budget * self.speeds[model]["step_s"]
            way = STOCK.get(contender) or ("cotune", cotune_options(contender, compute_s))
            entries.append(arena.Entry(model, RACE, *way, budget, seed, layout))
        return (
            [entry.in_one_pod() for entry in entries]
            if contender in (ONE_POD, CROWDED)
            else entries
        )

    def _lengthened(self, peer, exact):
        if not exact:
            raise InputError(f"{peer} needs DDP's losses: add the contender exact, or --against")
        jobs = [
            (model, peer, best_options(model, peer, race), seed)
            for (model, _, seed), race in zip(self.jobs, self.races, strict=True)
        ]
        calls = [(needed_batches, *job, loss) for job, loss in zip(jobs, exact, strict=True)]
        lengths = self._without_a_link(calls)
        say(f"{peer} needs {', '.join(map(str, lengths))} batches")
        return [
            arena.Entry(model, RACE, peer, options, batches, seed, layout)
            for (model, _, options, seed), batches, layout in zip(
                jobs, lengths, self.layouts, strict=True
            )
        ]

    def _owed(self, entries):
        for number, it in enumerate(entries):
            batch_s = self.speeds[it.model]["micro_batch_s"] * PODS / it.workers
            yield time_spent.Job(f"{it.model}-{number}", it.batches, batch_s, it.model)

    def run(self, contender, entries, out, part=1.0):
        """Jobs take only a `part` of their steps, and their times are scaled to the whole."""
        whole, entries = entries, [it._replace(batches=ceil(part * it.batches)) for it in entries]
        copies, spare = [], sum(map(sum, self.layouts)) - sum(it.workers for it in entries)
        while contender == CROWDED and sum(it.workers for it in copies) < spare:
            copies.append(entries[len(copies) % len(entries)])
        try:
            spine = arena.Spine.congested(self.rate, self.round_trip_s)
            ran = arena.run(entries + copies, spine, checkout(contender), out, with_events=out)
            outcomes = ran.outcomes[: len(entries)]
        except arena.RunFailed as error:
            say(f"{contender} failed: {error}")
            return {"contender": contender, "error": str(error)}
        jobs = [e._asdict() | kept(each) for e, each in zip(entries, outcomes, strict=True)]
        for job, entry in zip(jobs, whole, strict=True):
            job["training_s"] *= entry.batches / job["batches"]
        times = (f"{job['training_s']:.3g}" for job in jobs)
        say(f"{contender}: {', '.join(times)} s")
        if is_ours(contender):
            say(parts_table(jobs))
        if ran.events:
            say(time_spent.tables(ran.marks + ran.events, self._owed(entries), workers_a_machine=1))
        starts = [outcome["began"] for outcome in outcomes]
        run = {"contender": contender, "extrapolated": part < 1}
        return run | {"started_within_s": max(starts) - min(starts), "jobs": jobs}


def parts_table(jobs):
    """By model: its seconds, then those of the opening and the last save, which are not timed. For
    each kind: its share of the steps, and a step's milliseconds in passes and outside them."""
    lines = []
    for model in dict.fromkeys(job["model"] for job in jobs):
        own = [job for job in jobs if job["model"] == model]
        times = [(it["training_s"], it["opening_s"], it["ended"]["seconds"]) for it in own]
        training_s, opening_s, ended_s = map(fmean, zip(*times, strict=True))
        line = f"{model} {training_s:.1f} s, opening {opening_s:.1f}"
        line += f", end {max(0, ended_s - training_s):.1f}"
        kinds = _by_kind(own)
        for kind, share in kind_shares(own).items():
            step_ms, passes_ms = (1e3 * kinds[kind][key] / kinds[kind]["steps"] for key in _TIMES)
            line += f"; {kind} {share:.0%} {passes_ms:.0f}+{step_ms - passes_ms:.0f}"
        lines.append(line)
    return "\n".join(lines)


def _by_kind(jobs):
    kinds = defaultdict(Counter)
    for job in jobs:
        for kind, counts in job.get("kinds", {}).items():
            kinds[kind].update(counts)
    return kinds


def kind_shares(jobs):
    """Of all their steps."""
    steps = Counter({kind: counts["steps"] for kind, counts in _by_kind(jobs).items()})
    return {kind: count / steps.total() for kind, count in steps.most_common()}


def _exact_losses(runs):
    found = (run["jobs"] for run in runs if run["contender"] == "exact")
    return [job["held_out_loss"] for job in next(found, [])]


def _row(runs, exact):
    """One contender's, over its repeats. The time of one that did not finish is a lower bound."""
    if any("error" in run for run in runs):
        return {"finished": False, "geomean_s": None}
    row = {"finished": all(finished(job) for run in runs for job in run["jobs"])}
    row["each_run_s"] = [geometric_mean(job["training_s"] for job in run["jobs"]) for run in runs]
    row["geomean_s"] = geometric_mean(row["each_run_s"])
    jobs = [job for run in runs for job in run["jobs"]]
    worker_s = sum(sum(job["pod_sizes"]) * job["training_s"] for job in jobs)
    row |= {"worker_hours": worker_s / len(runs) / 3600, "kinds": kind_shares(jobs)}
    if exact and row["finished"] and not any(run.get("extrapolated") for run in runs):
        pairs = (pair for run in runs for pair in zip(run["jobs"], exact, strict=True))
        losses = [job["held_out_loss"] / loss for job, loss in pairs]
        row |= {"worst_loss_over_ddp": max(losses), "mean_loss_over_ddp": geometric_mean(losses)}
    return row


def figures(runs):
    """A figure is None unless all that it needs has run, and cotune finished every job."""
    names = dict.fromkeys(run["contender"] for run in runs if run["contender"] != "exact")
    exact = _exact_losses(runs)
    rows = {name: _row([run for run in runs if run["contender"] == name], exact) for name in names}
    times = {name: row["geomean_s"] for name, row in rows.items() if row["geomean_s"]}
    peers = [name for name in rows if name in PEERS]
    # A peer whose run failed might have been the best.
    best = min(peers, key=times.get) if peers and {*peers} <= {*times} else None
    for name, row in rows.items():
        if row["finished"] and "alone" in times:
            row["over_compute"] = times[name] / times["alone"]
        for rival in ONE_POD, CROWDED:
            if row["finished"] and rows.get(rival, {}).get("finished") and is_ours(name):
                row[f"over_{rival.replace('-', '_')}"] = times[name] / times[rival]
        if row["finished"] and best and is_ours(name):
            row["best_peer_over"] = times[best] / times[name]
    joint, default = rows.get("joint", {}), rows.get("default", {})
    mirror, both = (rows.get(name, {}) for name in MIRRORING)
    return {
        "joint_over_compute": joint.get("over_compute"),
        "worst_loss_over_ddp": joint.get("worst_loss_over_ddp"),
        "best_peer_over_joint": joint.get("best_peer_over"),
        "default_over_compute": default.get("over_compute"),
        "default_worst_loss_over_ddp": default.get("worst_loss_over_ddp"),
        "default_over_one_pod": default.get("over_one_pod"),
        "mirror_over_compute": mirror.get("over_compute"),
        "mirror_worst_loss_over_ddp": mirror.get("worst_loss_over_ddp"),
        "mirror_over_one_pod": mirror.get("over_one_pod"),
        "joint_mirror_over_compute": both.get("over_compute"),
        "joint_mirror_worst_loss_over_ddp": both.get("worst_loss_over_ddp"),
        "best_peer": best,
        "contenders": rows,
    }


def conclude(result, jobs, as_json):
    """Prints a fleet's figures, and exits with 1 if a run failed, or a job of `joint` did."""
    if as_json:
        print(json.dumps(result))
    else:
        print(f"{jobs} jobs on {result['spine_mbit_s']:.0f} Mb/s")
        for name, row in result["contenders"].items():
            cells = [f"{key} {value:.4g}" for key, value in row.items() if isinstance(value, float)]
            cells += [f"{kind} {share:.0%}" for kind, share in row.get("kinds", {}).items()]
            print(f"{name}: {', '.join(cells)}{'' if row['finished'] else ', and did not finish'}")
        for name, value in result.items():
            if "_over_" in name and value:
                print(f"{name} {value:.3f}")
    joint = result["contenders"].get("joint", {"finished": True})
    sys.exit(not joint["finished"] or any("error" in run for run in result["runs"]))

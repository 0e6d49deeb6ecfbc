"""Finds each race's goal and each peer's best options for a model, and stores them for `peers.py`.

Batches do not depend on the link, so the peers really train with none between them, and their
times come from a model of it. The search moves one or two options at a time from the best so far.
It goes on from the stored trials, and ends with a final among the leaders on two more seeds.
"""

import json
import os
import random
import sys
import time
from math import inf, isfinite
from pathlib import Path
from statistics import geometric_mean
from typing import Annotated

import torch
import typer
from peers_goals import SEEDS, goals
from peers_methods import train, with_nesterov
from peers_pairs import Pairs, run_all
from peers_suite import FOUND, PATIENCE, PEERS, PODS, RACES, recipe, stored
from peers_timing import predicted_s, speed

from cotune.lab.workloads.catalogue import find

SEED, *FINAL_SEEDS = SEEDS
FINALISTS = {"ddp": 4, "post-local": 4, "diloco": 8}
RATES = (0.125, 0.18, 0.25, 0.35, 0.5, 0.7, 1.0, 1.4, 2.0, 2.8, 4.0, 5.6, 8.0)
INNER = {"rate": RATES, "nesterov": (False, True)}
HOOKS = (*(f"powersgd:{rank}" for rank in (1, 2, 4, 8, 16, 32, 64)), "fp16", "fp32")
CHOICES = {
    "ddp": INNER | {"hook": HOOKS, "accumulation": (1, 2, 3, 4, 6, 8, 12, 16, 32)},
    "post-local": INNER | {"period": (8, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512, 1024)},
    "diloco": INNER
    | {
        "period": (4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128),
        "flight": (0.0, 0.0625, 0.125, 0.25, 0.5, 0.75, 1.0),
        "outer_rate": (0.4, 0.55, 0.7, 0.85, 1.0, 1.2, 1.5, 2.0),
        "momentum": (0.0, 0.3, 0.5, 0.6, 0.7, 0.8, 0.9),
        "merge": ("keep", "mix"),
        "judged": ("own", "shared"),
        "fragments": (4, 8, 16),
    },
}
_DILOCO = {"period": 16, "flight": 0.5, "outer_rate": 1.0, "momentum": 0.0, "merge": "keep"}
_DILOCO |= {"judged": "own", "fragments": 4, "bits": 4}
STARTS = {
    "ddp": [
        {"hook": "powersgd:4", "accumulation": 2},
        {"hook": "powersgd:8", "accumulation": 4, "nesterov": True},
    ],
    "post-local": [{"period": 64}, {"period": 128, "nesterov": True}],
    "diloco": [
        _DILOCO,
        _DILOCO | {"outer_rate": 0.7, "momentum": 0.6, "period": 24, "nesterov": True},
    ],
}
# A trial gets a little more time than the best so far needs.
SLACK = {"mid-curve": 1.1, "annealed": 1.0}
FINAL_SLACK = {"mid-curve": 1.5, "annealed": 1.05}
# A loss is turned into a time by a slope, which is trusted only so far in a trial's favour.
MOST_CREDIT = 1.2
LEAST_SLOPE = 0.02


class Search:
    def __init__(self, model, peer, race, machine):
        self._model, self._peer, self.race, self._machine = model, peer, race, machine
        self._goal, self._random = stored(model, "goals")[race], random.Random(SEED)
        workload = find(model)
        self._most = PATIENCE * workload.budget
        self._choices = dict(CHOICES[peer])
        if not with_nesterov(workload.optimizer(workload.model().parameters())):
            self._choices["nesterov"] = (False,)
        self._starts = [self._allowed({"rate": 1.0, "nesterov": False} | s) for s in STARTS[peer]]
        self._begun, self.trials = [], []

    def go_on_from(self, found):
        self.trials = [self._scored(trial) for trial in found["trials"]]
        for trial in self.trials:
            trial.pop("each_seed_s", None)
        self._begun = [(trial["options"], trial["budget"]) for trial in self.trials]
        self._starts = []

    def _allowed(self, options):
        return options | {"nesterov": options["nesterov"] and True in self._choices["nesterov"]}

    def propose(self):
        """Options, and the batches that they are given."""
        ranked = sorted(self.trials, key=lambda trial: trial["estimated_s"])
        if self._starts or not ranked:
            first = self._starts.pop(0) if self._starts else self._near(self._begun[0][0])
            trial = first, round(1.5 * self._goal["batches"])
        elif not self._was_begun(ranked[0]["options"], ranked[0]["batches"]):
            trial = ranked[0]["options"], ranked[0]["batches"]
        else:
            parent = ranked[min(len(ranked) - 1, int(self._random.expovariate(1.2)))]
            options = self._near(parent["options"])
            trial = options, self._affordable(options, parent, ranked[0]["estimated_s"])
        self._begun.append(trial)
        return trial

    def _was_begun(self, options, batches):
        """An estimate from a run that ended far from it is first tried for itself."""
        budgets = [budget for begun, budget in self._begun if begun == options]
        if self.race == "mid-curve":
            return max(budgets) >= batches
        return any(abs(budget / batches - 1) < 0.15 for budget in budgets)

    def _near(self, options):
        tried = [begun for begun, _ in self._begun]
        for attempt in range(200):
            moved = dict(options)
            for _ in range(self._random.choice((1, 1, 2)) + attempt // 40):
                key = self._random.choice(list(self._choices))
                values = self._choices[key]
                place = values.index(moved[key]) + self._random.choice((-2, -1, -1, 1, 1, 2))
                moved[key] = values[max(0, min(len(values) - 1, place))]
            if moved not in tried:
                break
        return moved

    def _affordable(self, options, parent, seconds):
        accumulation = options.get("accumulation", 1)
        added = accumulation - parent["options"].get("accumulation", 1)
        step_s = self._step_s(parent) + added * self._machine["micro_batch_s"]
        batch_s = self._seconds(options, parent["batches"], step_s) / parent["batches"]
        batches = min(self._most, SLACK[self.race] * seconds / batch_s)
        return max(2 * accumulation, round(batches))

    def _step_s(self, trial):
        return trial["forwards_per_step"] * self._machine["forward_s"]

    def _seconds(self, options, batches, step_s):
        steps = max(1, batches // options.get("accumulation", 1))
        micro_batch_s = self._machine["micro_batch_s"]
        return predicted_s(self._model, self._peer, options, steps, step_s, micro_batch_s)

    def call(self, options, batches, seed):
        workload = recipe(self._model, self.race, batches)
        return train, self._peer, workload, options, seed, self.race == "mid-curve"

    def note(self, options, budget, outcome):
        if trial := self._trial(options, budget, outcome):
            # A nearer measurement of the same options replaces an estimate.
            self.trials = [*(t for t in self.trials if t["options"] != options), trial]

    def _trial(self, options, budget, outcome):
        if not outcome or not isfinite(outcome["held_out_loss"]):
            return None
        trial = {"options": options, "budget": budget, "ran": outcome["batches_needed"]}
        trial["loss"] = round(outcome["held_out_loss"], 5)
        trial["forwards_per_step"] = round(outcome["forwards_per_step"], 2)
        return self._scored(trial)

    def after_final(self, at_once):
        """The best of many on one seed is partly lucky, and may be unstable on others."""
        result = self.result()
        count = FINALISTS[self._peer]
        leaders, rest = result["trials"][:count], result["trials"][count:]
        budgets = [round(FINAL_SLACK[self.race] * trial["batches"]) for trial in leaders]
        calls = {
            (place, seed): self.call(trial["options"], budgets[place], seed)
            for place, trial in enumerate(leaders)
            for seed in FINAL_SEEDS
        }
        outcomes, finalists = run_all(calls, at_once), []
        for place, first in enumerate(leaders):
            given = first["options"], budgets[place]
            runs = [first, *(self._trial(*given, outcomes[place, seed]) for seed in FINAL_SEEDS)]
            if all(runs):
                each_s = [run["estimated_s"] for run in runs]
                batches = round(geometric_mean(run["batches"] for run in runs))
                means = {"batches": batches, "estimated_s": round(geometric_mean(each_s), 2)}
                finalists.append(first | means | {"each_seed_s": each_s})
        return result | {"trials": sorted(finalists, key=lambda t: t["estimated_s"]) + rest}

    def _scored(self, trial):
        slope = max(LEAST_SLOPE, stored(self._model, "goals")["annealed"]["slope"])
        stretch = min(100, trial["loss"] / self._goal["loss"]) ** (1 / slope)
        stretch = max(stretch, 1 / MOST_CREDIT if self.race == "annealed" else 1.0)
        batches = min(self._most, round(trial["ran"] * stretch))
        seconds = self._seconds(trial["options"], batches, self._step_s(trial))
        seconds *= max(1.0, trial["ran"] * stretch / self._most)
        return trial | {"batches": batches, "estimated_s": float(f"{seconds:.4g}")}

    def result(self):
        ranked = sorted(self.trials, key=lambda trial: trial["estimated_s"])
        return {"micro_batch_s": round(self._machine["micro_batch_s"], 5), "trials": ranked}


def sweep(model, peer, races, at_once, seconds, out):
    machine, pairs, end = speed(model, at_once), Pairs(), time.monotonic() + seconds
    searches = [Search(model, peer, race, machine) for race in races]
    found = stored(model, peer) if (FOUND / f"{model}.{peer}.json").exists() else {}
    for search in searches:
        if search.race in found:
            search.go_on_from(found[search.race])
    turn = 0
    while time.monotonic() < end or pairs:
        while time.monotonic() < end and len(pairs) < at_once:
            search, turn = searches[turn % len(searches)], turn + 1
            options, batches = search.propose()
            pairs.start((search, options, batches), *search.call(options, batches, SEED))
        (search, options, batches), outcome = pairs.next_result()
        search.note(options, batches, outcome)
        found[search.race] = search.result()
        save(out / f"{model}.{peer}.json", found)
        best_s = min((trial["estimated_s"] for trial in search.trials), default=inf)
        print(model, peer, search.race, len(search.trials), best_s, file=sys.stderr, flush=True)
    for search in searches:
        found[search.race] = search.after_final(at_once)
        save(out / f"{model}.{peer}.json", found)


def save(path, found):
    """A trial on each line."""
    path.parent.mkdir(parents=True, exist_ok=True)
    partial = path.with_suffix(".partial")
    partial.write_text(json.dumps(found).replace('{"options"', '\n{"options"') + "\n")
    partial.replace(path)


def main(
    models: list[str],
    peer: Annotated[list[str] | None, typer.Option(help="Default: all three.")] = None,
    race: Annotated[list[str] | None, typer.Option(help="Default: both.")] = None,
    minutes: Annotated[float, typer.Option(help="For each model and peer.")] = 10,
    at_once: Annotated[int | None, typer.Option(help="Default: one for two cores.")] = None,
    only_goals: bool = False,
    out: Path = FOUND,
) -> None:
    if unknown := {*(peer or ())} - {*PEERS} | {*(race or ())} - {*RACES}:
        raise typer.BadParameter(f"{min(unknown)} is none of {', '.join(PEERS + RACES)}")
    at_once = at_once or max(1, len(os.sched_getaffinity(0)) // PODS)
    for model in models:
        if not (FOUND / f"{model}.goals.json").exists():
            find(model).held_out()
            found = goals(model, at_once)
            for folder in {FOUND, out}:
                save(folder / f"{model}.goals.json", found)
        for each in () if only_goals else peer or PEERS:
            sweep(model, each, race or RACES, at_once, 60 * minutes, out)


if __name__ == "__main__":
    torch.set_num_threads(1)
    typer.run(main)

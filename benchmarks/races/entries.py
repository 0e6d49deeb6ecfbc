"""One contender's part in a race on a spine of its own."""

import sys
from dataclasses import dataclass
from math import inf, log
from pathlib import Path

from cotune.lab.workloads.catalogue import find

from . import arena
from .contenders import checkout, cotune_options, is_ours
from .methods import EXACT
from .suite import PATIENCE, RACES, goal_of, swept
from .timing import own_share

# The search for the shortest schedule strides between these ratios, and ends when the goal lies
# between two schedules that are at most one stride apart.
LEAST_STRIDE, MOST_STRIDE = 1.1, 1.5
FEWEST_BATCHES = LEAST_STRIDE / (LEAST_STRIDE - 1)
LEAST_SLOPE = 0.02
STEP_TIMING_S = 8
SHORTEST_TIMED_STEP_S = 0.1
# What results keep of an outcome.
KEPT = ("reached", "held_out_loss", "batches_needed", "training_s", "median_step_s")
KEPT += ("settings", "kinds", "opening_s", "gave_up", "ended", "source")
# What a time and a loss are measured against: exchanging nothing, and stock DDP.
REFERENCES = {"alone": ("alone", {}), "exact": ("ddp", EXACT)}
# Stock DDP in each job's largest pod, with the same batch.
ONE_POD = "one-pod"


def say(text):
    print(text, file=sys.stderr, flush=True)


def kept(outcome):
    return {key: outcome[key] for key in KEPT if key in outcome}


@dataclass(frozen=True)
class Part:
    model: str
    seed: int
    # One of `RACES`, "own-share" or "step-time".
    race: str
    contender: str
    # What `timing.speed` measured on this machine.
    speed: dict
    # Keeps each of cotune's histories and logs, if given.
    out: Path | None = None

    @property
    def congested_rate(self):
        return own_share(self.model, self._recipe, self.speed["micro_batch_s"])

    @property
    def _recipe(self):
        return self.race if self.race in RACES else "annealed"

    def take(self):
        return {"own-share": self._own_share, "step-time": self._step_time}.get(
            self.race, self._race
        )()

    def _run(self, method, options, batches, congested=True):
        entry = arena.Entry(self.model, self._recipe, method, options, batches, self.seed)
        spine = arena.Spine.congested(self.congested_rate) if congested else arena.Spine()
        ran = arena.run([entry], spine, checkout(self.contender), self.out)
        (outcome,) = map(kept, ran.outcomes)
        say(f"  {self.model} {self.seed} {self.race} {self.contender}: {outcome}")
        return outcome

    def _cotune(self):
        compute_s = find(self.model).budget * self.speed["step_s"]
        return "cotune", cotune_options(self.contender, compute_s)

    def _race(self):
        goal, budget, runs = goal_of(self.model, self.race), find(self.model).budget, []
        if is_ours(self.contender):
            (method, options), guess = self._cotune(), budget
        else:
            winner = swept(self.model, self.contender, self.race)["trials"][0]
            method, options, guess = self.contender, winner["options"], winner["batches"]

        def run(batches):
            runs.append(self._run(method, options, batches))
            return runs[-1]

        if RACES[self.race].goal == "annealed":
            figures = shortest_schedule(run, goal, guess, PATIENCE * budget)
        else:
            outcome = run(PATIENCE * budget)
            figures = {"reached": outcome["reached"], "seconds": outcome["training_s"]}
            figures["batches"] = outcome["batches_needed"]
        figures["owners_compute_s"] = goal["batches"] * self.speed["step_s"]
        return figures | {"options": options, "runs": runs}

    def _own_share(self):
        """The owner's schedule, as it is. The link does not change the loss of stock DDP."""
        method, options = REFERENCES.get(self.contender) or self._cotune()
        outcome = self._run(method, options, find(self.model).budget, self.contender != "exact")
        figures = {"reached": finished(outcome), "seconds": outcome["training_s"]}
        return figures | {"loss": outcome["held_out_loss"], "options": options, "runs": [outcome]}

    def _step_time(self):
        """At 32 bits on a fast and idle spine, where only overhead shows."""
        micro_batch_s = self.speed["micro_batch_s"]
        accumulation = 1 + int(SHORTEST_TIMED_STEP_S / micro_batch_s)
        batches = accumulation * max(10, round(STEP_TIMING_S / micro_batch_s / accumulation))
        method, options = "ddp", EXACT | {"accumulation": accumulation}
        if is_ours(self.contender):
            method = "cotune"
            options = {"job": {"pin": [32, accumulation]}, "give_up_s": 10 * STEP_TIMING_S}
        outcome = self._run(method, options, batches, congested=False)
        return {"reached": True, "seconds": outcome["median_step_s"], "options": options}


def finished(outcome):
    """Whether a whole schedule was trained, to a finite loss."""
    return not outcome.get("gave_up") and outcome["held_out_loss"] < inf


def shortest_schedule(run, goal, batches, most, least=FEWEST_BATCHES):
    """Interpolates between the shortest that ends at the goal and the next shorter one.

    After a miss, the seconds are those of the longest run: the least that it could take.
    """
    ends = {}
    while len(ends) < 2:
        outcome = run(batches)
        loss = outcome["held_out_loss"] if outcome["held_out_loss"] < inf else inf
        gap, seconds = log(loss / goal["loss"]), outcome["training_s"]
        if outcome.get("gave_up") or (gap > 0 and (batches >= most or loss == inf)):
            return {"reached": False, "seconds": seconds, "batches": batches}
        if gap <= 0 and batches <= least:
            return {"reached": True, "seconds": seconds, "batches": batches}
        ends[gap <= 0] = gap, seconds, batches
        wanted = abs(gap) / max(LEAST_SLOPE, goal["slope"])
        stride = min(MOST_STRIDE, LEAST_STRIDE * (1 + wanted))
        batches = round(batches / stride) if gap <= 0 else min(most, round(batches * stride))
    (above, *short), (below, *long) = ends[False], ends[True]
    share = above / (above - below)
    seconds, batches = (a * (b / a) ** share for a, b in zip(short, long, strict=True))
    return {"reached": True, "seconds": seconds, "batches": round(batches)}

"""A made-up model, as a scenario for the simulator or as a stream of measurements."""

import math
import random
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from cotune.core.configuration import Configuration, Setting
from cotune.core.jobs import FleetSpec, JobSpec, LinkSpec
from cotune.core.measurements import Measurement, Signals, Transfer
from cotune.history.results import results
from cotune.history.results.timeline import Timeline
from cotune.lab.scenario.generator import write_toml
from cotune.lab.scenario.loading import load
from cotune.lab.scenario.recording import Run
from cotune.lab.scenario.recording_csv import write_recording
from cotune.lab.simulator.simulation import simulate
from cotune.tuning.learning.knowledge import Knowledge
from cotune.tuning.levers import Levers
from cotune.tuning.policies import make_policy
from cotune.tuning.policy import JobView

FLEET = FleetSpec((LinkSpec(0, 12.5e9), LinkSpec(1, 12.5e9)))
OFFERED = tuple(Setting(float(b), a) for b in (32, 8, 4, 2, 1, 0.5) for a in (1, 2, 4, 8, 16))


def loss_at(progress):
    return 1.5 + 4 / math.sqrt(1 + 30 * progress)


def codec_error(bits):
    return 1.7 / (4**bits - 1)


class Model(NamedTuple):
    """Reaches its target, at progress 1, in steps x (1 + critical / accumulation) x cost(bits)."""

    steps: float = 60
    critical: float = 8
    cost: Callable = lambda bits: 1 + 0.25 * codec_error(bits)
    # The noise scale reported, over the true one.
    honesty: float = 1.0
    # The progress at which a setting stalls, and at which it diverges.
    stalls: Callable = lambda setting: math.inf
    diverges: Callable = lambda setting: math.inf

    def needed(self, setting):
        return self.steps * (1 + self.critical / setting.accumulation) * self.cost(setting.bits)

    def run(self, setting):
        needed, cliff = self.needed(setting), self.diverges(setting)
        end = math.ceil(needed * min(cliff, 1.2))
        steps = np.unique(np.ceil(1 + (end - 1) * np.linspace(0, 1, 50) ** 1.5)).tolist()
        return Run(
            setting,
            tuple(steps),
            tuple(loss_at(min(step / needed, self.stalls(setting))) for step in steps),
            (self.critical * self.honesty,) * len(steps),
            (codec_error(setting.bits),) * len(steps),
            end + 1 if cliff < 1.2 else math.inf,
        )


def play(folder, policy="joint", model=None, loads=((0, 0.9),), jobs=({},), faults=(), **network):
    """Simulate groups of jobs. Returns the results and each job's timeline."""
    write_recording(folder / "toy.csv", map((model or Model()).run, OFFERED))
    job = {"workers": 32, "gradient": "1.5 GB", "compute": "300 ms", "compute_jitter": 0.03}
    job |= {"recording": "toy.csv", "target_loss": round(loss_at(1), 4)}
    tables = [
        ("", {"name": "toy", "seed": 1}),
        ("[network]", {"pods": 2, "spine": "100 Gb/s"} | network),
        ("[[background]]", {"load": [[f"{at} s", share] for at, share in loads]}),
        *(("[[faults]]", fault) for fault in faults),
        *(("[[jobs]]", job | {"name": "abc"[index]} | keys) for index, keys in enumerate(jobs)),
    ]
    write_toml(folder / "toy.toml", tables)
    events = simulate(load(folder / "toy.toml"), policy)
    outcome = results(events)
    assert outcome.geomean_s and not outcome.violations
    return outcome, Timeline.of(events).jobs


def settings_of(job):
    return [step.measurement.setting for step in job.steps]


def spec(name="job", **changes):
    usual = {"offered": OFFERED, "default": Setting(32.0, 1), "gradient_bytes": 1_500_000_000}
    usual["harmless"] = tuple(s for s in changes.get("offered", OFFERED) if s.bits >= 4)
    return JobSpec(name=name, **usual | {"pod_sizes": {0: 8, 1: 8}, "target_loss": 2.2} | changes)


class Student:
    """A job that trains under settings of the test's choosing, watched by the learning code."""

    held_out_gap = None

    def __init__(self, model, noise=0.02, knowledge=None, seed=0, **changes):
        self.knowledge = knowledge or Knowledge(Levers())
        self.belief = self.knowledge.admit(spec(**changes), None)
        self.model, self.noise, self.random = model, noise, random.Random(seed)
        self.progress, self.step, self.seconds = 0.0, 0, 0.0

    def train(self, setting, until=math.inf, steps=math.inf, rate=None):
        last = self.step + steps
        while self.progress < until and self.step < last:
            if self.progress < self.model.stalls(setting):
                self.progress += (1 if rate is None else rate) / self.model.needed(setting)
            self._report(setting, rate)
            self.knowledge.learn()
            if self.belief.staleness >= 1:
                self.belief.outlook()

    def steps_over(self, setting, base):
        """The belief's ratio of the steps that two settings need."""
        log_steps, index = self.belief.outlook().log_rounds, self.belief.grid.index
        return math.exp(log_steps[index[setting]] - log_steps[index[base]])

    def _report(self, setting, rate):
        compute_s = 0.3 * setting.accumulation
        self.step, self.seconds = self.step + 1, self.seconds + compute_s
        loss = self.random.gauss(loss_at(self.progress), self.noise / setting.accumulation**0.5)
        held_out = self.held_out_gap and loss + self.held_out_gap
        noise_scale = self.model.critical * self.model.honesty
        signals = Signals(loss, noise_scale, (), rate, held_out_loss=held_out)
        name = self.belief.spec.name
        step = Measurement(name, 1, self.step, 1, setting, compute_s, compute_s, 0, (), signals)
        self.belief.observe(step)


class Bench:
    """A policy whose decisions all take effect at once."""

    def __init__(self, *specs):
        self.policy, self.views = make_policy("joint", FLEET), {}
        self.step_s = 0.0
        for each in specs:
            self.policy.admit(0.0, each, None)
            opening = self.policy.start(0.0, each.name, "first", 0, self.views)
            configuration = Configuration(
                each.name, 1, 1, 1, opening.setting, opening.grant, None, opening.risky
            )
            self.views[each.name] = JobView(each, configuration)

    def step(self, signals, seconds_a_bit=0.0):
        for name, view in self.views.items():
            view.step, setting = view.step + 1, view.current.setting
            busy_s = 0.1 + seconds_a_bit * setting.bits
            compute_s, transfers = (
                0.3 * setting.accumulation,
                (Transfer(0, int(busy_s * 1e9), busy_s),),
            )
            self.step_s = compute_s + busy_s
            times = self.step_s, compute_s, 0.0
            step = Measurement(name, 1, view.step, 1, setting, *times, transfers, signals(name))
            self.policy.observe_step(view.step, step)
        decisions = self.policy.plan(view.step, self.views)
        self.before = {name: view.current for name, view in self.views.items()}
        for each in decisions:
            self.views[each.job].current = Configuration(
                each.job, 1, 1, 1, each.setting, each.grant, None, each.risky
            )
        return decisions

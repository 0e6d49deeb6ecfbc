"""The outside peers of benchmarks/peers.py: a broken rival would flatter every figure."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

BENCHMARKS = Path(__file__).parents[1] / "benchmarks"
DILOCO = {"period": 4, "flight": 0.5, "fragments": 4, "bits": 4, "merge": "keep"}
DILOCO |= {"outer_rate": 0.7, "momentum": 0.5, "judged": "own"}
PLAIN = {"period": 1, "flight": 0, "bits": 32, "outer_rate": 1, "momentum": 0}
ENTRANTS = {
    "alone": ("alone", {}),
    "averaging": ("post-local", {"period": 1}),
    "plain diloco": ("diloco", DILOCO | PLAIN),
    "plain diloco in 4 bits": ("diloco", DILOCO | PLAIN | {"bits": 4}),
    "ddp": ("ddp", {"hook": "powersgd:4", "accumulation": 2, "nesterov": True}),
    "post-local": ("post-local", {"period": 4}),
    "diloco": ("diloco", DILOCO),
    "the paper's diloco": ("diloco", DILOCO | {"merge": "mix", "judged": "shared"}),
}
# In a process of its own, as the pairs are forked, which pytest's threads would not survive.
SCRIPT = """
import json, sys
from peers_methods import train
from peers_pairs import run_all
from peers_suite import annealed
import torch._dynamo

workload = annealed("tiny-lm", 60)
calls = {n: (train, m, workload, o, 0, False) for n, (m, o) in json.loads(sys.argv[1]).items()}
print(json.dumps({n: outcome["held_out_loss"] for n, outcome in run_all(calls, 1).items()}))
"""


@pytest.fixture(scope="module")
def losses():
    command = [sys.executable, "-c", SCRIPT, json.dumps(ENTRANTS)]
    environment = os.environ | {"OMP_NUM_THREADS": "1"}
    return json.loads(subprocess.check_output(command, cwd=BENCHMARKS, env=environment))


@pytest.fixture
def races(monkeypatch):
    monkeypatch.syspath_prepend(BENCHMARKS)
    return __import__("peers_races")


def test_every_peer_trains_and_diloco_without_its_tricks_is_plain_averaging(losses):
    assert max(losses.values()) < 3.1  # From 5.5.
    assert losses["plain diloco"] == pytest.approx(losses["averaging"], abs=1e-4)
    assert losses["plain diloco in 4 bits"] == pytest.approx(losses["averaging"], abs=1e-2)
    assert losses["alone"] != pytest.approx(losses["averaging"], abs=1e-2)


@pytest.mark.parametrize("guess", [300, 990, 2500])
def test_the_shortest_schedule_is_found_from_either_side(races, guess):
    def run(batches):
        return {"held_out_loss": 1 + 1000 / batches, "training_s": batches / 10}

    found = races.shortest_schedule(run, {"loss": 2, "slope": 0.3}, guess, most=4000)
    assert found["reached"] and found["seconds"] == pytest.approx(100, rel=0.02)
    assert not races.shortest_schedule(run, {"loss": 1.1, "slope": 0.3}, guess, 4000)["reached"]


def test_a_miss_by_joint_gives_no_ratio_and_machines_are_compared_by_their_speed(races):
    def entry(model, contender, seconds, micro_batch_s=1, reached=True):
        return locals() | {"race": "mid-curve"}

    entries = [entry("a", "joint", 10), entry("a", "ddp", 60, 2), entry("a", "diloco", 20)]
    result = races.summary(entries)
    assert result["ddp_over_joint"] == pytest.approx(3, rel=1e-3)
    assert result["best_peer_over_joint"] == pytest.approx(2, rel=1e-3)
    entries += [entry("b", "joint", 1, reached=False), entry("b", "ddp", 9)]
    assert races.summary(entries)["ddp_over_joint"] is None

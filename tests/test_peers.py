"""The peers and the fleet of benchmarks/races: a broken rival would flatter every figure."""

import json
import os
import subprocess
import sys
from argparse import ArgumentTypeError
from math import inf
from pathlib import Path

import pytest
import torch

from benchmarks.races import contenders, fleet, sparseloco, suite
from benchmarks.races.entries import shortest_schedule
from benchmarks.races.ratios import summary
from benchmarks.races.timing import gradient_bytes
from cotune.core.errors import InputError
from cotune.lab.workloads.catalogue import find

BENCHMARKS = Path(__file__).parents[1] / "benchmarks"
DILOCO = {"period": 4, "flight": 0.5, "fragments": 4, "bits": 4, "merge": "keep"}
DILOCO |= {"outer_rate": 0.7, "momentum": 0.5, "judged": "own"}
PLAIN = {"period": 1, "flight": 0, "bits": 32, "outer_rate": 1, "momentum": 0}
SPARSE = {"period": 4, "kept": 256, "decay": 0.95, "outer_rate": 1, "flight": 0, "judged": "shared"}
ENTRANTS = {
    "alone": ("alone", {}),
    "averaging": ("post-local", {"period": 1}),
    "plain diloco": ("diloco", DILOCO | PLAIN),
    "plain diloco in 4 bits": ("diloco", DILOCO | PLAIN | {"bits": 4}),
    "ddp": ("ddp", {"hook": "powersgd:4", "accumulation": 2, "nesterov": True}),
    "post-local": ("post-local", {"period": 4}),
    "diloco": ("diloco", DILOCO),
    "the paper's diloco": ("diloco", DILOCO | {"merge": "mix", "judged": "shared"}),
    "sparseloco": ("sparseloco", SPARSE),
    "exact": ("ddp", {"hook": "fp32"}),
    "in passes": ("ddp", {"hook": "fp32", "passes": 3}),
}
ON_FOUR_PODS = ("averaging", "plain diloco", "plain diloco in 4 bits")
# In a process of its own, as the ranks are forked, which pytest's threads would not survive.
SCRIPT = """
import json, sys
from races.groups import run_all
from races.methods import train
from races.suite import annealed
import torch._dynamo

entrants, pods, batches = json.loads(sys.argv[1])
workload = annealed("tiny-lm", batches)
calls = {n: (train, m, workload, o, 0, False) for n, (m, o) in entrants.items()}
print(json.dumps({n: outcome["held_out_loss"] for n, outcome in run_all(calls, 1, pods).items()}))
"""


def trained(names, pods, batches):
    told = json.dumps([{name: ENTRANTS[name] for name in names}, pods, batches])
    environment = os.environ | {"OMP_NUM_THREADS": "1"}
    command = [sys.executable, "-c", SCRIPT, told]
    return json.loads(subprocess.check_output(command, cwd=BENCHMARKS, env=environment))


def test_every_peer_trains_and_diloco_without_its_tricks_is_plain_averaging():
    losses = trained(ENTRANTS, pods=2, batches=60)
    assert max(losses.values()) < 3.1  # From 5.5.
    assert losses["plain diloco"] == pytest.approx(losses["averaging"], abs=1e-4)
    assert losses["plain diloco in 4 bits"] == pytest.approx(losses["averaging"], abs=1e-2)
    assert losses["in passes"] == pytest.approx(losses["exact"], abs=1e-4)
    assert losses["alone"] != pytest.approx(losses["averaging"], abs=1e-2)


def test_on_four_pods_too_diloco_without_its_tricks_is_plain_averaging():
    losses = trained(ON_FOUR_PODS, pods=4, batches=20)
    assert losses["averaging"] < 5  # From 5.5.
    assert losses["plain diloco"] == pytest.approx(losses["averaging"], abs=1e-4)
    assert losses["plain diloco in 4 bits"] == pytest.approx(losses["averaging"], abs=1e-2)


@pytest.mark.parametrize("kept", [8, 128, 1024])
def test_sparseloco_sends_the_largest_values_in_the_bytes_that_it_is_timed_by(kept):
    chunks = torch.randn(3, sparseloco.CHUNK, generator=torch.Generator().manual_seed(0))
    payload = sparseloco.encode(chunks, kept)
    assert payload.nbytes == sparseloco.payload_bytes(chunks.numel(), kept)
    largest = chunks * (chunks.abs() >= chunks.abs().topk(kept).values[:, -1:])
    decoded = sparseloco.decode(payload, kept)
    assert torch.equal(decoded.sign(), largest.sign())
    assert (decoded - largest).norm() < 0.16 * largest.norm()


@pytest.mark.parametrize("guess", [300, 990, 2500])
def test_the_shortest_schedule_is_found_from_either_side(guess):
    def run(batches):
        return {"held_out_loss": 1 + 1000 / batches, "training_s": batches / 10}

    found = shortest_schedule(run, {"loss": 2, "slope": 0.3}, guess, most=4000)
    assert found["reached"] and found["seconds"] == pytest.approx(100, rel=0.02)
    assert not shortest_schedule(run, {"loss": 1.1, "slope": 0.3}, guess, 4000)["reached"]


def test_a_miss_by_joint_gives_no_ratio_and_machines_are_compared_by_their_speed():
    def entry(model, contender, seconds, micro_batch_s=1, reached=True):
        return locals() | {"race": "mid-curve"}

    entries = [entry("a", "joint", 10), entry("a", "ddp", 60, 2), entry("a", "diloco", 20)]
    result = summary(entries)
    assert result["ddp_over_joint"] == pytest.approx(3, rel=1e-3)
    assert result["best_peer_over_joint"] == pytest.approx(2, rel=1e-3)
    entries += [entry("b", "joint", 1, reached=False), entry("b", "ddp", 9)]
    assert summary(entries)["ddp_over_joint"] is None


def test_in_a_fleet_a_schedule_is_lengthened_but_never_shortened():
    def run(batches):
        return {"held_out_loss": 1 + 1000 / batches, "training_s": batches / 10}

    for budget, needed in ((700, 1000), (1500, 1500)):
        found = shortest_schedule(run, {"loss": 2, "slope": 0.3}, budget, 9000, least=budget)
        assert found["batches"] == pytest.approx(needed, rel=0.02)


def test_the_own_share_race_gives_the_mean_time_and_the_worst_loss():
    def entry(model, contender, seconds, loss, reached=True):
        return locals() | {"race": "own-share", "micro_batch_s": 1}

    entries = [entry(model, "alone", 10, 9) for model in "ab"]
    entries += [entry(model, "exact", 50, 2) for model in "ab"]
    entries += [entry("a", "joint", 10, 2.2)]
    result = summary([*entries, entry("b", "joint", 40, 2)])
    assert result["own_share_joint_over_compute"] == pytest.approx(2)
    assert result["own_share_joint_worst_loss_over_ddp"] == pytest.approx(1.1)
    gave_up = summary([*entries, entry("b", "joint", 300, 2, reached=False)])
    assert gave_up["own_share_joint_over_compute"] is None


def fleet_run(contender, times, losses=(1, 2), **more):
    pairs = zip(times, losses, strict=True)
    jobs = [{"training_s": seconds, "held_out_loss": loss} | more for seconds, loss in pairs]
    return {"contender": contender, "jobs": [{"pod_sizes": (1, 1)} | job for job in jobs]}


OTHERS = [fleet_run("exact", (0, 0)), fleet_run("alone", (10, 40))]
OTHERS += [fleet_run("ddp", (90, 90)), fleet_run("diloco", (60, 60))]
HEADLINES = ("joint_over_compute", "worst_loss_over_ddp", "best_peer_over_joint")


def test_a_fleets_figures_pair_each_job_with_its_own_loss_under_ddp():
    result = fleet.figures([*OTHERS, fleet_run("joint", (20, 80), (1.01, 1.9))])
    assert [result[name] for name in HEADLINES] == pytest.approx([2, 1.01, 1.5])


@pytest.mark.parametrize(
    "joint",
    [
        fleet_run("joint", (20, 80), gave_up=True),
        fleet_run("joint", (20, 80), (1, inf)),
        {"contender": "joint", "error": "a worker failed"},
    ],
)
def test_a_fleet_that_cotune_did_not_finish_gives_no_figure(joint):
    result = fleet.figures([*OTHERS, joint])
    assert [result[name] for name in HEADLINES] == [None] * 3


def test_one_pod_is_charged_only_for_its_own_workers():
    kinds = {"summed": {"steps": 1}, "streamed": {"steps": 3}}
    runs = [fleet_run("one-pod", (20, 80), pod_sizes=(1,))]
    result = fleet.figures([*OTHERS, *runs, fleet_run("default", (22, 88), kinds=kinds)])
    ours, theirs = (result["contenders"][name] for name in ("default", "one-pod"))
    assert result["default_over_one_pod"] == pytest.approx(1.1)
    assert ours["worker_hours"] / theirs["worker_hours"] == pytest.approx(2.2)
    assert ours["kinds"] == {"streamed": 0.75, "summed": 0.25}


def test_a_peer_whose_run_failed_does_not_leave_a_worse_one_as_the_best():
    runs = [*OTHERS, {"contender": "post-local", "error": ""}, fleet_run("joint", (20, 80))]
    assert fleet.figures(runs)["best_peer_over_joint"] is None


def test_a_fleets_spine_carries_every_gradient_in_twelve_micro_batches():
    speeds = {"tiny-lm": {"micro_batch_s": 0.05}}
    rate = fleet.Fleet(["tiny-lm"] * 3, 1, speeds).rate
    assert 3 * gradient_bytes("tiny-lm") / rate == pytest.approx(12 * 0.05)


@pytest.mark.parametrize("model", suite.named(["assorted", "unseen"]))
def test_a_race_keeps_an_owners_annealed_recipe(model):
    assert suite.recipe(model, "annealed", find(model).budget) == find(model)


def test_joint_gives_its_job_no_option_but_a_tolerance_and_those_named():
    assert contenders.cotune_options("joint@/a+b=c", 1)["job"] == {"tolerance": 0.02}
    given = contenders.cotune_options(contenders.checked("fixed:2:1:8+family=a+weight=0.5"), 1)
    assert given["job"] == {"pin": [2, 1, 8], "family": "a", "weight": 0.5}


@pytest.mark.parametrize("text", ["jolt", "joint+weight", "fixed:2", "ddp+a=1", "joint@{unbuilt}"])
def test_what_is_no_contender_is_refused(text, tmp_path):
    (tmp_path / "src/cotune/codecs").mkdir(parents=True)
    with pytest.raises(ArgumentTypeError):
        contenders.checked(text.format(unbuilt=tmp_path))


def test_a_peer_that_is_not_swept_does_not_race():
    with pytest.raises(InputError, match="sweep tiny-lm --peer diloco --race scarce"):
        contenders.with_peers(["peers", "joint"], ["tiny-lm"], "scarce")

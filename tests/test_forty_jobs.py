"""The forty-job fleet's scenario and figures: a slip in either would flatter the tuner."""

from collections import Counter

import pytest
from torch.utils.data import DataLoader

from benchmarks.races import forty_runs
from benchmarks.races.forty import MODELS, Forty
from benchmarks.races.forty_figures import figures
from benchmarks.races.forty_parts import label
from benchmarks.races.timing import gradient_bytes
from cotune.lab.scenario.loading import load
from cotune.lab.workloads.catalogue import find
from cotune.torch import Job
from cotune.tuning.policies import make_policy

FLEET = Forty(list(MODELS["seen"]), seed=1)
MIXED = Forty(FLEET.models, seed=1, mixed=True)
PAIR = Forty(["gru-waves"], seed=1, size=2)


def test_the_fleet_is_uneven_and_comes_in_bursts():
    jobs = FLEET.jobs
    assert len({job.model for job in jobs}) == 10 and len({job.seed for job in jobs}) == 40
    assert Counter(job.pod_sizes for job in jobs) == {(1, 1): 36, (4, 4): 4}
    assert Counter(job.arrives_s for job in jobs) == {50: 16, 70: 12, 95: 12}
    assert min(job.micro_batch_s for job in jobs) == 0.25


@pytest.mark.parametrize("scarce, micro_batches", [(False, 12), (True, 96)])
def test_the_spine_keeps_larkspurs_ratio_of_bytes_to_compute(scarce, micro_batches):
    fleet = Forty(FLEET.models, 1, scarce)
    flood = sum(gradient_bytes(job.model) / job.micro_batch_s for job in fleet.jobs)
    assert flood / fleet.spine.rate == pytest.approx(micro_batches)
    times, loads = zip(*fleet.spine.loads, strict=True)
    assert list(times) == sorted(set(times)) and (min(loads), max(loads)) == (0.4, 0.95)


def test_the_mixed_fleet_has_its_stated_terms_and_pods():
    jobs = MIXED.jobs
    terms = {"exact": 14, "batch": 8, "coded": 6, "tolerance": 6, "target": 6}
    layouts = {(1, 1, 1, 1): 10, (3, 1): 8, (4, 4): 4, (1, 1): 18}
    assert Counter(job.terms for job in jobs) == terms
    assert Counter(job.pod_sizes for job in jobs) == layouts
    assert [job.model for job in jobs] == [job.model for job in FLEET.jobs]


@pytest.mark.parametrize("fleet", [FLEET, MIXED])
def test_the_simulator_gets_the_same_fleet(tmp_path, fleet):
    scenario = load(fleet.replayed(tmp_path))
    assert scenario.network.spine == pytest.approx(fleet.spine.rate, rel=1e-4)
    assert scenario.backgrounds[0].points == fleet.spine.loads
    told = [(job.arrives_s, dict(enumerate(job.pod_sizes)), job.has_budget) for job in fleet.jobs]
    assert [(job.start, job.pod_sizes, bool(job.max_steps)) for job in scenario.jobs] == told


def test_a_list_of_fixed_settings_keeps_to_each_owners_terms(tmp_path):
    scenario, taken = load(MIXED.replayed(tmp_path)), set()
    name = "fixed:0.125:1:split/0.35:1:split/2.7:1/16:4/32:1:mirror"
    policy = make_policy(name, scenario.fleet(name))
    for member, job in zip(MIXED.jobs, scenario.jobs, strict=True):
        policy.admit(0.0, job.spec(), None)
        if member.pod_sizes == (1, 1):
            taken.add((member.terms, label(policy.assess(job.name)[0].setting)))
    assert dict(taken) == {
        "exact": "32mx1",
        "batch": "16x4",
        "coded": "2.7x1",
        "tolerance": "0.35sx1",
        "target": "0.125sx1",
    }


def test_one_pod_spreads_a_jobs_compute_over_its_largest_pod():
    known = [{"batches": 9, "padding_s": {"2": 0.2, "4": 0.2, "8": 0.2}}] * MIXED.size
    for job, entry in zip(MIXED.jobs, forty_runs.entries(MIXED, "one-pod", known, 60), strict=True):
        assert entry.layout == (max(job.pod_sizes),) and entry.padding_s <= 0.2
        slept_s = entry.workers * entry.options["passes"] * entry.padding_s
        assert slept_s == pytest.approx(job.workers * 0.2)


def test_a_simulated_job_gets_the_terms_of_a_live_one(tmp_path):
    def terms(spec):
        return spec.finite, spec.averages, spec.tolerance, spec.heeded, spec.least_fitting_bits

    workload = find("gru-waves").steady()
    optimizer, scheduler = workload.scheduled_optimizer(model := workload.model())
    given = {"scheduler": scheduler, "held_out_target": 1.0, "max_accumulation": 16}
    live = Job(model, optimizer, DataLoader(range(9), shuffle=True), **given)._spec
    replayed = load(PAIR.replayed(tmp_path)).jobs[0]
    assert replayed.rate == "unknown"
    assert terms(replayed.spec()) == terms(live.placed(replayed.pod_sizes))


def test_contenders_differ_only_in_their_method():
    known = [{"batches": 9, "padding_s": {"2": 0.2}}] * 2
    given = [forty_runs.entries(PAIR, name, known, 60) for name in ("joint", "diloco", "alone")]
    assert len({tuple(it._replace(method="", options=None) for it in each) for each in given}) == 1
    assert given[0][0].options["job"] == {"mirror": True, "max_accumulation": 16}


def run(contender, *times, reached=True):
    return {"contender": contender, "jobs": [{"training_s": s, "reached": reached} for s in times]}


RUNS = [run("alone", 10, 40), run("precision-only", 60, 60), run("diloco", 30, 30)]
RUNS += [run("fixed:1:1", 50, 50), run("fixed:2:1", 80, 80)]
RATIOS = ["joint_over_compute", "single_knob_over_joint"]
RATIOS += ["best_fixed_over_joint", "best_peer_over_joint"]


def test_each_figure_takes_the_best_of_its_rivals():
    stopped = run("accumulation-only", 99, 99, reached=False)
    found = figures(PAIR, [*RUNS, stopped, run("joint", 40, 40)])
    assert [found[name] for name in RATIOS] == pytest.approx([2, 1.5, 1.25, 0.75])
    joint = found["contenders"]["joint"]
    assert joint["worst_job_over_compute"] == 4
    assert joint["worker_hours"] == pytest.approx(160 / 3600)


def test_a_fleet_that_joint_did_not_finish_gives_no_figure():
    runs = [*RUNS, run("accumulation-only", 99, 99), run("joint", 9, 9, reached=False)]
    assert [figures(PAIR, runs)[name] for name in RATIOS] == [None] * 4


@pytest.mark.parametrize(
    "rival",
    [
        [],
        [run("accumulation-only", 50, 50, reached=False)],
        [{"contender": "accumulation-only", "error": "a worker failed"}],
    ],
)
def test_a_rival_that_might_have_been_better_leaves_no_figure(rival):
    assert figures(PAIR, [*RUNS, *rival, run("joint", 40, 40)])["single_knob_over_joint"] is None

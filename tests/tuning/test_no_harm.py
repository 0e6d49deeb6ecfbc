"""No harm by default: a script's own options, under the real controller and lead."""

import math
import random
from collections import Counter
from functools import partial
from types import MappingProxyType

import pytest
import torch
from msgspec.structs import replace
from torch.optim.lr_scheduler import ConstantLR, CosineAnnealingLR, LambdaLR, LinearLR, SequentialLR
from torch.utils.data import DataLoader

from cotune.controller.core.work import Pin
from cotune.core.configuration import FINE_BOUND, SAFE_BITS, SAFE_BOUND, Setting
from cotune.core.harm import Doubt
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.core.measurements import LinkSample, Measurement, Parts, Signals, Transfer
from cotune.torch import Job
from cotune.tuning.policies import make_policy
from cotune.tuning.policy import LONGEST_TRIAL_S, Decision
from cotune.worker.core.round_health import Health
from cotune.worker.core.spine_wait import SpineWait
from tests.controller.core.world import BAD, FAST, OPEN, SAFE, WHY, Runner, World
from tests.pytorch.toys import Line

TWO_PODS, ONE_POD = {0: 1, 1: 1}, {0: 2}
MICRO_BATCH_S, GRADIENT_BYTES = 0.25, 4_000_000
# The time that a gradient takes to cross at 32 bits.
IDLE_S, CONGESTED_S = 0.002, 40.0
CAUTIOUS = {"min_bits": SAFE_BITS}
ANY_BATCH = {"target_loss": 1.01, "min_bits": 4, "max_local_steps": 1, "max_accumulation": 32}


def declared(pods=TWO_PODS, scheduler=False, shuffle=True, **options):
    """What a script with these options tells the controller."""
    model = Line((1000, GRADIENT_BYTES // 4000))
    optimizer = torch.optim.AdamW(model.parameters())
    if scheduler:
        schedule = CosineAnnealingLR(optimizer, 100)
        options["scheduler"] = None if scheduler == "kept by the script" else schedule
    return Job(model, optimizer, DataLoader(range(400), 4, shuffle), **options)._spec.placed(pods)


class Run:
    """A job under `joint`, whose gradient is so noisy that a larger batch always looks good."""

    monitored = True
    # Bytes a second that its monitors see other tenants send.
    others = 0.0
    # What the workers have seen of the rate.
    seen = MappingProxyType({})

    def __init__(self, spec, crossing_s, bad_share=0.0, seed=0, slowdown=None):
        self.capacity = GRADIENT_BYTES / crossing_s
        fleet = FleetSpec(tuple(LinkSpec(pod, self.capacity) for pod in (0, 1)))
        self.world = World(fleet, make_policy=lambda: make_policy("joint", fleet))
        self.job = Runner(self.world, spec)
        self.world.runners.append(self.job)
        self.job.request()
        self.world.settle()
        self.health = Health(spec.default.accumulation)
        self.slowdown = slowdown
        self.bad_share, self.random = bad_share, random.Random(seed)
        self.steps, self.batches, self.snapshots = [], 0, 0

    def train(self, steps, floor=0.0):
        world, job = self.world, self.job
        for _ in range(steps):
            step = self._measure(floor)
            self.steps.append(step)
            world.now += step.step_s
            self.snapshots += job.commit(step, every=1e9)
            assert self.health.diverged(step) is None
            for pod in (0, 1) * self.monitored:
                world.controller.link_sample(world.now, LinkSample(pod, 1.0, self.others, 0.0))
            world.settle()
            world.tick()
            world.settle()
        return [step.setting for step in self.steps]

    def _measure(self, floor):
        spec, ran = self.job.spec, self.job.configuration
        bits, accumulation = ran.setting.bits, ran.setting.accumulation
        sent = round(GRADIENT_BYTES * bits / 32) * (len(spec.pod_sizes) > 1)
        compute_s, busy_s = MICRO_BATCH_S * accumulation, sent / self.capacity
        bad = any(self.random.random() < self.bad_share for _ in range(2 * accumulation))
        slowdown = self.slowdown and self.slowdown * (bits < 4)
        self.batches += accumulation * (not bad) * math.exp(-(slowdown or 0))
        loss = max(1 + 40 / (100 + self.batches) ** 0.5, floor) + self.random.gauss(0, 0.002)
        signals = Signals(None) if bad else Signals(loss, 500.0, **self.seen)
        where = spec.name, ran.generation, self.job.step_number, ran.version, ran.setting
        transfers = (Transfer(0, sent, busy_s),) if sent else ()
        return Measurement(*where, compute_s + busy_s, compute_s, 0, transfers, signals, bad)


FINITE = [
    {"scheduler": True},
    {"epochs": 50},
    {"max_samples": 10**6},
]
streaming_or_not = pytest.mark.parametrize("word", [{}, {"tolerance": 0.02}], ids=list)


@pytest.mark.parametrize("target", [None, 1.1])
@pytest.mark.parametrize("schedule", FINITE, ids=lambda options: next(iter(options)))
@pytest.mark.parametrize(
    ("word", "expected"),
    [
        ({}, Setting(16, 2)),
        (CAUTIOUS, Setting(SAFE_BITS, 2)),
        ({"tolerance": 0.02}, Setting(0.35, 2, landing="split")),
    ],
)
def test_a_finite_schedule_keeps_its_batch_and_streams_only_if_asked(
    schedule, target, word, expected
):
    run = Run(declared(accumulation=2, target_loss=target, **schedule, **word), CONGESTED_S)
    assert set(run.train(40)) == {expected}


@pytest.mark.parametrize(
    ("word", "least"), [({}, 16), (CAUTIOUS, SAFE_BITS), ({"tolerance": 0.02}, 0.35)]
)
def test_a_budget_far_beyond_the_target_is_still_a_budget(word, least):
    run = Run(declared(max_steps=10**6, target_loss=1e-6, **word), CONGESTED_S)
    assert min(each.bits for each in run.train(300)) == least


def is_cautious(setting):
    is_safe = setting.form == "cautious" and 0 < setting.bound <= SAFE_BOUND
    return not setting.streams and (is_safe or setting.bits >= 16)


@pytest.mark.parametrize("crossing_s", [0.1, CONGESTED_S, 1000 * CONGESTED_S])
def test_a_cautious_default_never_streams_or_leaves_its_bound_and_a_plateau_is_no_stall(
    monkeypatch, crossing_s
):
    monkeypatch.setattr("cotune.core.terms.CAUTIOUS_BY_DEFAULT", True)
    run = Run(declared(epochs=50), crossing_s)
    settings = run.train(700, floor=4.0)
    assert all(map(is_cautious, settings)) and settings[-1].form and not run.snapshots


@pytest.mark.parametrize("pods", [2, 4, 8])
def test_no_evidence_takes_a_job_with_no_option_past_floats(pods):
    spec = declared(dict.fromkeys(range(pods), 1), epochs=50)
    permitted = {each for each in spec.offered if spec.permits(each, "evidence")}
    assert permitted == {Setting(32, 1), Setting(16, 1)}


@pytest.mark.parametrize("pods", [2, 4, 8])
def test_no_evidence_takes_a_cautious_job_past_the_safe_bound(pods):
    spec = declared(dict.fromkeys(range(pods), 1), epochs=50, **CAUTIOUS)
    permitted = [each for each in spec.offered if spec.permits(each, "evidence")]
    assert set(permitted) == {Setting(bits, 1) for bits in (32, 16, 8, 5, SAFE_BITS)}


@pytest.mark.parametrize(
    ("kind", "options", "bound"),
    [
        ("SGD", {}, FINE_BOUND),
        ("ASGD", {}, FINE_BOUND),
        ("RMSprop", {}, SAFE_BOUND),
        ("Muon", {}, 0),
        ("Adam", {"betas": (0.95, 0.999)}, SAFE_BOUND),
        ("Adam", {"betas": (0.98, 0.999)}, FINE_BOUND),
        ("SGD", {"momentum": 0.9}, FINE_BOUND),
        ("RMSprop", {"momentum": 0.5}, FINE_BOUND),
        ("Adamax", {}, FINE_BOUND),
        ("Adadelta", {}, FINE_BOUND),
        ("Adam", {"eps": 1e-5}, SAFE_BOUND),
        ("Adam", {"eps": 1e-3}, FINE_BOUND),
        ("Adagrad", {"initial_accumulator_value": 0.1}, FINE_BOUND),
        ("Adafactor", {}, 0),
    ],
)
def test_the_bound_follows_what_the_optimizer_is_known_to_bear(monkeypatch, kind, options, bound):
    if not hasattr(torch.optim, kind):
        pytest.skip(f"this PyTorch has no {kind}")
    monkeypatch.setattr(torch.optim, "AdamW", partial(getattr(torch.optim, kind), **options))
    assert {each.bits for each in declared(epochs=50).harmless} <= {16, 32}
    monkeypatch.setattr("cotune.core.terms.CAUTIOUS_BY_DEFAULT", True)
    spec = declared(epochs=50)
    assert all(map(is_cautious, spec.harmless))
    assert min(spec.harmless).bound == bound and spec.whitens == (kind == "Muon")


def test_one_switch_makes_the_cautious_form_the_default(monkeypatch):
    monkeypatch.setattr("cotune.core.terms.CAUTIOUS_BY_DEFAULT", True)
    assert set(Run(declared(epochs=50), CONGESTED_S).train(10)) == {Setting(SAFE_BITS, 1)}


@pytest.mark.parametrize("kind", ["AdamW", "SGD"])
@pytest.mark.parametrize("share", [1e-5, 0.002, 0.02, 0.25])
@pytest.mark.parametrize("term", ["tolerance", "extra_training"])
def test_no_terms_allow_a_coded_sum(monkeypatch, kind, term, share):
    monkeypatch.setattr(torch.optim, "AdamW", getattr(torch.optim, kind))
    spec = declared(epochs=50, max_local_steps=1, **{term: share})
    assert min(each.bits for each in spec.offered if spec.permits(each, "evidence")) == 16


@pytest.mark.parametrize("word", [{}, {"min_bits": 1, "epochs": 50}], ids=list)
def test_a_tolerance_of_0_forbids_streaming_whatever_else_allows_it(word):
    run = Run(declared(target_loss=1.01, tolerance=0, **word), CONGESTED_S)
    assert not any(each.streams for each in run.train(100)) and not run.job.spec.may_stream


@pytest.mark.parametrize("crossing_s", [CONGESTED_S, 100 * CONGESTED_S])
def test_a_job_that_waits_to_stream_does_not_take_the_bold_form_instead(crossing_s):
    run = Run(replace(declared(epochs=50, min_bits=0.35), minds_drift=True), crossing_s)
    assert not any(each.streams or each.form == "bold" for each in run.train(40))
    run.seen = {"cleared_pods": 2}
    assert run.train(40)[-1].streams


def test_a_job_sums_once_the_bits_that_it_buys_make_that_faster():
    run = Run(replace(declared(epochs=50, tolerance=0.02), minds_drift=True), CONGESTED_S)
    run.seen = {"cleared_pods": 2, "needed_bits": 0.1}
    assert run.train(40)[-1].streams
    run.seen = {"cleared_pods": 2, "needed_bits": 100.0}
    assert not run.train(40)[-1].streams


def test_a_job_that_goes_back_to_before_it_was_cleared_sums_again():
    run = Run(replace(declared(epochs=50, tolerance=0.02), minds_drift=True), 4.0)
    run.train(10)
    run.seen = {"cleared_pods": 2}
    assert run.train(20)[-1].streams
    run.steps, run.seen = [], {}
    run.job.request("lost-worker", after=1)
    run.world.settle()
    assert not any(each.streams for each in run.train(20))


@pytest.mark.parametrize("passed_on", [(2, 1), (1,), (2, 0, 1)], ids=str)
def test_a_pass_on_all_pods_holds_while_those_that_are_left_pass(passed_on):
    run = Run(replace(declared(epochs=50, tolerance=0.02), minds_drift=True), CONGESTED_S)
    for pods in passed_on:
        run.seen = {"cleared_pods": pods}
        last = run.train(20)[-1]
    assert last.streams == (passed_on == (2, 1))


@pytest.mark.parametrize("tolerance", [0.02, 0.05, 0.1])
def test_a_pass_outlasts_no_relaunch_with_a_lower_tolerance(tolerance):
    run = Run(replace(declared(epochs=50, tolerance=0.05), minds_drift=True), 4.0)
    run.seen = {"cleared_pods": 2}
    assert run.train(20)[-1].streams
    run.job.checkpoint()
    run.steps, run.seen = [], {}
    run.job.spec = replace(declared(epochs=50, tolerance=tolerance), minds_drift=True)
    run.job.request("pre-empted", after=1)
    run.world.settle()
    assert {each.streams for each in run.train(20)} == {tolerance >= 0.05}


@pytest.mark.parametrize("crossing_s", [CONGESTED_S, 100 * CONGESTED_S])
def test_no_clearance_leads_a_job_to_where_a_relative_diverged(crossing_s):
    spec = replace(declared(epochs=50, tolerance=0.02, family="sweep"), minds_drift=True)
    run, fewest = Run(spec, crossing_s), []
    for name in "abc":
        run.steps, run.seen = [], {}
        run.train(32)
        run.seen = {"cleared_pods": 2}
        fewest.append(min(each.bits for each in run.train(16) if each.streams))
        if fewest[-1] < 0.5:
            run.job.request("diverged", run.job.configuration.generation)
            run.world.settle()
            run.train(2)
        run.job.finish()
        run.world.settle()
        run.job, run.batches = Runner(run.world, replace(spec, name=name, recipe=name)), 0
        run.world.runners.append(run.job)
        run.job.request()
        run.world.settle()
    assert fewest[0] == 0.35 < min(fewest[1:])


@pytest.mark.parametrize("finite", [False, True])
def test_no_evidence_lets_a_policy_give_a_finite_job_a_setting_that_may_hurt(finite):
    world = World()
    world.start(harmless=(), finite=finite)
    world.wishes["job"] = Decision("job", FAST, OPEN, WHY, warrant="evidence")
    world.tick()
    world.settle()
    assert world.newest().setting == (SAFE if finite else FAST)


@pytest.mark.parametrize(
    ("options", "crossing_s", "lines"),
    [
        ({}, CONGESTED_S, 1),
        ({}, IDLE_S, 0),
        ({"tolerance": 0}, CONGESTED_S, 0),
        ({"tolerance": 0.02}, 100 * CONGESTED_S, 0),
        ({"mode": "observe"}, CONGESTED_S, 0),
    ],
)
def test_a_job_that_the_spine_holds_up_is_told_once_how_to_stream(options, crossing_s, lines):
    run, wait = NoisyRun(declared(epochs=50, **options), crossing_s), SpineWait()
    run.speed, run.stall = 1.0, 0.0
    run.train(40)
    hints = [hint for step in run.steps if (hint := wait.hint(run.job.spec, step))]
    assert ["tolerance=0.02" in hint for hint in hints] == [True] * lines


@pytest.mark.parametrize("options", [{}, {"target_loss": 1.1, "scheduler": "kept by the script"}])
@streaming_or_not
def test_a_schedule_or_an_end_that_the_script_keeps_to_itself_keeps_the_batch_too(options, word):
    settings = Run(declared(**options, **word), CONGESTED_S).train(40)
    assert {each.accumulation for each in settings} == {1}


@pytest.mark.parametrize(
    ("word", "fewest_bits", "largest"),
    [
        ({"min_bits": 0.5}, 0.5, 1),
        ({"min_bits": 0.125}, 0.125, 1),
        ({"min_bits": 4}, 4, 1),
        ({"max_local_steps": 1}, 16, 1),
        ({"max_local_steps": 1, **CAUTIOUS}, SAFE_BITS, 1),
        ({"max_local_steps": 16}, 16, 1),
        ({"max_local_steps": 16, **CAUTIOUS}, SAFE_BITS, 1),
        ({"max_local_steps": 1, "tolerance": 0.02}, 16, 1),
        ({"max_local_steps": 1, "tolerance": 0.1}, 16, 1),
        ({"tolerance": 0}, 16, 1),
        ({"min_bits": 16}, 16, 1),
        ({"max_accumulation": 4}, 16, 4),
        ({"max_accumulation": 4, **CAUTIOUS}, SAFE_BITS, 4),
        ({"max_accumulation": 4, "tolerance": 0.02}, 0.35, 4),
        ({"max_global_batch": 8, "tolerance": 0.02}, 0.35, 2),
    ],
)
def test_the_owners_word_allows_what_it_names_and_no_more(word, fewest_bits, largest):
    settings = Run(declared(epochs=50, **word), 100 * CONGESTED_S).train(40)
    assert settings[0].accumulation == 1
    assert min(each.bits for each in settings) == fewest_bits
    assert max(each.accumulation for each in settings) == largest


@pytest.mark.parametrize("pods", [TWO_PODS, ONE_POD], ids=["idle-link", "one-pod"])
@pytest.mark.parametrize(
    "options", [{}, {"target_loss": 1.1}, {"epochs": 9, "min_bits": 0, "max_accumulation": 32}]
)
@streaming_or_not
def test_where_the_exchange_costs_no_time_a_job_trains_as_written(pods, options, word):
    run = Run(declared(pods, accumulation=2, **options, **word), IDLE_S)
    assert set(run.train(100)) == {Setting(32, 2)}


class NoisyRun(Run):
    """Its update takes long, its link has no monitor, and its machine stalls now and then."""

    monitored = False
    stalled_share, stall = 0.1, 1.0

    def _measure(self, floor):
        step = super()._measure(floor)
        (transfer,) = step.transfers
        compute_s, update_s = step.compute_s * self.speed, 0.1 * self.speed
        stalls = self.random.random() < self.stalled_share or step.step < 4
        busy_s = transfer.busy_s + stalls * self.stall * compute_s
        return replace(
            step,
            step_s=compute_s + update_s + busy_s,
            compute_s=compute_s,
            transfers=(replace(transfer, busy_s=busy_s),),
            parts=Parts(compute_s, 0.0, 0.0, 0.0, busy_s, update_s),
        )


@pytest.mark.parametrize("speed", [0.02, 0.3])
@pytest.mark.parametrize("options", [{"epochs": 50}, {"target_loss": 1.01}], ids=str)
@streaming_or_not
def test_a_long_update_and_a_noisy_machine_do_not_pass_for_a_slow_link(speed, options, word):
    run = NoisyRun(declared(**options, **word), IDLE_S)
    run.speed = speed
    assert set(run.train(150)) == {Setting(32, 1)}
    run.capacity /= 1000
    assert run.train(30)[-1].bits < 32


class CappedRun(NoisyRun):
    """All of its wait is for its ceiling."""

    def _measure(self, floor):
        step = super()._measure(floor)
        return replace(step, transfers=(replace(step.transfers[0], capped_s=step.parts.spine_s),))


def test_a_job_does_not_go_on_waiting_for_its_ceiling_as_if_that_were_noise():
    def exact_steps(kind):
        run = kind(declared(epochs=50), IDLE_S)
        run.speed, run.stalled_share, run.stall = 1.0, 1.0, 0.6
        return run.train(40).count(Setting(32, 1))

    assert exact_steps(CappedRun) <= 8 < exact_steps(NoisyRun)


@pytest.mark.parametrize(("stalled_share", "stays"), [(0.75, True), (1.0, False)])
@streaming_or_not
def test_a_link_is_blamed_only_if_it_holds_up_every_round(stalled_share, stays, word):
    run = NoisyRun(declared(epochs=50, **word), IDLE_S)
    run.speed, run.stalled_share, run.stall = 1.0, stalled_share, 0.3
    assert (set(run.train(300)) == {Setting(32, 1)}) == stays


@pytest.mark.parametrize("scheduler", [True, False])
@streaming_or_not
def test_a_loss_that_levels_off_on_an_idle_link_changes_nothing(scheduler, word):
    run = Run(declared(scheduler=scheduler, target_loss=1.1, **word), IDLE_S)
    assert set(run.train(1500, floor=3.5)) == {Setting(32, 1)}


@pytest.mark.parametrize("seed", range(5))
def test_bad_micro_batches_neither_spoil_most_steps_nor_pass_for_divergence(seed):
    clean = Run(declared(**ANY_BATCH), CONGESTED_S).train(100)
    assert max(each.accumulation for each in clean) == 32
    run = Run(
        declared(**ANY_BATCH),
        CONGESTED_S,
        bad_share=0.02,
        seed=seed,
    )
    run.train(400)
    taken = Counter()
    for step in run.steps:
        taken[step.skipped] += step.setting.accumulation
    assert taken[True] < 0.25 * taken.total()


def test_a_job_that_only_gives_bad_steps_goes_back_to_its_own_batch_and_is_called_diverged():
    run = Run(declared(**ANY_BATCH), CONGESTED_S)
    assert run.train(80)[-1].accumulation == 32
    run.bad_share = 1.0
    with pytest.raises(AssertionError, match="training diverged"):
        run.train(15)
    assert run.steps[-1].setting.accumulation == 1


def test_the_tuner_asks_for_no_checkpoint():
    run = Run(declared(**ANY_BATCH), CONGESTED_S)
    run.train(200)
    assert run.world.now > 300 and not run.snapshots


@pytest.mark.parametrize("options", [{}, {"lr": lambda _: 0.1}, {"max_steps": 10**6}], ids=list)
@streaming_or_not
def test_no_evidence_gives_a_job_another_batch_without_its_owners_word(options, word):
    spec = declared(target_loss=1.01, accumulation=2, **options, **word)
    assert {each.accumulation for each in Run(spec, CONGESTED_S).train(300)} == {2}
    assert spec.keeps_batch


def test_only_a_job_with_its_owners_word_and_no_budget_may_shrink_its_batch():
    assert not declared(**ANY_BATCH).keeps_batch
    assert declared(**ANY_BATCH, max_steps=1000).keeps_batch


@pytest.mark.parametrize("has_fallen", [False, True])
def test_a_rate_that_is_seen_to_fall_makes_a_schedule_finite(has_fallen):
    run = Run(declared(target_loss=1.01, lr=lambda _: 0.1), CONGESTED_S)
    run.seen = {"learning_rate": 0.1, "rate_has_fallen": has_fallen}
    assert (min(each.bits for each in run.train(100)) >= 0.35) == has_fallen


def test_a_script_that_may_edit_its_gradient_takes_its_first_step_exactly():
    spec = replace(declared(max_steps=100), opens_as_written=True)
    first, *_, last = Run(spec, CONGESTED_S).train(8)
    assert (first.bits, last.bits) == (32, 16)


@pytest.mark.parametrize(("word", "bits"), [({}, 32), ({"min_bits": 16}, 16)])
def test_a_doubt_outlasts_its_launch_unless_the_owner_overrules_it(word, bits):
    run = Run(declared(max_steps=100).doubted(Doubt.EDITS), CONGESTED_S)
    run.train(4)
    run.job.spec = declared(max_steps=100, **word)
    run.job.request("lost-worker", after=1)
    run.world.settle()
    assert min(each.bits for each in run.train(8)) == bits


def test_a_script_that_counts_its_steps_gets_its_own_batch_back():
    run = Run(declared(epochs=500, max_accumulation=8, min_bits=4), CONGESTED_S)
    assert run.train(30)[-1].accumulation == 8
    run.seen = {"learning_rate": 0.1, "counts_steps": True}
    assert set(run.train(30)[33:]) == {Setting(4, 1)}


@pytest.mark.parametrize("fixed_batch", [False, True])
def test_no_policy_can_change_a_fixed_batch_even_on_evidence(fixed_batch):
    world, larger = World(), Setting(SAFE.bits, 2 * SAFE.accumulation)
    world.start(offered=(SAFE, larger), harmless=(), fixed_batch=fixed_batch)
    world.wishes["job"] = Decision("job", larger, OPEN, WHY, warrant="evidence")
    world.tick()
    world.settle()
    assert world.newest().setting == (SAFE if fixed_batch else larger)


def warm_up(step):
    return min(1.0, (step + 1) / 50)


@pytest.mark.parametrize(
    ("scheduler", "decays"),
    [
        (lambda optimizer: LambdaLR(optimizer, warm_up), True),
        (lambda optimizer: LinearLR(optimizer, 0.1), False),
        (lambda optimizer: LinearLR(optimizer, 1.0, 0.1), True),
        (lambda o: SequentialLR(o, [LinearLR(o, 0.1), ConstantLR(o, 1.0)], [5]), True),
        (lambda optimizer: CosineAnnealingLR(optimizer, 100), True),
    ],
)
def test_only_a_scheduler_that_cannot_fall_is_no_finite_schedule(scheduler, decays):
    model = Line((2, 2))
    optimizer = torch.optim.AdamW(model.parameters())
    job = Job(model, optimizer, [0], scheduler=scheduler(optimizer), target_loss=1.0)
    assert job._spec.finite == decays


@pytest.mark.parametrize("keeper", ["the job", "the script"])
@pytest.mark.parametrize(
    ("scheduler", "options", "is_open"),
    [
        (lambda it: LambdaLR(it, warm_up), {}, True),
        (lambda it: LambdaLR(it, warm_up), {"max_accumulation": 8}, True),
        (lambda it: LambdaLR(it, warm_up), {"max_steps": 99}, False),
        (lambda it: LambdaLR(it, warm_up), {"tolerance": 0}, False),
        (lambda it: LambdaLR(it, warm_up), {"tolerance": 0.02}, False),
        (lambda it: LambdaLR(it, warm_up), {"steady_rate": False}, False),
        (lambda it: SequentialLR(it, [LinearLR(it, 0.1), ConstantLR(it, 1.0)], [5]), {}, True),
        (lambda it: SequentialLR(it, [LinearLR(it), CosineAnnealingLR(it, 9)], [5]), {}, False),
        (lambda it: CosineAnnealingLR(it, 100), {"steady_rate": True}, True),
    ],
)
def test_a_held_out_target_leaves_a_job_open_unless_its_rate_is_known_to_fall(
    keeper, scheduler, options, is_open
):
    model = Line((2, 2))
    scheduler = scheduler(optimizer := torch.optim.AdamW(model.parameters()))
    given = {"scheduler": scheduler} if keeper == "the job" else {"shared": {"rate": scheduler}}
    spec = Job(model, optimizer, [0], held_out_target=1.0, **given, **options)._spec
    assert (spec.is_open_ended, spec.averages, spec.finite) == (is_open, is_open, not is_open)


@pytest.mark.parametrize(
    ("word", "goes_low"), [({"tolerance": 0.02}, False), ({"min_bits": 0.125}, True)]
)
def test_a_finite_schedule_takes_a_low_rung_on_its_owners_word_but_not_on_a_reading(word, goes_low):
    run = Run(declared(scheduler=True, epochs=6, **word), CONGESTED_S, slowdown=-0.15)
    settings = run.train(600)
    assert {each.batches for each in settings} == {1}
    assert any(each.bits < 0.35 for each in settings) == goes_low


def test_a_job_tells_how_long_its_schedule_is():
    assert not declared(target_loss=1).finite
    assert declared(scheduler=True).length is None
    assert declared(accumulation=3, epochs=2).length == 2 * 34
    assert declared(accumulation=3, epochs=2, max_samples=100).length == 9


@pytest.mark.parametrize("warrant", [None, "pin", "pending", "evidence"])
def test_no_policy_can_give_a_setting_that_may_hurt_without_evidence(warrant):
    world = World()
    job = world.start(harmless=(FAST,))
    world.change(job, FAST)
    world.wishes["job"] = Decision("job", BAD, OPEN, WHY, warrant=warrant)
    world.tick()
    world.settle()
    expected = (BAD, "evidence") if warrant == "evidence" else (FAST, None)
    assert (world.newest().setting, world.newest().warrant) == expected


def test_no_policy_can_open_a_job_away_from_its_recipe_without_evidence():
    world = World()
    world.wishes["job"] = Decision("job", FAST, OPEN, WHY)
    assert world.start().ran == [(1, 1, SAFE)]


def test_an_operators_pin_warrants_a_setting_only_while_it_lasts():
    world = World()
    job = world.start(harmless=())
    for pinned, expected in [(BAD, (BAD, "pin")), (None, (SAFE, None))]:
        world.command(Pin("job", pinned))
        world.settle()
        job.step(3)
        world.settle()
        assert (job.configuration.setting, job.configuration.warrant) == expected


@pytest.mark.parametrize("failovers", [False, True])
def test_a_risky_setting_holds_checkpoints_back_only_for_a_while(failovers):
    world = World()
    job = world.start()
    world.change(job, BAD, risky=True)
    began = world.now
    while not job.lead.snapshot_due(world.now, job.step_number - 1, every=0):
        assert world.now - began < LONGEST_TRIAL_S + 60
        job.step(10)
        if failovers:
            world.elect()
        world.settle()
        world.tick()
        world.settle()
    assert world.now - began > LONGEST_TRIAL_S and job.configuration.setting == SAFE


@pytest.mark.parametrize("failover", [False, True])
def test_one_slow_step_does_not_end_a_young_trial(failover):
    world = World()
    job = world.start()
    world.change(job, BAD, risky=True)
    began, before = world.now, len(job.ran)
    for steps, seconds in [(10, 0.25)] * 15 + [(1, 3.0), (5, 0.25), (5, 0.25)]:
        job.step(steps, seconds)
        if failover:
            world.elect()
        world.settle()
        world.tick()
        world.settle()
    assert world.now - began < LONGEST_TRIAL_S / 2
    assert {setting for *_, setting in job.ran[before:]} == {BAD}


def test_a_loss_that_levels_off_on_a_slow_link_does_not_drive_the_job_to_32_bits():
    run = Run(declared(max_samples=10**9, tolerance=0.02), CONGESTED_S)
    assert {each.bits for each in run.train(1500, floor=3.5)[-500:]} == {0.35}


@pytest.mark.parametrize(("options", "is_unknown"), [({"max_steps": 900}, False), ({}, True)])
def test_the_time_left_is_known_only_where_something_tells_the_jobs_end(options, is_unknown):
    (run := Run(declared(**options), CONGESTED_S)).train(10)
    assessed = run.world.controller.tuner.policy.assess(run.job.spec.name)
    assert {each.is_end_unknown for each in assessed} == {is_unknown}

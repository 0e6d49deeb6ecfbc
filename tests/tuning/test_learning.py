import math

import msgspec
import numpy as np
import pytest
from msgspec import msgpack

from cotune.core.configuration import Setting
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.core.measurements import Measurement, Signals
from cotune.tuning.arrays import Grid, knobs
from cotune.tuning.learning.failures import Failure, suspicion
from cotune.tuning.learning.knowledge import Knowledge, decode, encode
from cotune.tuning.learning.memory import JobMemory
from cotune.tuning.learning.slowdown import BATCHING, Points, Prior
from cotune.tuning.learning.trace import MOST_BLOCKS, Trace
from cotune.tuning.levers import Levers
from cotune.tuning.policies import make_policy
from cotune.tuning.search import SharedMemory
from tests.tuning.toy import OFFERED, Model, Student, spec

SAFE, COARSE = Setting(8.0, 4), Setting(1.0, 4)
COSTLY = Model(steps=150, cost=lambda bits: 2.5 if bits <= 1 else 1.0)
STALLS = Model(steps=150, stalls=lambda setting: 0.4 if setting.bits <= 1 else math.inf)
GRID = Grid(OFFERED)


def test_before_any_evidence_each_step_away_from_the_recipe_is_expected_to_cost_more():
    ladder = [Setting(bits, 1) for bits in (32.0, 4.0, 1.0, 0.25)]
    batches = [Setting(32.0, size) for size in (1, 2, 8)]
    rounds = [Setting(32.0, 1, steps) for steps in (1, 4, 32)]
    belief = Student(Model(), offered=(*ladder, *batches, *rounds)).belief
    belief.outlook()
    for settings in ladder, batches, rounds:
        at = [belief.grid.index[each] for each in settings]
        assert (np.diff(belief.slowdown[at]) > 0).all() and belief.slowdown[at[0]] == 0
        assert (np.diff(belief.worst_slowdown[at]) > 0).all()
    assert belief.slowdown[belief.grid.index[Setting(4.0, 1)]] < 0.02


def test_signals_move_the_prior_but_absurd_ones_not_far():
    def large_over_small(honesty):
        student = Student(Model(honesty=honesty))
        student.train(SAFE, until=0.3)
        return student.steps_over(Setting(8.0, 16), SAFE)

    absurdly_low, low, high, absurdly_high = map(large_over_small, (1e-6, 0.2, 4, 1e6))
    assert high < low - 0.1
    assert 0.28 < absurdly_high < absurdly_low < 0.95


def test_a_block_of_the_second_release_opens_without_the_workers_readings():
    old = [[1.0, 1, 8], 40, 5, 30.0, [2.5, 5], [8.0, 5], [0.1, 5], [0.2, 5]]
    trace = decode(b"\x02" + msgspec.msgpack.encode([[], [[old]]]), JobMemory).trace
    assert (trace.loss, trace.blocks[0].batches) == (2.5, 40)


def test_a_decaying_rate_is_no_stall_and_no_slowdown():
    student = Student(Model(steps=200), finite=True)
    student.train(SAFE, steps=300, rate=1.0)
    for step in range(300):
        student.train(COARSE, steps=1, rate=(1 + math.cos(math.pi * min(step / 250, 1))) / 2)
    assert not student.belief.memory.failures
    assert student.steps_over(COARSE, SAFE) < 1.35


def test_one_job_learns_from_its_own_switches_what_no_signal_warns_of():
    student = Student(COSTLY)
    assert student.steps_over(COARSE, SAFE) < 1.3
    for turn, until in enumerate((0.1, 0.15, 0.25, 0.35, 0.5)):
        student.train((SAFE, COARSE)[turn % 2], until)
    assert student.steps_over(COARSE, SAFE) == pytest.approx(2.5, rel=0.25)


def test_the_loss_overrules_a_noise_scale_that_reads_far_too_low():
    student, small, large = Student(Model(critical=30, honesty=0.02)), Setting(8.0, 2), SAFE
    for turn, until in enumerate((0.1, 0.15, 0.25, 0.35, 0.5, 0.7)):
        student.train((small, large)[turn % 2], until)
    assert student.steps_over(small, large) == pytest.approx(16 / 8.5, rel=0.12)


@pytest.mark.parametrize(("family", "learns"), [("same", True), (None, False)])
def test_relatives_learn_from_each_other_through_loud_noise_and_strangers_do_not(family, learns):
    knowledge = Knowledge(Levers())
    students = [
        Student(COSTLY, 0.22, knowledge, n, name=str(n), recipe=family or str(n)) for n in range(4)
    ]
    for _ in range(12):
        for number, student in enumerate(students):
            student.train((SAFE, COARSE)[number % 2], steps=25)
    assert students[0].steps_over(COARSE, SAFE) == pytest.approx(2.5 if learns else 1.2, rel=0.25)


def test_a_stall_is_found_within_two_minutes_and_its_setting_is_ruled_out():
    student = Student(STALLS)
    student.train(COARSE, until=0.4)
    assert not student.belief.memory.failures
    student.train(COARSE, steps=120 / 1.2)
    assert dict(student.belief.hazards.objections())[COARSE].code == "stalled"
    assert SAFE not in dict(student.belief.hazards.objections())


@pytest.mark.parametrize("noise", [0.02, 0.25])
def test_ordinary_noise_rules_out_nothing(noise):
    for seed in range(6):
        student = Student(Model(), noise, seed=seed)
        for turn, until in enumerate(np.linspace(0.1, 1, 7)):
            student.train((SAFE, Setting(2.0, 2))[turn % 2], until)
        assert not list(student.belief.hazards.objections())


def test_what_was_learned_survives_in_a_few_kilobytes():
    student = Student(COSTLY)
    for turn, until in enumerate(np.geomspace(0.05, 1, 12)):
        student.train((SAFE, COARSE)[turn % 2], until)
    before, memory = student.steps_over(COARSE, SAFE), encode(student.belief.memory)
    student.knowledge = Knowledge(Levers())
    student.belief = student.knowledge.admit(spec(), memory)
    student.knowledge.learn()
    assert student.steps_over(COARSE, SAFE) == pytest.approx(before, rel=0.1)
    assert before > 1.8 and len(memory) < 4000


@pytest.mark.parametrize("memory", [b"", b"\x00junk", b"\x01\xc1", encode([1, 2, 3])])
def test_memory_in_another_format_is_learned_again(memory):
    assert Knowledge(Levers()).admit(spec(), memory).memory.step == 0


def test_what_the_first_release_learned_is_kept():
    block = [[1.0, 4], 30, 10, 2.5, 10, math.log(8), math.nan, 9.0]
    failure = ["job", [1.0, 4], "diverged", 30, 2.5, 0.5, 0.0, None]
    trace, mean = [[block], 0.0, 0.01, 3.0], [8.0, 10]
    job = [[], trace, None, mean, {}, mean, [failure], {}, None, None, None, 0, None, 30, 12.0]
    belief = Knowledge(Levers()).admit(spec(), b"\x01" + msgpack.encode(job))
    assert dict(belief.hazards.objections())[COARSE].code == "diverged"
    assert (belief.memory.step, belief.memory.trace.loss) == (30, 2.5)

    policy = make_policy("joint", FleetSpec((LinkSpec(0, 1e9), LinkSpec(1, 1e9))))
    policy.restore_shared(0.0, b"\x01" + msgpack.encode([{"old": [[trace], [failure]]}, {}]))
    kept = decode(policy.shared_memory(), SharedMemory).families["old"]
    assert kept.failures[0].setting == COARSE and kept.traces[0][1].blocks[0].rounds == 10


def test_a_trace_stays_bounded_and_keeps_its_progress_through_merges_and_rewinds():
    trace = Trace()
    for step in range(1, 5001):
        setting = (SAFE, COARSE)[step // 70 % 2]
        trace.add(Measurement("job", 1, step, 1, setting, 1, 1, 0, (), Signals(1.0)), 1.0)
    assert len(trace.blocks) == MOST_BLOCKS and trace.progress == pytest.approx(5000)
    trace.rewind(4985)
    assert trace.batches == 4985 * 4
    assert trace.progress == pytest.approx(4985) and trace.blocks[-1].loss.count == 0


def chances(failed, healthy=None):
    failures = [Failure("job", each, "diverged", 100, 2.0) for each in failed]
    return dict(zip(GRID.settings, suspicion(GRID, failures, healthy or {}), strict=True))


def test_failures_cast_suspicion_on_the_cause_that_explains_them_all():
    by_bits = chances([Setting(1.0, 1), Setting(1.0, 8), Setting(2.0, 4)])
    assert by_bits[Setting(0.5, 2)] > 0.8 and by_bits[Setting(32.0, 8)] < 0.2
    by_batch = chances([Setting(1.0, 8), Setting(4.0, 8), Setting(32.0, 16)])
    assert by_batch[Setting(8.0, 16)] > 0.8 and by_batch[Setting(2.0, 1)] < 0.2


def test_only_a_setting_seen_to_work_below_the_failure_is_cleared():
    neighbour = Setting(1.0, 2)
    assert chances([COARSE], {neighbour: 1.8})[neighbour] < 0.25
    assert chances([COARSE], {neighbour: 2.2})[neighbour] == chances([COARSE])[neighbour] > 0.4


@pytest.mark.parametrize(("accumulation", "bars_coarser"), [(1, True), (8, False)])
def test_a_divergence_at_the_owners_batch_rules_out_every_coarser_rung(accumulation, bars_coarser):
    student = Student(Model())
    student.train(Setting(4.0, accumulation), steps=5)
    student.belief.restart("diverged", 0, None)
    barred, index = student.belief.outlook().ruled_out, student.belief.grid.index
    assert bool(barred[index[Setting(4.0, 4)]] and barred[index[Setting(1.0, 1)]]) == bars_coarser
    assert not barred[index[Setting(8.0, 1)]]


def test_one_lucky_stretch_of_losses_does_not_pass_for_the_end_of_the_run():
    student = Student(Model(steps=200), noise=0.02)
    student.train(SAFE, until=0.4)
    before = student.belief.outlook().progress_left
    student.belief.memory.trace.blocks[-1].loss.value = 2.1
    assert student.belief.outlook().progress_left > before / 4


def test_a_job_that_has_gone_far_past_its_familys_last_fit_still_knows_what_is_left():
    student = Student(Model(steps=200), target_loss=0.1)
    student.train(SAFE, steps=30)
    student.knowledge = Knowledge(Levers(learning=False))
    student.train(SAFE, steps=2000)
    assert 0 < student.belief.outlook().progress_left < math.inf


@pytest.mark.parametrize(
    ("finite", "bad", "blamed"),
    [
        ([(1, 4)], [(1, 4), (2, 4)], {(1, 4), (2, 4)}),
        ([(8, 2)], [(8, 2), (8, 4)], {(8, 2), (8, 4)}),
        ([(1, 4)], [(2, 4), (2, 4)], {(1, 4), (2, 4)}),
        ([(1, 4)], [(1, 4), (8, 1)], {(1, 4)}),
        ([(8, 4)], [(1, 4), (1, 4)], {(1, 4)}),
        ([(4, 8)], [(1, 4), (1, 4)], {(1, 4)}),
        ([(1, 4), (2, 4)], [(2, 4)], {(2, 4)}),
        ([], [(8, 4), (8, 2)], {(8, 4), (8, 2)}),
        ([(32, 4)], [(8, 4), (8, 2)], {(8, 4), (8, 2)}),
        ([(8, 4)], [(8, 4), (8, 2)], {(8, 4)}),
    ],
)
def test_a_divergence_counts_against_each_setting_that_it_spans_but_a_retreat(finite, bad, blamed):
    student = Student(Model())
    for noise, settings in (0.02, finite), (math.nan, bad):
        student.noise = noise
        for each in settings:
            student.train(Setting(*each), steps=2)
    belief = Knowledge(Levers()).admit(spec(), encode(student.belief.memory))
    belief.restart("diverged", 0, None)
    barred = belief.outlook().ruled_out
    assert {
        (each.bits, each.accumulation) for each in np.array(GRID.settings)[barred > 0]
    } == blamed


def test_a_divergence_under_a_pin_that_is_not_on_offer_is_blamed_on_that_pin():
    student, pinned = Student(Model()), Setting(0.25, 1, landing="late")
    student.train(Setting(32.0, 1), steps=20)
    student.noise = math.nan
    student.train(pinned, steps=4)
    assert student.belief.restart("diverged", 0, None).setting == pinned
    assert [each.setting for each in student.belief.memory.failures] == [pinned]
    assert not student.belief.outlook().ruled_out[student.belief.default]


def test_a_passing_divergence_at_the_owners_setting_counts_against_no_setting_or_relative():
    student, own = Student(Model(), family="kin"), Setting(32.0, 1)
    student.train(own, steps=20)
    student.noise = math.nan
    student.train(own, steps=4)
    student.belief.restart("diverged", 0, None)
    student.noise, student.step = 0.02, 0
    assert np.flatnonzero(student.belief.outlook().ruled_out == 0) == [student.belief.default]
    student.train(own, steps=40)
    assert not student.belief.hazards.ruled_out().any()
    assert not student.belief.family.heritage.failures


@pytest.mark.parametrize(("rests_at", "steps"), [(0.0, 800), (0.005, 800), (0.1, 40), (0.5, 200)])
def test_a_slow_start_or_a_rest_is_no_stall(rests_at, steps):
    student = Student(Model(steps=450))
    student.train(COARSE, until=rests_at)
    student.model = student.model._replace(stalls=lambda setting: 0.0)
    student.train(COARSE, steps=steps)
    assert not student.belief.memory.failures
    student.train(COARSE, steps=300)
    assert [each.kind for each in student.belief.memory.failures][:1] == ["stalled"]


@pytest.mark.parametrize(
    ("early", "late", "grows"), [(math.nan, math.nan, False), (1, 1, False), (1, 500, True)]
)
def test_the_critical_batch_of_a_long_run_grows_only_on_evidence(early, late, grows):
    def critical_batch(batches, noise_scale=early):
        columns = np.array([[0, math.log(batches), noise_scale, 2]]).T
        return math.exp(-Prior(Points(knobs([SAFE]), *columns)).mean[BATCHING, 0])

    assert critical_batch(500) > critical_batch(50)
    assert (critical_batch(100_000, late) > 1.01 * critical_batch(500)) == grows


def is_ruled_out_after_a_short_stay(stalls_at, **options):
    student = Student(Model(stalls=lambda it: stalls_at if it == COARSE else math.inf), **options)
    student.train(SAFE, until=0.3)
    student.train(COARSE, steps=10)
    student.train(SAFE, steps=40)
    return student.belief.outlook().ruled_out[student.belief.grid.index[COARSE]]


def test_a_setting_that_was_left_just_after_it_stalled_is_ruled_out():
    assert is_ruled_out_after_a_short_stay(0.3)
    assert not any(is_ruled_out_after_a_short_stay(math.inf, seed=seed) for seed in range(5))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the noise hides the fall that it would have made"
)
def test_so_is_one_that_stalled_under_a_noisy_loss():
    assert is_ruled_out_after_a_short_stay(0.3, noise=0.2)


@pytest.mark.parametrize(("spiked_steps", "fails"), [(1, False), (4, True)])
def test_one_spike_is_no_divergence_but_a_loss_that_stays_up_is(spiked_steps, fails):
    student = Student(Model(steps=10))
    student.train(COARSE, steps=12)
    progress = student.progress
    for _ in range(spiked_steps):
        student.progress = -0.0333  # A loss of over 100.
        student._report(COARSE, None)
        student.knowledge.learn()
    student.progress = progress
    student.train(COARSE, steps=6)
    assert student.belief.hazards.has_diverged(COARSE) == fails

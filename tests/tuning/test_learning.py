import math

import numpy as np
import pytest

from cotune.core.configuration import Setting
from cotune.tuning import priors
from cotune.tuning.arrays import Grid
from cotune.tuning.efficiency import Efficiency, Points
from cotune.tuning.failures import Failure, suspicion
from cotune.tuning.knowledge import Knowledge, encode
from cotune.tuning.levers import Levers
from cotune.tuning.trace import MAX_BLOCKS, Block, Trace
from tests.tuning.toy import OFFERED, Model, Student, spec

SAFE, COARSE = Setting(8.0, 4), Setting(1.0, 4)
COSTLY = Model(steps=150, cost=lambda bits: 2.5 if bits <= 1 else 1.0)
STALLS = Model(steps=150, stalls=lambda setting: 0.4 if setting.bits <= 1 else math.inf)
GRID = Grid(OFFERED)


def test_the_efficiency_models_derivatives_match_finite_differences():
    random, model = np.random.default_rng(0), Efficiency(GRID, own_codecs=False)
    count = len(GRID)
    points = Points(np.arange(count), *random.uniform((2, -1, -4), (9, 3, 2), (count, 3)).T)
    corrections, way = random.normal(0, 0.5, (2, model.size))
    rates, derivatives = model.linearise(corrections, points)
    moved = model.log_rates(corrections + 1e-6 * way, points)
    assert (moved - rates) / 1e-6 == pytest.approx(derivatives @ way, abs=1e-4)


def test_a_noise_scale_that_is_absurd_moves_the_critical_batch_less_than_tenfold():
    readings = np.log([1e-4, np.nan, 1e5])
    (low, absent, high), spreads = priors.critical_batch(readings, np.full(3, 5.5))
    assert absent - math.log(10) < low < absent < high < absent + math.log(10)
    assert spreads.min() > priors.critical_batch(np.log([5.0]), np.array([5.5]))[1]


@pytest.mark.parametrize("factor", [0.01, 100])
def test_the_quantisers_reveal_a_codec_error_that_is_off_by_a_factor(factor):
    honest = {2.0: 0.48, 4.0: 0.014, 8.0: 6e-5, 0.5: 0.7}
    reported = {bits: math.log(error * factor) for bits, error in honest.items()}
    assert priors.error_bias(reported) == pytest.approx(math.log(factor), abs=0.01)
    assert priors.error_bias({bits: math.log(error) for bits, error in honest.items()}) == 0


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
    students = [Student(COSTLY, 0.22, knowledge, n, name=str(n), family=family) for n in range(4)]
    for _ in range(12):
        for number, student in enumerate(students):
            student.train((SAFE, COARSE)[number % 2], steps=25)
    assert students[0].steps_over(COARSE, SAFE) == pytest.approx(2.5 if learns else 1.1, rel=0.25)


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
    assert not student.belief.is_ready
    student.knowledge.learn()
    assert student.steps_over(COARSE, SAFE) == pytest.approx(before, rel=0.1)
    assert before > 1.8 and len(memory) < 4000


@pytest.mark.parametrize("memory", [b"", b"\x00junk", b"\x01\xc1", encode([1, 2, 3])])
def test_memory_in_another_format_is_learned_again(memory):
    assert Knowledge(Levers()).admit(spec(), memory).memory.step == 0


def block(step, setting=SAFE, loss=1.0):
    return Block(setting, step, 10, loss, 10, 0.0, 0.0, 10.0)


def test_a_trace_stays_bounded_and_keeps_its_progress_through_merges_and_rewinds():
    trace = Trace()
    for number in range(1, 501):
        trace.append(block(10 * number, (SAFE, COARSE)[number // 7 % 2]))
    assert len(trace.blocks) == MAX_BLOCKS and trace.progress == pytest.approx(5000)
    trace.rewind(4985)
    assert trace.progress == pytest.approx(4985) and trace.blocks[-1].losses == 0


def chances(failed, traces=(), after=None):
    failures = [Failure("job", each, "diverged", 100, 2.5, 0.5, 0.0, after) for each in failed]
    return dict(zip(GRID.settings, suspicion(GRID, failures, traces), strict=True))


def test_failures_cast_suspicion_on_the_cause_that_explains_them_all():
    by_bits = chances([Setting(1.0, 1), Setting(1.0, 8), Setting(2.0, 4)])
    assert by_bits[Setting(0.5, 2)] > 0.8 and by_bits[Setting(32.0, 8)] < 0.2
    by_batch = chances([Setting(1.0, 8), Setting(4.0, 8), Setting(32.0, 16)])
    assert by_batch[Setting(8.0, 16)] > 0.8 and by_batch[Setting(2.0, 1)] < 0.2


def test_a_setting_that_was_doing_well_until_the_switch_is_not_suspected():
    before = Setting(1.0, 2)
    assert chances([COARSE], after=before)[before] < 0.2 < chances([COARSE])[before]


def test_only_a_relative_whose_loss_goes_on_falling_clears_a_setting():
    def relative(losses):
        return Trace([block(10 * n, COARSE, loss) for n, loss in enumerate(losses)], 0.0, 0.01)

    assert chances([COARSE], [relative([2.1, 1.9, 1.7, 1.5])])[COARSE] < 0.1
    assert chances([COARSE], [relative([2.1, 2.0, 2.0, 2.0])])[COARSE] > 0.9

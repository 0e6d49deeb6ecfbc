"""What the bounded coder promises, with the compiled kernels and with their statement."""

import numpy as np
import pytest

from cotune.codecs.bounded import decoding, encoding, kernels, rule
from cotune.codecs.interface import Usage
from cotune.codecs.ladder import coder
from cotune.codecs.spec import CodecSpec, Form
from tests.codecs.bounded.samples import (
    BOLD,
    CAUTIOUS,
    SHAPES,
    SIZE,
    SPECS,
    WHITENED,
    Pods,
    gradient,
    matrix,
)

each_spec = pytest.mark.parametrize("spec", SPECS.values(), ids=SPECS)
SQUARE = ((256, 256),)


@pytest.fixture(autouse=True, params=["compiled", "numpy"])
def each_kernel(request, monkeypatch):
    if request.param == "numpy":
        for stated in encoding.measure, encoding.encode, decoding.decode:
            monkeypatch.setattr(kernels, stated.__name__, stated)


@pytest.fixture
def lenient(monkeypatch):
    """A limit on noise that ordinary tensors stay under, so that their grids follow the bound."""
    monkeypatch.setitem(rule.NOISE_SLACK, Form.CAUTIOUS, 2.0)


def rms(values, axis=None):
    return np.sqrt(np.mean(np.square(values, dtype=np.float64), axis))


@each_spec
@pytest.mark.parametrize("count", [2, 4])
def test_all_of_every_gradient_has_arrived_or_is_in_a_residual(spec, count):
    pods = Pods(spec, count)
    sums = np.array([[gradient((step, pod)) for pod in range(count)] for step in range(6)])
    missing = sums.sum(axis=(0, 1)) - sum(pods.round(*each) for each in sums)
    assert 0 < rms(missing - pods.residual()) < 0.01 * rms(missing)
    assert rms(missing) < 0.7 * rms(sums.sum(axis=1))


@pytest.mark.parametrize("form", [Form.CAUTIOUS, Form.BOLD])
@pytest.mark.parametrize("bound", [0.02, 0.25, 0.5])
def test_no_error_is_much_over_the_bound_times_the_scale(form, bound):
    random = np.random.default_rng(0)
    sizes = np.outer(*np.exp(3 * random.normal(size=(2, 256)))).ravel()
    values = (random.normal(size=sizes.size) * sizes).astype(np.float32)
    errors = np.abs(Pods(CodecSpec(form, bound), shapes=SQUARE).round(values) - values) / sizes
    assert bound / 2 < errors.max() < 2 * bound


def test_a_value_that_stays_far_below_its_row_and_column_keeps_its_own_precision():
    pods, faint = Pods(CAUTIOUS), np.where(np.random.default_rng(0).random(SIZE) < 0.1, 1e-4, 1)
    sums = np.array([gradient(step) * faint for step in range(12)], np.float32)
    errors = np.array([pods.round(each) for each in sums]) - sums
    assert (rms(errors, 0) / rms(sums, 0)).max() < 1
    assert rms((errors / rms(sums, 0))[:, faint < 1]) < 0.35


def test_a_clipped_spike_does_not_cost_such_a_value_its_precision():
    pods, faint = Pods(CAUTIOUS), np.where(np.random.default_rng(0).random(SIZE) < 0.1, 1e-4, 1)
    *sums, spike, after = np.array([gradient(step) * faint for step in range(12)], np.float32)
    for values in *sums, 1000 * spike:
        pods.round(values)
    pods.coders[0].scale_residuals(1 / 1000)
    assert rms(((pods.round(after) - after) / rms(sums, 0))[faint < 1]) < 0.35


def test_steady_clipping_is_no_spike_and_costs_no_bits():
    clipped, free = Pods(CAUTIOUS), Pods(CAUTIOUS)
    for step in range(12):
        for pods in clipped, free:
            pods.round(gradient(step))
        clipped.coders[0].scale_residuals(1 / 1000)
    assert clipped.bits < free.bits + 0.1


def test_strong_directions_save_bits_or_where_whitened_error(lenient):
    found = []
    for spec, rank in (CAUTIOUS, 0), (CAUTIOUS, 8), (WHITENED, 8):
        pods, steps = Pods(spec, shapes=SQUARE), [gradient(at, SQUARE, rank) for at in range(24)]
        found.append((rms([pods.round(values) - values for values in steps][12:]), pods.bits))
    assert found[1][1] < found[0][1] - 0.7
    assert found[2][0] < found[1][0] / 2


@each_spec
@pytest.mark.parametrize("count", [2, 3])
def test_a_value_that_is_zero_in_every_pod_is_zero(spec, count):
    pods, random = Pods(spec, count), np.random.default_rng(0)
    for share in 1, 0.999, 0.6, 0.01, 0, 1:
        live = random.random(SIZE) < share
        matrix(live)[random.random(100) > share] = False
        matrix(live)[:, random.random(163) > share] = False
        sums = [gradient((pods.step, pod)) * live for pod in range(count)]
        total = pods.round(*sums)
        assert not total[~live].any()
        assert rms(total - sum(sums)) <= 0.8 * rms(sum(sums))


def test_a_table_pays_only_for_the_rows_that_were_touched():
    shapes = ((20_000, 64),)
    pods, values = Pods(CAUTIOUS, shapes=shapes), gradient(0, shapes).reshape(shapes[0])
    values[np.random.default_rng(0).random(20_000) > 0.01] = 0
    pods.round(values.ravel())
    assert pods.bits < 0.08


@each_spec
@pytest.mark.parametrize("bad", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("count", [2, 3])
def test_a_value_that_is_not_finite_stays_so_and_poisons_no_later_step(spec, bad, count):
    pods, sums = Pods(spec, count), [gradient(pod) for pod in range(count)]
    for place in 5, 3000, SIZE - 1:
        broken = sums[0].copy()
        broken[place] = bad
        assert not np.isfinite(pods.round(broken, *sums[1:])[place])
    assert rms(pods.round(*sums) - sum(sums)) < 0.7 * rms(sum(sums))


@each_spec
@pytest.mark.parametrize("scale", [2.0**63, 2.0**-100])
def test_huge_and_tiny_gradients_are_coded_as_well_as_others(spec, scale):
    found = []
    for times in np.float32(1), np.float32(scale):
        pods = Pods(spec)
        errors = [pods.round(gradient(step) * times) / times - gradient(step) for step in range(5)]
        found.append((rms(errors), pods.bits))
    assert found[1] == pytest.approx(found[0], rel=0.05)


@each_spec
@pytest.mark.parametrize("octaves", [(-149, -120), (-149, 99), (-149, 127), (90, 127)])
def test_values_from_all_of_the_range_of_fp32_stay_finite_and_near(spec, octaves):
    pods, random = Pods(spec), np.random.default_rng(0)
    values = np.ldexp(random.uniform(-1, 1, SIZE), random.integers(*octaves, SIZE)).astype("f4")
    total = pods.round(values)
    assert len(pods.payloads[0]) <= spec.largest_bytes(SHAPES)
    slack = 8 * spec.bound
    assert (np.abs(total - values) <= slack * np.abs(values, dtype=float) + 2.0**-125).all()


@each_spec
def test_an_abort_leaves_the_state_as_it_was(spec):
    calm, troubled = Pods(spec, 3), Pods(spec, 3)
    for step in range(4):
        troubled.round(*(100 * gradient((9, step, pod), rank=9) for pod in range(3)), commit=False)
        for each in troubled.coders[: step % 3]:
            each.abandon()
            each.commit()
        sums = [gradient((step, pod)) for pod in range(3)]
        np.testing.assert_array_equal(calm.round(*sums), troubled.round(*sums))


@each_spec
def test_a_new_coder_at_any_bound_decodes_as_an_old_one_does(spec):
    pods, out = Pods(spec, 2), np.empty(SIZE, np.float32)
    for step in range(3):
        total = pods.round(gradient((step, 0)), gradient((step, 1)))
    for other in SPECS.values():
        coder(other, SHAPES, 5).finish(pods.payloads, out)
        assert out.tobytes() == total.tobytes()


@pytest.mark.parametrize(("first", "kept"), [(CodecSpec(Form.CAUTIOUS, 0.5), 1), (BOLD, 0)])
def test_a_switch_keeps_the_residual_unless_that_would_make_the_cautious_form_late(first, kept):
    pods, fresh = Pods(first), Pods(CAUTIOUS)
    for step in range(12):
        pods.round(gradient(step))
    before = pods.residual()
    pods.switch(CAUTIOUS)
    np.testing.assert_array_equal(pods.residual(), kept * before)
    for each in pods, fresh:
        each.round(gradient(99))
    assert pods.bits < fresh.bits - 1


@pytest.mark.parametrize("scale", [1, 2.0**63, 2.0**-90])
def test_the_error_left_by_a_full_batch_does_not_swamp_a_short_one(scale):
    pods = Pods(CAUTIOUS)
    for step in range(4):
        pods.round(gradient(step) * np.float32(scale))
    short = gradient(9) * np.float32(scale / 30)
    assert rms(pods.round(short) - short) < 0.25 * rms(short)


@pytest.mark.parametrize("loud_shape", [(1,), (512, 512)])
def test_nor_does_it_where_a_loud_tensor_holds_the_energy_level(loud_shape):
    calm, troubled = (Pods(CAUTIOUS, shapes=(*SQUARE, loud_shape)) for _ in range(2))

    def values(step, size):
        loud = np.sign(gradient((step, 1), (loud_shape,), 0, 0)) * np.float32(1e4)
        return np.append(gradient(step, SQUARE, 0, 0) * np.float32(size), loud)

    for step, size in enumerate([1, 1, 1, 1, 0.01]):
        troubled.round(values(99, 1e-4), commit=False)
        total = calm.round(values(step, size))
        np.testing.assert_array_equal(total, troubled.round(values(step, size)))
    assert rms((total - values(step, size))[: 256 * 256]) < 0.4 * size


def test_a_swing_that_is_a_pods_own_is_not_taken_for_sampling_noise():
    errors = []
    for period in 99, 2:  # The second turns a quarter at each step, so neighbours are unrelated.
        pods = Pods(CAUTIOUS, 2, SQUARE)
        for step in range(30):
            sign = (-1) ** (step // period)
            sums = [sign * gradient((step % period, pod), SQUARE, 0, 0) for pod in (0, 1)]
            error = rms(pods.round(*sums) - sum(sums))
        errors.append(error)
    assert errors[1] < errors[0] / 3


@pytest.mark.parametrize("count", [2, 4])
def test_only_a_tensor_whose_gradients_cancel_across_pods_gets_a_finer_grid(count):
    pods, errors = Pods(CAUTIOUS, count, SQUARE * 2), []
    bias = np.append(10 * gradient(99, SQUARE, 0, 0), np.zeros(256 * 256, np.float32))
    for step in range(12):
        noise = [gradient((step, pod), SQUARE * 2, 0, 0) for pod in range(count)]
        total = pods.round(*(each + (-1) ** pod * bias for pod, each in enumerate(noise)))
        errors.append(rms((total - sum(noise)).reshape(2, -1), 1) / count**0.5)
    assert errors[0][0] > 1
    assert 0.08 < errors[-1].min() <= errors[-1].max() < 0.2


@pytest.mark.parametrize("count", [2, 4])
def test_the_noise_stays_a_small_share_of_the_batchs_own_where_pods_agree(count):
    pods = Pods(CAUTIOUS, count, SQUARE)
    for step in range(20):
        common = 3 * gradient(step, SQUARE, 0, 0)
        sums = [common + gradient((step, pod), SQUARE, 0, 0) for pod in range(count)]
        error = pods.round(*sums) - sum(sums)
    assert rms(error) / count**0.5 < 0.25


def test_a_gradient_that_each_pod_repeats_is_no_sampling_noise():
    pods, fixed = Pods(CAUTIOUS, 2, SQUARE), [gradient((9, pod), SQUARE, 0, 0) for pod in (0, 1)]
    errors = [rms(pods.round(*fixed) - sum(fixed)) for _ in range(30)]
    assert errors[-1] < 0.06


def test_a_few_large_columns_do_not_hide_that_the_others_cancel():
    pods, is_large = Pods(CAUTIOUS, 2, SQUARE), np.arange(256 * 256) % 256 < 8
    for step in range(20):
        opposed = 10 * gradient(step, SQUARE, 0, 0) * ~is_large
        noise = [gradient((step, pod), SQUARE, 0, 0) * (1 + 999 * is_large) for pod in (1, 2)]
        sums = (noise[0] + opposed).astype(np.float32), (noise[1] - opposed).astype(np.float32)
        error = pods.round(*sums) - sum(sums)
    assert rms(error[~is_large]) < 0.6


def test_a_norm_that_swings_gets_a_finer_grid():
    errors = []
    for sizes in (1, 1), (1, 1.9):
        pods = Pods(CAUTIOUS, shapes=SQUARE)
        for step in range(30):
            values = gradient(step, SQUARE, 0, 0) * np.float32(sizes[step % 2])
            error = rms(pods.round(values) - values) / rms(values)
        errors.append(error)
    assert errors[1] < errors[0] / 3


def test_so_does_a_steady_pod_if_the_sums_norm_swings():
    sent = []
    for sizes in (10, 10), (1, 10):
        pods = Pods(CAUTIOUS, 2, SQUARE)
        for step in range(30):
            own, other = (gradient((step, pod), SQUARE, 0, 0) for pod in (0, 1))
            pods.round(own, other * np.float32(sizes[step % 2]))
        sent.append(8 * len(pods.payloads[0]) / own.size)
    assert sent[1] > sent[0] + 1.5


def test_a_wide_bound_leaves_the_variance_and_the_sum_over_steps_as_they_were():
    pods = Pods(CodecSpec(Form.CAUTIOUS, 0.7), shapes=SQUARE)
    steps = np.array([gradient(step, SQUARE, 0, 0) for step in range(40)])
    sent = np.array([pods.round(values) for values in steps])
    added = rms(sent[20:] - steps[20:]) ** 2
    assert added > 0.05 and abs(rms(sent[20:]) ** 2 - rms(steps[20:]) ** 2) < added / 4
    assert rms((steps - sent).sum(axis=0)) ** 2 < 2 * added


def test_a_scaled_residual_is_sent_at_its_new_size():
    pods = Pods(CAUTIOUS)
    pods.round(1000 * gradient(0))
    owed = pods.residual() / 1000 + gradient(1)
    pods.coders[0].scale_residuals(1 / 1000)
    assert rms(pods.round(gradient(1)) + pods.residual() - owed) < 1e-3 * rms(owed)


@pytest.mark.parametrize(
    ("form", "bits"),
    [(Form.CAUTIOUS, 6), (Form.CAUTIOUS, 3), (Form.BOLD, 2), (Form.BOLD, 0.5), (Form.BOLD, 1 / 16)],
)
def test_a_sender_finds_the_bound_that_gives_a_rate(form, bits):
    shapes, sent = ((256, 512),), []
    pods = Pods(CodecSpec(form, bits=bits), shapes=shapes)
    for step in range(40):
        pods.round(gradient(step, shapes))
        sent.append(pods.bits)
    assert np.mean(sent[20:]) == pytest.approx(bits, rel=0.1)


def test_usage_gives_the_bytes_sent_and_the_noise_added():
    pods = Pods(CAUTIOUS, 3, SQUARE)
    for step in range(20):
        sums = [gradient((step, pod), SQUARE, 0, 0) for pod in range(3)]
        pods.round(*sums)
    first, _, merger = (each.usage for each in pods.coders)
    pods.coders[0].finish(pods.payloads[:1], out := np.empty_like(sums[0]))
    assert first[:3] == (out.size, len(pods.payloads[0]), 0)
    assert first.noise / first.sampled == pytest.approx(rms(out - sums[0]) ** 2, rel=0.2)
    assert merger.merged_bytes > 1.1 * merger.sent_bytes
    assert Usage.total([first, merger]).values == 2 * out.size


def test_a_tensor_with_too_much_noise_gets_a_finer_grid(monkeypatch, lenient):
    """With no cap on single values, a checkerboard hides its faint half from the scales."""
    monkeypatch.setattr(rule, "VALUE_CAP", 1e6)
    shapes, board = SQUARE * 2, np.where(np.indices(SQUARE[0]).sum(axis=0) % 2, 1, 0.2).ravel()
    pods, sizes, errors = Pods(CAUTIOUS, shapes=shapes), np.append(board, np.ones_like(board)), []
    for step in range(50):
        pods.round((gradient(step, shapes, 0, 0) * sizes).astype(np.float32))
        errors.append(rms(pods.residual().reshape(2, -1), 1))
    noisy, plain = errors[-1] / errors[0]
    assert noisy / plain < 0.6 < 0.8 < plain

import os
import subprocess
import sys

import numpy as np
import pytest

from cotune.codecs.ladder import RUNGS, coder, payload_bytes, wire_bits
from cotune.codecs.spec import CodecSpec
from tests.codecs.pods import SHAPES, SIZE, Pods, gradients, relative_error

WITH_FEEDBACK = [bits for bits in RUNGS if bits <= 2]


@pytest.mark.parametrize("pods", [2, 3, 5])
@pytest.mark.parametrize(("bits", "most"), [(32, 1e-12), (16, 2e-5), (8, 3e-4), (4, 0.03)])
def test_the_result_is_the_sum(bits, most, pods):
    sums = gradients(1, pods)[0]
    assert relative_error(Pods(bits, pods).round(sums, 1), sums.sum(axis=0)) < most


@pytest.mark.parametrize("pods", [2, 3])
@pytest.mark.parametrize("bits", WITH_FEEDBACK)
def test_what_was_sent_plus_the_residual_is_what_was_put_in(bits, pods):
    fleet, inputs = Pods(bits, pods), gradients(8, pods)
    results = [fleet.round(sums, step) for step, sums in enumerate(inputs)]
    accounted = np.sum(results, axis=0) + fleet.residual()
    assert relative_error(accounted, inputs.sum(axis=(0, 1))) < 1e-5


@pytest.mark.parametrize(
    ("bits", "kept"), [(0.125, True), (0.03125, False), (1, False), (8, False)]
)
def test_only_a_neighbouring_low_rank_rung_takes_over_the_residual(bits, kept):
    fleet = Pods(0.25, 3)
    fleet.round(gradients(1, 3)[0], 1)
    before = fleet.residual()
    fleet.coders = [
        coder(CodecSpec.of_rung(bits), SHAPES, pod, replacing=old)
        for pod, old in enumerate(fleet.coders)
    ]
    np.testing.assert_array_equal(fleet.residual(), before if kept else 0)


@pytest.mark.parametrize("bits", RUNGS)
@pytest.mark.parametrize("poison", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("pods", [2, 3])
def test_a_value_that_is_not_finite_survives_and_an_abort_leaves_no_trace(bits, poison, pods):
    clean, troubled, inputs = Pods(bits, pods), Pods(bits, pods), gradients(3, pods)
    for step, (sums, place) in enumerate(zip(inputs, (5, 5000, SIZE - 1), strict=True)):
        spoilt = sums.copy()
        spoilt[1, place] = poison
        assert not np.isfinite(troubled.round(spoilt, step, commit=False)[place])
        assert troubled.round(sums, step).tobytes() == clean.round(sums, step).tobytes()


@pytest.mark.parametrize("bits", RUNGS)
@pytest.mark.parametrize("scale", [0.0, 1e-42, 1e-20, 1e25])
def test_finite_values_stay_finite(bits, scale):
    fleet = Pods(bits)
    for step, sums in enumerate(gradients(4)):
        result = fleet.round(sums * np.float32(scale), step)
        assert np.abs(result).max() <= 200 * scale


@pytest.mark.parametrize("value", [1000.0, 1e-6])
def test_16_bits_neither_overflow_nor_underflow_with_256_workers(value):
    sums = np.full((2, SIZE), 128 * value, np.float32)
    np.testing.assert_allclose(Pods(16).round(sums, 1) / 256, value, rtol=0.005)


def test_low_rank_delivers_a_steady_gradient_in_full():
    random = np.random.default_rng(0)
    strengths = 1 / np.arange(1, 65)
    matrix = random.standard_normal((128, 64)) * strengths @ random.standard_normal((64, 256))
    sums, fleet = np.float32([matrix.ravel()] * 2), Pods(0.25, shapes=((128, 256),))
    mean = np.mean([fleet.round(sums, step) for step in range(100)], axis=0)
    assert relative_error(mean, sums.sum(axis=0)) < 0.002


@pytest.mark.parametrize("bits", RUNGS)
def test_a_wide_model_gets_about_the_bits_that_the_rung_names(bits):
    layer = ((4096, 1024), (4096,), (1024, 4096), (1024,), (1024, 1024))
    assert wire_bits(bits, layer) == pytest.approx(bits, rel=0.08)


def test_a_lower_rung_never_sends_more():
    sizes = [payload_bytes(bits, SHAPES) for bits in RUNGS]
    assert sizes == sorted(sizes, reverse=True)


def test_a_payload_of_another_rung_is_refused():
    ours, theirs, sums = (
        coder(CodecSpec.of_rung(4), SHAPES, 0),
        coder(CodecSpec.of_rung(8), SHAPES, 1),
        gradients(1)[0],
    )
    with pytest.raises(ValueError, match="a payload has"):
        ours.finish([theirs.encode(sums[1], 1)], sums[0])


DECODE = """
import hashlib, sys, numpy as np
from cotune.codecs.ladder import RUNGS, coder
from cotune.codecs.spec import CodecSpec
digest = hashlib.sha256()
for bits in RUNGS:
    each = coder(CodecSpec.of_rung(bits), ((300, 500), (40,)), 0)
    out = np.empty(150_040, np.float32)
    for step in range(3):
        # Any bytes under 64 are a payload, and a finite one.
        payloads = np.random.default_rng(step).integers(40, 64, (2, each.size), np.uint8)
        each.finish(list(payloads), out)
        each.commit()
        assert np.isfinite(out).all() and out.any()
        digest.update(out)
print(digest.hexdigest())
"""


def test_decoding_gives_the_same_bits_with_other_kernels_and_without_the_c_module():
    dispatched = np._core._multiarray_umath.__cpu_dispatch__
    old_processor = {
        "OPENBLAS_CORETYPE": "Nehalem",
        "NPY_DISABLE_CPU_FEATURES": " ".join(dispatched),
    }
    no_compiler = "import sys; sys.modules['cotune.codecs._native'] = None\n"
    digests = {
        subprocess.check_output([sys.executable, "-c", script], env=os.environ | variables)
        for script, variables in ((DECODE, {}), (no_compiler + DECODE, old_processor))
    }
    assert len(digests) == 1


@pytest.mark.parametrize("bits", [0.25, 0.03125])
def test_feedback_stays_bounded_where_a_few_rows_and_columns_are_loud(bits):
    random = np.random.default_rng(0)
    sizes = np.outer(1 / np.arange(1, 601), 1 / np.arange(1, 65)).astype(np.float32).ravel()
    pods = Pods(bits, count=1, shapes=((600, 64),))
    for step in range(300):
        fresh = sizes * random.standard_normal((1, len(sizes)), np.float32)
        owed = np.linalg.norm(fresh + pods.residual())
        pods.round(fresh, step)
        assert np.linalg.norm(pods.residual()) <= owed

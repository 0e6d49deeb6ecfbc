import numpy as np
import pytest

from cotune.codecs.ladder import RUNGS
from cotune.codecs.spec import Form
from cotune.core.configuration import BOUNDED_RUNGS
from tests.codecs.pods import SIZE, Pods, coder_at, gradients, relative_error

MATRIX = slice(96, 96 + 96 * 160)


def live(kind, random):
    """Which of one pod's values are not zero in one step."""
    mask, fixed = np.ones(SIZE, bool), np.random.default_rng(0)
    matrix = mask[MATRIX].reshape(96, 160)
    match kind:
        case "padding row":
            matrix[0] = False
        case "few rows" | "some rows":
            matrix[random.random(96) < (0.97 if kind == "few rows" else 0.8)] = False
        case "dead columns":
            matrix[:, fixed.random(160) < 0.5] = False
        case "pruned":
            mask &= fixed.random(SIZE) < 0.5
        case "pruned table":
            mask &= fixed.random(SIZE) < 0.5
            matrix[random.random(96) < 0.7] = False
        case "changing":
            mask &= random.random(SIZE) < random.choice([0.001, 0.1, 0.5, 0.999])
        case "unused tensors":
            mask[: MATRIX.stop] = False
        case "nothing":
            mask[:] = False
    return mask


KINDS = ["dense", "padding row", "few rows", "some rows", "dead columns", "pruned"]
KINDS += ["pruned table", "changing", "unused tensors", "nothing"]
# By cautious rung, about 1.5 times what it leaves owed. Twice the bound leaves four times as much.
MOST_OWED = {8: 2e-5, 5: 6e-5, 4: 2.3e-4, 2.7: 9.5e-4, 2: 6.5e-3, 1.9: 4e-3, 1.4: 0.016}


@pytest.mark.parametrize("pods", [2, 3, 5])
@pytest.mark.parametrize("bits", RUNGS)
def test_zeros_stay_zero_and_the_rest_arrives_through_any_patterns_and_aborts(bits, pods):
    random, fleet = np.random.default_rng(1), Pods(bits, pods)
    kinds = [*np.repeat(KINDS, 2), *random.permutation(KINDS)]
    owed, inputs = np.zeros(SIZE), gradients(len(kinds), pods)
    for step, (kind, sums) in enumerate(zip(kinds, inputs, strict=True)):
        if step % 3 == 0:
            # Only one pod gets as far as the end of a round that is then aborted.
            lone = fleet.coders[0]
            lone.finish([lone.encode(sums[0] * live("changing", random), step)], sums[1].copy())
        sums *= [live(kind, random) for _ in range(pods)]
        result = fleet.round(sums, step)
        assert not result[~sums.any(axis=0)].any(), kind
        owed += sums.sum(axis=0) - result
        if bits >= 2.7 and sums.any():
            assert relative_error(result, sums.sum(axis=0)) < (1e-12 if bits == 32 else 0.03)
    if bits < 16 and fleet.coders[0].spec.form is Form.BOLD:
        assert relative_error(fleet.residual(), owed) < 2e-4  # Residuals are kept in 16 bits.
    elif bits < 16:
        # The cautious form gives up some of its rounding errors when the gradient shrinks.
        assert np.square(owed).sum() < MOST_OWED[bits] * np.square(inputs).sum()


@pytest.mark.parametrize("bits", RUNGS)
@pytest.mark.parametrize("kind", ["padding row", "few rows", "pruned"])
def test_a_value_that_is_not_finite_survives_among_zeros(bits, kind):
    sums = gradients(1)[0] * live(kind, np.random.default_rng(0))
    sums[1, 5000] = np.nan
    assert np.isnan(Pods(bits).round(sums, 1)[5000])


@pytest.mark.parametrize("bits", RUNGS)
def test_a_large_table_costs_its_touched_rows_and_they_arrive_precisely(bits):
    random, fleet = np.random.default_rng(0), Pods(bits, shapes=((20_000, 64),))
    sums = np.zeros((2, 20_000, 64), np.float32)
    for table in sums:
        table[random.choice(20_000, 100, replace=False)] = random.standard_normal((100, 64))
    sums = sums.reshape(2, -1)
    most_bits = {8: 8.25, 5: 8.75}.get(bits, max(bits, 8))
    assert len(fleet.coders[0].encode(sums[0], 1)) < 100 * (64 * most_bits / 8 + 4)
    assert relative_error(fleet.round(sums, 1), sums.sum(axis=0)) < (0.02 if bits > 0.5 else 0.05)


@pytest.mark.parametrize("bits", [32, 16])
def test_a_fixed_mask_is_sent_once(bits):
    one, mask = coder_at(bits), np.random.default_rng(0).random(SIZE) < 0.1
    sizes = []
    for step, (values, out) in enumerate(gradients(2)):
        payload = one.encode(values * mask, step)
        one.finish([payload], out)
        one.commit()
        sizes.append(len(payload))
    assert sizes[1] < sizes[0] - 0.45 * SIZE / 8  # The mask's entropy is 0.47 bits a value.
    assert sizes[1] < 0.12 * one.size


@pytest.mark.parametrize(
    "bits", [bits for bits in RUNGS if bits < 16 and bits not in BOUNDED_RUNGS]
)
def test_a_coded_step_pays_at_most_a_bit_a_value_for_a_fixed_mask(bits):
    one, mask = coder_at(bits), np.random.default_rng(0).random(SIZE) < 0.1
    for step, (values, _) in enumerate(gradients(30)):
        payload = one.encode(values * mask, step)
        one.commit()
    assert 8 * len(payload) / SIZE < max(1.08 * bits, 1)


def test_a_sparse_payload_is_never_taken_for_a_dense_one_of_its_size():
    for size in range(2, 40):
        sums = np.zeros((2, size), np.float32)
        assert not Pods(32, shapes=((size,),)).round(sums, 1).any()


@pytest.mark.parametrize("bits", [8.0, 2.0, 1.0, 0.25])
def test_a_few_zeros_in_a_large_matrix_decode_as_zero_and_take_no_others_with_them(bits):
    random, fleet = np.random.default_rng(0), Pods(bits, shapes=((700, 333),))
    for step, spots in enumerate([1, 3, 0, 2000, 2, 1]):
        sums = 1 + random.random((2, 700, 333), np.float32)
        sums[:, random.integers(700, size=spots), random.integers(333, size=spots)] = 0
        if step > 3:
            sums[:, step] = sums[:, :, -step] = 0
        sums = sums.reshape(2, -1)
        decoded, zeros = fleet.round(sums, step), sums[0] == 0
        assert not decoded[zeros].any()
        # With so few levels, a value may come out as zero by chance.
        assert np.mean(decoded[~zeros] == 0) <= {2.0: 0.001, 1.0: 0.01}.get(bits, 0)

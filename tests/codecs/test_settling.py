import msgspec
import numpy as np
import pytest
import zstandard

from cotune.codecs.streaming import settling

SIZES = np.array([70_000, 0, 3, 96, 40_000])
STARTS, VALUES = np.cumsum(SIZES) - SIZES, SIZES.sum()
STEPS = np.float32([1, 1, 1e3, 1e-6, 1e-2])


def step(seed=0):
    return np.random.default_rng(seed).standard_normal(VALUES, np.float32) * STEPS.repeat(SIZES)


def settled(owns, agreed, grids, shares=(1.0,), shards=3):
    """The new agreed weights, and a pod's bits for each value."""
    out, size = np.full_like(agreed, 7), 0
    for shard in range(shards):
        payloads = [settling.encode(own, agreed, STARTS, grids, shard, shards) for own in owns]
        settling.land([*zip(payloads, shares, strict=True)], agreed, out, STARTS, shard, shards)
        size += len(payloads[0])
    return out, 8 * size / VALUES


@pytest.mark.parametrize("length", [0.01, 3, 500, 2e4])
@pytest.mark.parametrize("shards", [1, 3, 16])
def test_no_value_is_left_more_than_half_of_its_own_tensors_grid_from_the_mean(length, shards):
    agreed, grids = step(), STEPS / 4
    owns = [agreed + np.float32(length) * step(seed) for seed in (1, 2)]
    out, _ = settled(owns, agreed, grids, (0.75, 0.25), shards)
    mean = 0.75 * owns[0].astype(float) + 0.25 * owns[1]
    rounding = 2e-7 * (np.abs(owns[0]) + np.abs(owns[1]))
    assert (np.abs(out - mean) <= grids.repeat(SIZES) / 2 + rounding).all()


@pytest.mark.parametrize("grid", [0, 0.25])
def test_a_weight_with_no_distance_stays_as_it_is_and_the_others_lose_no_more_for_it(grid):
    is_pruned = np.random.default_rng(0).random(VALUES) < 0.5
    own, agreed = np.where(is_pruned, np.float32(-0.0), step(1)), np.full(VALUES, -0.0, np.float32)
    out, _ = settled([own], agreed, STEPS * np.float32(grid))
    assert out[is_pruned].tobytes() == agreed[is_pruned].tobytes()
    assert (np.abs(out - own) <= 0.5001 * grid * STEPS.repeat(SIZES)).all()


def test_a_distance_that_is_not_finite_lands_so_and_spoils_no_other():
    own = step()
    own[[5, 70_001]] = np.nan, -np.inf
    out, _ = settled([own], np.zeros_like(own), STEPS / 4)
    assert np.flatnonzero(~np.isfinite(out)).tolist() == [5, 70_001]


@pytest.mark.parametrize(("length", "most_bits"), [(4, 6.3), (1, 4.3), (0.25, 2.4), (0.01, 0.05)])
def test_a_distance_that_has_shrunk_takes_fewer_bits(length, most_bits):
    own = np.float32(length) * step()
    assert settled([own], np.zeros_like(own), STEPS / 4)[1] < most_bits


def test_each_grid_follows_its_tensors_steps_since_the_last_settling():
    sizes, heir, zeros = *(settling.StepSizes(STARTS, SIZES) for _ in "ab"), 0 * step()
    sizes.observe(zeros, 1000 * step())
    sizes.start_over()
    assert not sizes.grids(4).any()
    for seed in range(64):
        sizes.observe(zeros, step(seed) * np.float32(1 if seed < 32 else 7))
    heir.load(sizes.state())
    assert heir.grids(4) == pytest.approx(5 * STEPS * (SIZES > 0) / 4, rel=0.3)
    assert heir.grids(8) == pytest.approx(sizes.grids(4) / 16)


CLAIMS_A_PETABYTE = zstandard.FRAME_HEADER + b"\xc0\0" + (1 << 50).to_bytes(8, "little")


@pytest.mark.parametrize("low", [None, b"no frame", CLAIMS_A_PETABYTE])
def test_a_malformed_payload_is_refused(low):
    own, agreed = step(), step(1)
    first, *rest = msgspec.msgpack.decode(settling.encode(own, agreed, STARTS, STEPS, 0, 1))
    chunks = [(first[0], low, *first[2:]), *rest] if low else [first]
    with pytest.raises(ValueError):
        settling.land([(msgspec.msgpack.encode(chunks), 1)], agreed, own, STARTS, 0, 1)


def test_half_a_grid_is_within_an_eighth_of_the_true_step_though_that_is_estimated():
    size, draw = 1 << 14, np.random.default_rng(0)
    for _ in range(50):
        sizes, zeros = settling.StepSizes(np.array([0]), np.array([size])), np.zeros(size, "f")
        for _ in range(7):
            sizes.observe(zeros, draw.choice(np.float32([-1, 0, 0, 1]), size))
        assert 0.5**0.5 / 10 < sizes.grids(4)[0] / 2 <= 0.5**0.5 / 8

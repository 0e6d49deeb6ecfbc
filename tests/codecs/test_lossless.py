import numpy as np
import pytest

from cotune.codecs.kernels import NATIVE
from cotune.codecs.ladder import coder, spec_of
from cotune.codecs.lossless import cells, factors, packer
from cotune.codecs.lossless.packer import Packer
from cotune.core.configuration import Packing, Setting

SIDES = 96, 300
SHAPES = ((7,), SIDES, (3, 5), SIDES[::-1], (1,))


def halves(values):
    with np.errstate(over="ignore"):
        return (np.asarray(values, np.float32).view(np.uint32) >> 16).astype(np.uint16)


def of_rank(random, rank):
    return random.standard_normal((SIDES[0], rank)) @ random.standard_normal((rank, SIDES[1]))


def spoiled(random, value):
    return np.where(random.random(SIDES) < 0.001, value, of_rank(random, 5))


MATRICES = {
    "noise": lambda random: random.standard_normal(SIDES),
    "low rank": lambda random: of_rank(random, 8),
    "constant": lambda random: np.full(SIDES, 0.3),
    "zeros": lambda random: np.zeros(SIDES),
    "negative zeros": lambda random: 0 * of_rank(random, 1),
    "one value": lambda random: np.eye(*SIDES, SIDES[1] - 1),
    "one row": lambda random: of_rank(random, 3) * np.eye(SIDES[0], 1),
    "empty lines": lambda random: of_rank(random, 8) * (of_rank(random, 1) > 0.5),
    "heavy tails": lambda random: random.standard_cauchy(SIDES) ** 3,
    "any size": lambda random: of_rank(random, 2) * 10 ** random.uniform(-42, 37, SIDES),
    "uneven rows": lambda random: of_rank(random, 2) * np.logspace(-42, 37, SIDES[0])[:, None],
    "uneven columns": lambda random: of_rank(random, 2) * np.logspace(-42, 37, SIDES[1]),
    "subnormal": lambda random: of_rank(random, 4) * 1e-39,
    "huge": lambda random: of_rank(random, 4).clip(-3, 3) * 1e38,
    "infinite": lambda random: spoiled(random, -np.inf),
    "nan": lambda random: spoiled(random, np.nan),
    "all nan": lambda random: np.full(SIDES, np.nan),
    "any bits": lambda random: random.integers(2**32, size=SIDES, dtype=np.uint32).view("f4"),
}


def chunk(kind, seed=0):
    random, make = np.random.default_rng(seed), MATRICES[kind]
    parts = random.random(7), make(random), random.random(15), make(random).T, [2.0]
    return np.concatenate([halves(part).ravel() for part in parts])


def bits_of(kind, guesses=True):
    values = chunk(kind)
    return 8 * len(Packer(SHAPES, guesses).pack(values.data)) / len(values)


@pytest.mark.parametrize("guesses", [False, True])
@pytest.mark.parametrize("kind", MATRICES)
def test_a_reader_with_no_past_gets_back_every_bit(kind, guesses):
    writer = Packer(SHAPES, guesses)
    for seed in range(4):
        values = chunk(kind, seed)
        assert Packer(SHAPES, guesses).unpack(writer.pack(values.data)) == values.tobytes()


@pytest.mark.skipif(not NATIVE, reason="there was no compiler")
@pytest.mark.parametrize("kind", MATRICES)
def test_the_kernels_and_their_statement_write_and_read_the_same_bytes(kind, monkeypatch):
    assert packer.split is not cells.split
    values = chunk(kind)
    native = Packer(SHAPES, True).pack(values.data)
    monkeypatch.setattr(packer, "split", cells.split)
    monkeypatch.setattr(packer, "join", cells.join)
    assert Packer(SHAPES, True).pack(values.data) == native
    assert Packer(SHAPES, True).unpack(native) == values.tobytes()


def test_noise_takes_about_its_entropy_and_a_low_rank_far_less():
    assert 10.5 < bits_of("noise", guesses=False) < 10.9
    assert 10.5 < bits_of("noise") < 10.9
    assert bits_of("low rank") < 4.5


def test_the_largest_product_is_exact():
    random = np.random.default_rng(0)
    left, right = (2**15 - 1 - random.integers(9, size=(2, factors.MOST_RANK, 20))).astype(np.int16)
    shifts = np.array([0] + [factors.MOST_SHIFT] * (factors.MOST_RANK - 1), np.uint8)
    exact = (left.astype(np.int64) << shifts[:, None]).T @ right
    assert np.array_equal(factors.Factors(left, right, shifts).product().astype(np.int64), exact)


def test_the_sign_of_a_guess_of_zero_does_not_matter():
    values, lines = halves(np.arange(-8, 8).reshape(4, 4)), np.zeros((2, 4), np.int32)
    zeros = np.zeros((4, 4))
    assert packer.split(values, zeros, lines, lines) == packer.split(values, -zeros, lines, lines)


@pytest.mark.parametrize("kind", ["low rank", "empty lines"])
def test_a_damaged_payload_never_gives_other_values(kind, cases=300):
    values, random, reader = chunk(kind), np.random.default_rng(1), Packer(SHAPES, True)
    sound, refused = Packer(SHAPES, True).pack(values.data), 0
    for trial in range(cases):
        damaged, at = bytearray(sound), int(len(sound) ** random.random())
        damaged[at] ^= int(random.integers(1, 256))
        try:
            assert reader.unpack(damaged[: None if trial % 10 else at]) == values.tobytes()
        except ValueError:
            refused += 1
    assert refused > 0.9 * cases


@pytest.mark.parametrize("pods", [2, 4])
@pytest.mark.parametrize("packing", [Packing.BYTES, Packing.GUESSES])
def test_a_packed_sum_has_the_bits_of_a_plain_one(packing, pods):
    def results(spec):
        coders, random = [coder(spec, SHAPES, pod) for pod in range(pods)], np.random.default_rng(0)
        for step in range(12):
            kinds = random.choice(["noise", "low rank", "one row", "any size"], pods)
            sums = [(chunk(kind, step).astype(np.uint32) << 16).view("f4") / 3 for kind in kinds]
            payloads = [bytes(it.encode(own, step)) for it, own in zip(coders, sums, strict=True)]
            payloads = [bytes(coders[1].merge(payloads))] if pods > 2 else payloads
            for each, out in zip(coders, sums, strict=True):
                each.finish(payloads, out)
                each.commit()
                yield out.tobytes()

    half = Setting(16, 1)
    assert [*results(spec_of(half, packing=packing))] == [*results(spec_of(half))]

from concurrent.futures import ThreadPoolExecutor
from importlib import import_module
from itertools import product

import numpy as np
import pytest
from numpy._core._multiarray_umath import __cpu_features__

from cotune.codecs.kernels import NATIVE
from cotune.codecs.streaming import Match, Piece, Stream, blocks, layout, piece_bytes, stream

RATES = [(0.5, 0), (0.06, 0.2), (0, 0.25), (2.5, 1.5), (0, 0), (0.015, 0.015), (4, 0)]
SIZES = [3, 0, 20_000, 1, 127, 128, 129, 1024, 64, 30_001, 5]


@pytest.fixture(autouse=True)
def small_shards(monkeypatch):
    monkeypatch.setattr(layout, "SHARD_VALUES", 2**14)


class Pods:
    """Each tensor is a view of its pod's row, with a gap after it that nothing may touch."""

    def __init__(self, seed=0, sizes=SIZES, shares=(0.5, 0.5), shapes=()):
        self.random, self.shares = np.random.default_rng(seed), dict(enumerate(shares))
        starts = np.cumsum([0, *(size + 1 for size in sizes)])
        self.live = np.delete(np.arange(starts[-1]), starts[1:] - 1)
        self.agreed = np.tile(self.random.standard_normal(starts[-1], np.float32), (len(shares), 1))
        self.own, self.start = self.agreed.copy(), self.agreed[0].copy()

        def tensors(row):
            return [row[start:][:size] for start, size in zip(starts, sizes, strict=False)]

        self.streams = [
            Stream(tensors(self.own[pod]), tensors(self.agreed[pod]), pod, shapes)
            for pod in self.shares
        ]
        self.flying, self.steps, self.noise_share, self.spares = [], 0, 0.0, False

    def train(self, where=1):
        moves = self.random.normal(0, 0.01, (len(self.shares), len(self.live))) * where
        self.own[:, self.live] += moves.astype(np.float32)
        return moves.astype(np.float32)

    def code(self, on_time, late, gradients=None):
        self.steps += 1
        return [
            piece
            for pod, each in enumerate(self.streams)
            for shard in range(each.shards)
            for piece in each.code(
                shard,
                None if gradients is None else gradients[pod],
                on_time,
                late,
                self.steps,
                self.noise_share,
                factors=True,
                spares=self.spares,
            )
        ]

    def cross(self, on_time, late=0, gradients=None, each=map):
        pieces = self.code(on_time, late, gradients)
        due = self.flying + [piece for piece in pieces if not piece.late]
        self.flying = [piece for piece in pieces if piece.late]
        for pod, side in enumerate(self.streams):
            shuffled = [due[at] for at in self.random.permutation(len(due))]
            side.land(shuffled, [p for p in self.flying if p.pod == pod], self.shares, each)
        return pieces

    def mean(self):
        return np.array(list(self.shares.values())) @ self.own

    def energy(self):
        return np.square(self.own - self.agreed, dtype=float).sum()


def drawn(seed):
    """Pods of any sizes, with a model of any tensors, part of which never moves."""
    random = np.random.default_rng(seed)
    sizes = (2 ** random.uniform(-1, 14, random.integers(1, 40))).astype(int).tolist()
    pods = Pods(seed, sizes, random.dirichlet(np.ones(random.integers(2, 6))).tolist())
    values, pods.noise_share = sum(sizes), seed % 3 / 2
    rows = np.repeat(random.random(values) < 0.8, random.choice([24, 64, 300]))[:values]
    scales = np.repeat(10 ** random.uniform(-2, 1, values), 500)[:values]
    return pods, rows * scales * (random.random(values) < random.choice([0.5, 0.999, 1]))


@pytest.mark.parametrize("seed", range(20))
def test_pods_agree_keep_their_mean_and_their_zeros_and_stay_within_their_bits(seed):
    pods, where = drawn(seed)
    mean, still = pods.mean(), np.delete(np.arange(len(pods.start)), pods.live[where != 0])
    for rates in pods.random.permutation(RATES).tolist():
        gradients = pods.train(where)
        mean[pods.live] += np.array(list(pods.shares.values())) @ gradients
        pieces = pods.cross(*rates, gradients)
        for late, bits in enumerate(rates):
            sent = sum(len(p.payload) for p in pieces if (p.pod, p.late) == (0, late))
            assert sent <= piece_bytes(len(where), bits)
        assert len({row.tobytes() for row in pods.agreed}) == 1
        assert (pods.own[:, still] == pods.start[still]).all()
        assert (pods.agreed[:, still] == pods.start[still]).all()
        np.testing.assert_allclose(pods.mean(), mean, atol=1e-5)
    pods.cross(0)
    pods.cross(32)
    np.testing.assert_allclose(pods.agreed[0], mean, atol=1e-3)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.skipif(not NATIVE, reason="there was no compiler")
def test_the_native_kernels_give_the_bits_of_their_statement(seed, monkeypatch):
    names = ["_blocks", "_wide_blocks"][: 1 + __cpu_features__.get("AVX512_SKX", False)]
    natives = [import_module(f"cotune.codecs.streaming.{name}") for name in names]
    assert stream.kernels is natives[-1]

    def run(kernels):
        monkeypatch.setattr(stream, "kernels", kernels)
        (pods, where), seen = drawn(seed), []
        pods.own[:, pods.live[::50]] = pods.agreed[:, pods.live[::50]] = -0.0
        for step, rates in enumerate([*RATES, *RATES, (1, 1), (1, 1), (0.1, 0.1), (0.1, 0.5)]):
            gradients = pods.train(where) * np.float32(10.0 ** pods.random.integers(-20, 20))
            if step == 2 * len(RATES) + 2:
                odd = pods.random.choice(pods.live, 4)
                pods.own[0, odd] = gradients[0, :4] = np.nan, -np.inf, 1e25, 1e17
            seen += pods.cross(*rates, gradients if step != 3 else None)
        weights = np.stack([pods.own, pods.agreed])
        return seen, np.where(np.isnan(weights), np.nan, weights).tobytes()

    assert list(map(run, natives)) == [run(blocks)] * len(natives)


@pytest.mark.parametrize("sizes", [[2**16], [61] * 1000, [1100] * 60])
@pytest.mark.parametrize(("bits", "left"), [(0.06, 0.97), (0.5, 0.72), (1.2, 0.39), (4, 0.045)])
def test_the_bits_are_spent_and_take_away_what_a_gaussian_allows(sizes, bits, left):
    pods = Pods(sizes=sizes)
    pods.train()
    before, pieces = pods.energy(), pods.cross(bits)
    assert pods.energy() < left * before
    assert sum(len(each.payload) for each in pieces) > 2 * 0.85 * bits * sum(sizes) / 8


def test_a_late_piece_codes_only_what_is_neither_on_time_nor_in_flight():
    pods = Pods(sizes=[2**16])
    pods.train()
    before = pods.energy()
    pods.cross(1.1, 1.1)
    pods.cross(1.1, 1.1)
    pods.cross(0)
    assert pods.energy() < 0.4**4 * before


def test_a_late_piece_moves_nothing_until_it_is_due_and_is_coded_again_after_a_recall():
    pods = Pods(shares=(0.2, 0.8))
    pods.train()
    own, mean = pods.own.copy(), pods.mean()
    pods.cross(0, 16)
    assert (pods.own == own).all() and (pods.agreed == pods.start).all()
    pods.flying = []
    for each in pods.streams:
        each.recall()
    pods.cross(32)
    np.testing.assert_allclose(pods.agreed[0], mean, atol=1e-4)


@pytest.mark.parametrize(
    ("bits", "noise_share", "age", "longer"),
    [
        ((0.01, 24), 1, 8, 1.25),
        ((0.01, 24), 0.5, 4, 1.25),
        ((0.01, 24), 1, 1, 1.6),
        ((0, 24), 1, 4, 1),
        ((24, 0), 1, 4, 1),
    ],
)
def test_beside_an_on_time_piece_the_late_one_aims_ahead(bits, noise_share, age, longer):
    pods = Pods(sizes=[2**14])
    pods.noise_share, velocity = noise_share, pods.train() / age
    for _ in range(age - 1):
        pods.cross(0, 0, velocity)
    pods.cross(*bits, velocity)
    pods.cross(0)
    moved = (pods.agreed[0] - pods.start)[pods.live]
    assert np.median(moved / velocity.mean(axis=0)) == pytest.approx(longer * age, rel=0.01)


def test_between_surveys_the_books_keep_up_with_blocks_that_move_unequally():
    """Against a coder that looks at all blocks in every step."""

    def left(survey_steps, monkeypatch):
        monkeypatch.setattr(stream, "SURVEY_STEPS", survey_steps)
        pods, speeds, energies = Pods(sizes=[2**15]), np.repeat(np.geomspace(0.03, 3, 256), 128), []
        for _ in range(60):
            pods.train(speeds)
            pods.cross(0.06, 0.29, np.ones((2, 2**15), np.float32))
            energies.append(pods.energy())
        return np.mean(energies[20:])

    with pytest.MonkeyPatch.context() as monkeypatch:
        assert left(8, monkeypatch) < 1.03 * left(1, monkeypatch)


def test_a_row_that_is_seldom_touched_is_sent_at_once():
    pods = Pods(sizes=[2**14])
    for row in pods.random.integers(128, size=40):
        gradients = pods.train(np.arange(2**14) // 128 == row)
        before = pods.energy()
        pods.cross(0.35, 0, gradients)
        assert pods.energy() < 0.01 * before


def test_steep_blocks_go_first():
    pods = Pods(sizes=[2**14])
    gradients = pods.train()
    gradients[:, 2**13 :] *= 4
    pods.cross(0.4, 0, gradients)
    moved = np.flatnonzero(pods.agreed[0] != pods.start)
    assert moved.min() >= 2**13


@pytest.mark.parametrize(("moved_by", "is_sent"), [(0.03, False), (0.08, True)])
def test_a_flat_block_is_sent_once_it_is_far_from_the_agreed_weights(moved_by, is_sent):
    pods = Pods(sizes=[2**14])
    for weights in pods.own, pods.agreed, pods.start:
        weights *= 0.1
    gradients = pods.train(3)
    gradients[:, :128] *= 1e-4
    pods.own[:, :128] += moved_by
    pods.cross(0.1, 0, gradients)
    assert (pods.agreed[0, :128] != pods.start[:128]).any() == is_sent


def test_a_table_sends_only_its_touched_rows():
    pods = Pods(sizes=[4096 * 64])
    pods.train(np.repeat(np.arange(4096) % 100 == 7, 64))
    before = pods.energy()
    pods.cross(0.125)
    assert pods.energy() < 0.1 * before
    assert np.count_nonzero(pods.agreed[0] != pods.start) <= 41 * 64


def test_a_model_of_a_few_values_still_crosses():
    pods = Pods(sizes=[3, 1])
    pods.train()
    before = pods.energy()
    pods.cross(0.06)
    assert pods.energy() < 1e-3 * before


@pytest.mark.parametrize("bad", [np.nan, np.inf, -np.inf])
def test_a_distance_that_is_not_finite_lands_so(bad):
    pods = Pods()
    pods.train()
    pods.own[1, 500] = bad
    pods.cross(0.015)
    assert np.isnan([pods.own[:, 500], pods.agreed[:, 500]]).all()


def test_coding_changes_no_weight():
    pods = Pods()
    gradients, own = pods.train(), pods.own.copy()
    pods.code(1, 1, gradients)
    assert (pods.own == own).all() and (pods.agreed == pods.start).all()


def test_shards_may_land_on_several_threads():
    alone, together = Pods(), Pods()
    with ThreadPoolExecutor(4) as pool:
        for rates in RATES:
            alone.cross(*rates, alone.train())
            together.cross(*rates, together.train(), pool.map)
    assert together.streams[0].shards == 4
    assert (alone.own == together.own).all()


def test_a_damaged_payload_is_refused_before_anything_changes_or_stays_in_bounds():
    pods = Pods()
    pods.train(np.arange(len(pods.live)) % 300 > 0)
    *good, last = pods.code(0.3, 0)
    whole, gaps = last.payload, np.delete(np.arange(len(pods.start)), pods.live)
    wrong_length = [whole[:size] for size in range(len(whole))] + [whole + b"\0"]
    flipped = [
        whole[:at] + bytes([whole[at] ^ 1 << bit]) + whole[at + 1 :]
        for at in [*range(10), *range(len(whole) - 80, len(whole))]
        for bit in range(8)
    ]
    refused = []
    for payload in wrong_length + flipped:
        before = pods.own.tobytes(), pods.agreed.tobytes()
        try:
            pods.streams[0].land([*good, last._replace(payload=payload)], [], pods.shares)
        except ValueError:
            refused.append(payload)
            assert (pods.own.tobytes(), pods.agreed.tobytes()) == before
    assert set(wrong_length) < set(refused)
    assert (pods.own[0, gaps] == pods.start[gaps]).all()


@pytest.mark.parametrize("bits", [0.02, 0.3, 3])
def test_the_native_reader_refuses_and_reads_what_its_statement_does(bits):
    def read(kernels, payload):
        try:
            seed, floor, *arrays = kernels.unpack(payload, count)
        except ValueError:
            return None
        return seed, floor, *map(bytes, arrays)

    pods = Pods()
    pods.train(np.arange(len(pods.live)) % 300 > 0)
    piece = pods.code(bits, 0)[-1]
    count, whole = pods.streams[0]._shards[piece.shard].blocks, piece.payload
    assert read(stream.kernels, whole)
    for at, bit in product([*range(10), *range(len(whole))[-120:]], range(8)):
        flipped = whole[:at] + bytes([whole[at] ^ 1 << bit]) + whole[at + 1 :]
        assert read(stream.kernels, flipped) == read(blocks, flipped)


def test_pieces_and_arrays_that_do_not_belong_are_refused():
    pods = Pods()
    side, piece = pods.streams[0], pods.code(0.3, 0)[0]
    for due, leaving in [
        ([piece, piece], []),
        ([piece._replace(pod=2)], []),
        ([piece._replace(shard=-1)], []),
        ([], [piece]),
        ([], [Piece(1, 0, True, piece.payload)]),
    ]:
        with pytest.raises(ValueError, match=r"piece|pod"):
            side.land(due, leaving, pods.shares)
    with pytest.raises(ValueError, match="gradient"):
        side.code(0, np.zeros(7, np.float32), 1, 0, 0)
    for wrong in np.zeros(4), np.zeros(5, np.float32), np.zeros(8, np.float32)[::2]:
        with pytest.raises(ValueError, match="flat fp32"):
            Stream([np.zeros(4, np.float32)], [wrong], 0)


def watch(match, shares, noise, steps, seed=0):
    """The mean gradient has a signal of 1 and this much noise, both as squares."""
    random = np.random.default_rng(seed)
    for step in steps:
        gradients = {
            pod: random.normal(1, (noise / share) ** 0.5, 2000).astype(np.float32)
            for pod, share in shares.items()
        }
        match.observe({pod: match.sample(each, step) for pod, each in gradients.items()}, shares)


@pytest.mark.parametrize("shares", [(0.5, 0.5), (0.25,) * 4, (0.1, 0.3, 0.6)])
@pytest.mark.parametrize("noise", [0, 1, 100])
def test_the_match_is_the_ratio_of_a_pods_gradient_to_the_mean(shares, noise):
    match = Match(2000)
    assert match.rate(0) == 1
    watch(match, dict(enumerate(shares)), noise, range(200))
    assert match.noise_share == pytest.approx(noise / (1 + noise), abs=0.08)
    for pod, share in enumerate(shares):
        ratio = ((1 + noise / share) / (1 + noise)) ** 0.5
        assert match.rate(pod) == pytest.approx(ratio, rel=0.06)


def test_rows_that_are_never_used_do_not_hide_the_noise():
    sizes, random = (2_000_000, 3000, 64, 4000, 64), np.random.default_rng(0)
    match, joiner, gradients = Match(*sizes), Match(*sizes), np.zeros((2, sum(sizes)), np.float32)
    for step in range(1, 120, 4):
        gradients[:, sizes[0] :] = random.normal(size=(2, sum(sizes[1:])))
        match.observe({pod: match.sample(gradients[pod], step) for pod in (0, 1)}, {0: 0.5, 1: 0.5})
    assert match.rate(0) == pytest.approx(2**0.5, rel=0.03)
    joiner.load(match.state())
    assert (joiner.sample(gradients[0], 1) == match.sample(gradients[0], 1)).all()


def test_a_joiner_follows_the_match_and_a_bad_step_teaches_it_nothing():
    first, joiner, shares = Match(2000), Match(2000), {0: 0.3, 1: 0.7}
    watch(first, shares, 1, range(20))
    joiner.load(first.state())
    sample = first.sample(np.ones(2000, np.float32), 1)
    first.observe({0: sample}, shares)
    first.observe({0: sample, 1: sample * np.nan}, shares)
    assert joiner.rate(0) == first.rate(0) > 1
    for match in first, joiner:
        watch(match, shares, 1, range(20, 40), seed=1)
    assert joiner.state() == first.state()
    for state in b"", b"\x01", Match(10).state():
        with pytest.raises(ValueError):
            joiner.load(state)


def test_a_coordinate_whose_gradient_has_long_been_zero_no_longer_counts():
    match, shares = Match(2), {0: 0.5, 1: 0.5}
    match.observe({0: np.float32([1, 1]), 1: np.float32([1, -1])}, shares)
    assert match.rate(0) > 1
    for _ in range(2500):
        match.observe(dict.fromkeys(shares, np.float32([1, 0])), shares)
    assert match.rate(0) == 1

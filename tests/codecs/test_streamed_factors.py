"""Matrices that stream as low-rank factors."""

from math import prod

import numpy as np
import pytest

from cotune.codecs.kernels import NATIVE
from cotune.codecs.streaming import factors, layout, piece_bytes, tiles
from cotune.codecs.streaming.kernels import tile_kernels
from tests.codecs.test_streaming import Pods

SHAPES = (7,), (150, 133), (64,), (40, 3, 5, 9), (), (3, 500), (300, 70), (1100,)
SIZES = [*map(prod, SHAPES)]
SQUARE = ((256, 256),)


@pytest.fixture(params=["native", "numpy"])
def either_kernels(request, monkeypatch):
    if request.param == "numpy":
        monkeypatch.setattr(tiles, "tile_kernels", factors)


def pods_of(shapes, factored=True, **options):
    return Pods(sizes=[*map(prod, shapes)], shapes=shapes * factored, **options)


def listed(pods):
    return sum(search.listed_values for search in pods.streams[0]._searches)


def sent_bits(pieces, pods):
    return sum(8 * len(it.payload) for it in pieces if it.pod == 0) / len(pods.live)


@pytest.mark.parametrize("seed", range(4))
def test_pods_agree_keep_their_mean_and_what_never_moved(seed, either_kernels, monkeypatch):
    monkeypatch.setattr(layout, "SHARD_VALUES", 2**14)
    monkeypatch.setattr(tiles, "TILE_VALUES", 2**13)
    pods = pods_of(SHAPES, seed=seed, shares=[(0.5, 0.5), (0.1, 0.6, 0.3)][seed % 2])
    masks, pods.noise_share = [np.ones(shape) for shape in SHAPES], seed / 3
    masks[1][::7] = masks[1][:, 5] = masks[6][250, 3] = 0
    where, mean = np.concatenate([mask.ravel() for mask in masks]), pods.mean()
    still = np.delete(np.arange(len(pods.start)), pods.live[where != 0])
    for rates in [(0.5, 0), (0.1, 0.4), (0, 0.5), (0.01, 0.01), (3, 0), (0.3, 0.7), (0.2, 0.3)] * 2:
        gradients = pods.train(where)
        mean[pods.live] += np.array([*pods.shares.values()]) @ gradients
        pieces = pods.cross(*rates, gradients)
        for late, bits in enumerate(rates):
            sent = sum(len(it.payload) for it in pieces if (it.pod, it.late) == (0, late))
            assert sent <= piece_bytes(len(where), bits)
        assert len({row.tobytes() for row in pods.agreed}) == 1
        assert (np.vstack([pods.own, pods.agreed])[:, still] == pods.start[still]).all()
        np.testing.assert_allclose(pods.mean(), mean, atol=1e-5)
    # All but the tile with a hole.
    assert listed(pods) == SIZES[1] + SIZES[3] + 192 * 70
    pods.cross(0)
    for stream in pods.streams:
        stream.recall()
    pods.cross(32)
    np.testing.assert_allclose(pods.agreed[0], mean, atol=1e-4)


@pytest.mark.skipif(not NATIVE, reason="there was no compiler")
@pytest.mark.parametrize("shape", [(16, 256), (67, 65), (301, 17), (128, 192)])
def test_the_native_kernels_find_as_much_and_land_any_bytes_as_their_statement_does(shape):
    random, (rows, width) = np.random.default_rng(0), shape
    weights = random.standard_normal((2, rows * width), np.float32)
    weights[:, :width] = -0.0

    def search(kernels, ahead=()):
        books = np.zeros((factors.BOOKS, rows), np.float32)
        return kernels.search(*weights, width, ahead, weights[0], books, 1, 8, 0.5, 1.3)[0]

    found = [factor for _, factor in search(tile_kernels)]
    ahead = tuple((factor, 0.0, True) for factor in found[:3])
    native, stated = ([gain for gain, _ in search(it, ahead)] for it in (tile_kernels, factors))
    assert tile_kernels is not factors and native == pytest.approx(stated, rel=0.1)

    found += [b"", b"\1", found[0][:9], found[0][:-3], found[0] + b"\xff", b"\xff" * 90]
    found += [found[0][:2] + random.bytes(60), found[0][:2] + (bytes(5) + b"\1") * 400]
    terms = tuple((factor, random.random(), n % 3 == 0) for n, factor in enumerate(found))
    landed = [weights.copy(), weights.copy()]
    for kernels, copy in zip((tile_kernels, factors), landed, strict=True):
        kernels.land(*copy, width, terms)
    assert landed[0].tobytes() == landed[1].tobytes() != weights.tobytes()


def test_a_distance_of_low_rank_crosses_in_a_few_steps(either_kernels):
    def left(factored):
        pods, gradients = pods_of(SQUARE, factored), np.ones((2, 2**16), np.float32)
        pods.cross(0.15, 0, gradients)
        moves = pods.random.normal(size=(2, 256, 2)) @ pods.random.normal(size=(2, 2, 256))
        pods.own[:, pods.live] += (gradients := np.float32(moves.reshape(2, -1) / 100))
        before = pods.energy()
        for _ in range(3):
            pods.cross(0.15, 0, gradients)
        return pods.energy() / before

    assert left(factored=True) < 0.15 and left(factored=False) > 0.4


def test_factors_in_flight_are_not_sent_again(either_kernels):
    pods, gradients = pods_of(SQUARE), np.ones((2, 2**16), np.float32)
    for _ in range(2):
        pods.cross(0, 0.3, gradients)
    pods.own[0, pods.live] += 1
    for _ in range(3):
        pods.cross(0, 0.3, gradients)
    np.testing.assert_allclose((pods.agreed[0] - pods.start)[pods.live], 0.5, atol=0.01)


@pytest.mark.parametrize("shape", [(184, 184), (150, 133), (300, 70), (1000, 17), (70, 1001)])
def test_no_block_that_is_still_coded_holds_a_value_of_a_tile(shape, monkeypatch):
    monkeypatch.setattr(tiles, "TILE_VALUES", 2**13)
    shapes = (7,), shape, (9,), shape
    weights = [np.zeros(prod(each), np.float32) for each in shapes]
    (shard,), (dealt,) = layout.lay_out(weights, weights), tiles.deal(shapes, 1)
    # For each place in the blocks: its tile; or -1 for any other value, and -2 for none.
    owners = np.full(shard.blocks * layout.BLOCK, -2)
    for start, stop in shard.table[:, :2]:
        owners[start:stop] = -1
    for number, tile in enumerate(dealt):
        owners[shard.table[tile.tensor, 0] :][tile.span] = number
    by_block = owners.reshape(shard.blocks, -1)
    assert (owners == -1).sum() == 7 + 9
    for number, tile in enumerate(dealt):
        skipped = by_block[tile.blocks(shard)]
        assert (skipped == number).sum() == (skipped != -2).sum() == tile.values
        assert tile.rows >= tiles.LEAST_SIDE


def test_the_distance_stays_small_at_the_end_of_a_matrix_that_fills_no_whole_block():
    pods = pods_of(((184, 184), (184,)))
    pods.noise_share, longest = 1.0, []
    for _ in range(300):
        gradients = pods.train()
        gradients[:, 183 * 184 :] *= 30
        pods.cross(0.1, 0.9, gradients)
        longest.append(np.abs(pods.own - pods.agreed).max())
    assert max(longest) < 3 * max(longest[:10])


@pytest.mark.parametrize(("kind", "share"), [("dense", 0.5), ("table", 1), ("pruned", 1)])
def test_bits_are_spared_only_where_factors_serve(kind, share):
    pods = pods_of(SQUARE * 4)
    pods.spares, kept = True, pods.random.random(2**18) < 0.9
    for _ in range(12):
        rows = np.repeat(pods.random.random(1024) < 0.1, 256)
        where = {"dense": 1, "table": rows, "pruned": kept}[kind]
        pieces = pods.cross(0.05, 0.2, pods.train(where))
    assert sent_bits(pieces, pods) == pytest.approx(0.25 * share, rel=0.12)


@pytest.mark.parametrize("bad", [np.nan, np.inf])
def test_a_tile_that_is_not_finite_goes_back_to_blocks_and_lands_so(bad, either_kernels):
    pods = pods_of(SQUARE)
    pods.cross(0.3, 0, pods.train())
    assert listed(pods)
    pods.own[0, 500] = bad
    for _ in range(2):
        pods.cross(0.3, 0, pods.train())
    assert np.isnan(pods.agreed[:, 500]).all()


def test_a_damaged_payload_is_refused_before_anything_changes_or_stays_in_bounds():
    pods = pods_of(((64, 70), (5,)))
    pods.cross(1, 0, pods.train())
    piece, gaps = pods.code(1, 0, pods.train())[1], [64 * 70, -1]
    whole, refused = piece.payload, []
    cut = [whole[:size] for size in range(len(whole))]
    changed = [whole[:at] + bytes([whole[at] ^ 0x41]) + whole[at + 1 :] for at in range(len(whole))]
    for payload in cut + changed:
        before = pods.own.tobytes(), pods.agreed.tobytes()
        try:
            pods.streams[0].land([piece._replace(payload=payload)], [], pods.shares)
        except ValueError:
            refused.append(payload)
            assert (pods.own.tobytes(), pods.agreed.tobytes()) == before
    assert set(cut) < set(refused)
    assert (pods.own[0, gaps] == pods.start[gaps]).all()

import numpy as np
import pytest

from cotune.codecs.streaming import noise, outliers
from cotune.codecs.streaming.noise import TensorNoise
from cotune.codecs.streaming.outliers import Heard, pack, unpack


def entries(places, values, excess=0):
    bits = np.asarray(values, np.float32).view(np.uint32).astype(np.uint64) >> 16
    return np.asarray(places, np.uint64) << 24 | np.asarray(excess, np.uint64) << 16 | bits


def scattered(count, span=1 << 34):
    random = np.random.default_rng(count)
    places = np.unique(random.integers(span, size=count))
    return places, random.standard_cauchy(len(places)), random.integers(256, size=len(places))


def test_values_keep_their_places_and_signs_and_are_off_by_a_quarter_at_most():
    places, values, _ = scattered(5000)
    told = unpack(pack(entries(places, values)[::-1], 0.25, 1 << 20))
    assert (told.places == places).all() and told.booked == 0.25
    assert told.values == pytest.approx(values, rel=0.25)
    assert np.mean(told.values / values) == pytest.approx(1, abs=0.03)


def test_values_that_are_nothing_beside_the_largest_are_left_out():
    assert unpack(pack(entries([1, 2, 3], [1e-14, 1e14, 1]), 1, 99)).places.tolist() == [2, 3]


@pytest.mark.parametrize("room", [40, 300, 4000])
def test_those_that_are_furthest_out_fill_the_room_in_whatever_order_they_were_found(room):
    places, values, excess = scattered(3000, span=100_000)
    part = pack(found := entries(places, values, excess), 1, room)
    is_sent = np.isin(places, unpack(part).places)
    assert room / 2 < len(part) <= room and excess[is_sent].min() >= excess[~is_sent].max()
    assert pack(np.random.default_rng(0).permutation(found), 1, room) == part


def test_each_goes_with_just_one_shard():
    found = entries(*(given := scattered(3000, span=1 << 20)))
    sent = [unpack(pack(found, 1, 1 << 20, shard, 3)).places for shard in range(3)]
    assert (np.sort(np.concatenate(sent)) == given[0]).all()


def test_whole_rows_take_under_six_bits_a_value():
    places = (np.arange(0, 50_000, 500)[:, None] * 64 + np.arange(64)).ravel()
    values = np.random.default_rng(0).standard_normal(len(places))
    assert 8 * len(pack(entries(places, values), 1, 1 << 20)) < 6 * len(places)


@pytest.mark.parametrize("count", [100, 5000])
@pytest.mark.parametrize("cut", [3, 13, -4])
def test_a_part_that_is_cut_short_is_refused(cut, count):
    with pytest.raises(ValueError):
        unpack(pack(entries(*scattered(count)), 1, 99999)[:cut])


def heard_by(pod, parts, shares, starts=(0,), size=1 << 40):
    heard = Heard((part, shares[n], n == pod) for n, part in enumerate(parts))
    return heard.corrections(np.array(starts), np.full(len(starts), size)), heard.in_common


def test_of_many_outliers_a_worker_gets_just_its_own_part_of_the_same_corrections():
    random = np.random.default_rng(0)
    places = [np.flatnonzero(random.random(100_000) < 0.7) for _ in range(2)]
    parts = [pack(entries(it, 3 + random.random(len(it))), 0.1, 1 << 20) for it in places]
    whole, in_common = heard_by(0, parts, [0.5, 0.5])
    own, same = heard_by(0, parts, [0.5, 0.5], starts=(70_000, 5), size=1000)
    assert (whole.places == np.union1d(*places)).all() and 0.5 < in_common == same
    is_own = np.isin(whole.places, [*range(5, 1005), *range(70_000, 71_000)])
    assert all(np.array_equal(part, each[is_own]) for part, each in zip(own, whole, strict=True))
    assert not len(heard_by(0, parts, [0.5, 0.5], starts=(200_000,))[0].places)


@pytest.mark.parametrize("common", [0, 90])
def test_corrections_leave_the_pods_mean_momentum_as_it_was(common):
    random, shares = np.random.default_rng(0), np.array([0.5, 0.3, 0.2])
    places = [[*range(common), *(100 + random.permutation(50)[:9])] for _ in shares]
    parts = [pack(entries(it, 3 + 2 * random.random(len(it))), 0.1, 999) for it in places]
    heard = [heard_by(pod, parts, shares) for pod in range(3)]
    firsts = np.array([it.firsts for it, _ in heard])
    assert np.abs(firsts).max() > 0.1 and shares @ firsts == pytest.approx(0, abs=1e-6)
    assert [it for _, it in heard] == pytest.approx([common / 90] * 3, abs=0.2)


def test_a_value_that_one_pod_alone_has_seen_gives_the_others_what_that_pod_has_booked():
    parts = [pack(entries([7], [5.0]), 1 / 16, 99), pack(entries([9], [1.0]), 1 / 16, 99)]
    (own, _), (other, _) = (heard_by(pod, parts, [1 / 4, 1 / 4]) for pod in (0, 1))
    assert own.squares[0] == own.booked[0] == other.squares[0] == pytest.approx(25 / 16, rel=0.01)
    assert other.booked[0] == len(outliers.NO_CORRECTIONS.places) == 0


@pytest.mark.parametrize("shares", [(0.5, 0.5), (0.25,) * 4, (0.1, 0.3, 0.6)])
def test_each_tensor_gets_the_share_of_its_energy_that_the_mean_keeps(shares):
    random, signals, shares = np.random.default_rng(0), np.array([0, 9, 1]), dict(enumerate(shares))
    learner, joiner, kept = TensorNoise([99, 1, 5000]), TensorNoise([99, 1, 5000]), []
    assert (learner.kept(0.5, 0.5) == 0.75).all()
    for _ in range(200):
        common = signals[[tensor for tensor, _ in learner.picks()], None]
        own = {n: random.normal(common, it**-0.5, (len(common), 32)) for n, it in shares.items()}
        learner.observe({pod: noise.sample(it, 0 * it) for pod, it in own.items()}, shares)
        kept.append(learner.kept(shares[0], 0))
    expected = (signals**2 + 1) / (signals**2 + 1 / shares[0])
    assert np.mean(kept, axis=0) == pytest.approx(expected, rel=0.05)
    joiner.load(learner.state())
    assert (joiner.kept(0.5, 0) == learner.kept(0.5, 0)).all() and joiner.steps == 200

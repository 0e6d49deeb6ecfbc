from itertools import accumulate

from hypothesis import given
from hypothesis import strategies as st

from cotune.controller.core import records
from cotune.controller.core.admission import MAX_SHARDS
from cotune.controller.core.thinning import older_allowed, older_of, thinned
from cotune.core.entries import Manifest, Shard
from cotune.core.messages import MAX_TEXT
from cotune.storage.ledger.term import MAX_TRANSACTION_BYTES


def kept_after(steps, shards=()):
    kept = ()
    for step in steps:
        kept = thinned((*kept, Manifest(1, step, shards)))
    return kept


def assert_any_turn_can_be_forked(steps):
    """Wherever a run went bad, a fork loses at most four times the steps since then.

    It also keeps a quarter of the sound ones. Only a run that went bad early may start afresh.
    """
    kept = [each.step for each in kept_after(steps)]
    for turn in steps[1:]:
        best, fork = (max(step for step in [0, *among] if step < turn) for among in (steps, kept))
        assert fork == best or (4 * fork >= turn if fork else 4 * turn <= steps[-1])
        assert fork == best or steps[-1] - fork <= 4 * (steps[-1] - turn)


@given(st.lists(st.integers(10, 40), min_size=20, max_size=150))
def test_a_run_that_saved_unevenly_can_be_forked_from_before_any_turn(gaps):
    assert_any_turn_can_be_forked(list(accumulate(gaps)))


def test_so_can_a_weeks_run_at_the_default_interval():
    assert_any_turn_can_be_forked(range(1, 7 * 24 * 6))


@given(st.lists(st.integers(0, 40).map(lambda power: 2**power), min_size=1, max_size=200))
def test_an_early_one_and_the_newest_three_are_kept_and_never_over_twelve(gaps):
    for order in gaps, sorted(gaps, reverse=True):
        steps = list(accumulate(order))
        kept = [each.step for each in kept_after(steps)]
        assert kept[0] <= max(steps[0], steps[-1] / 4) and kept[-3:] == steps[-3:]
        assert kept == sorted(set(kept) & set(steps)) and len(kept) <= 12


def test_the_largest_manifests_fit_in_one_write_with_their_entry():
    shards = (Shard("k" * MAX_TEXT, 2**40, "d" * MAX_TEXT),) * MAX_SHARDS
    kept = kept_after(range(1, 300), shards)
    assert len(records.encode((*kept, kept[-1]))) < MAX_TRANSACTION_BYTES


@given(
    st.lists(st.tuples(st.integers(0, 80), st.integers(1, 100), st.booleans()), max_size=6),
    st.integers(-10, 2000),
)
def test_older_checkpoints_take_no_more_than_stays_free(jobs, spare):
    def older_bytes(kept):
        return sum(each.shards[0].size for job in kept.values() for each in older_of(job))

    jobs = {str(number): job for number, job in enumerate(jobs)}
    kept = {
        name: kept_after(range(1, count + 1), (Shard("", size, ""),))
        for name, (count, size, _) in jobs.items()
    }
    saving = [name for name, (count, _, is_saving) in jobs.items() if count and is_saving]
    room = max(spare - 2 * sum(jobs[name][1] for name in saving), 0)
    allowed = older_allowed(kept, saving, spare)
    after = kept | {name: thinned(kept[name], most) for name, most in allowed.items()}
    assert bool(allowed) == (older_bytes(kept) > room)
    assert min(room - 100, older_bytes(kept)) <= older_bytes(after) <= room
    assert all(after[name][-3:] == kept[name][-3:] for name in jobs)
    assert older_allowed(after, saving, spare) == {}

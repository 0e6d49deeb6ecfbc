import pytest
from msgspec.structs import astuple, replace

from cotune.core.configuration import Stamp
from cotune.core.measurements import Parts
from cotune.worker.core.parts import parts_of
from cotune.worker.core.round import combine
from cotune.worker.core.round_messages import Ready


def vote(compute_s, codec_s, spine_s):
    return Ready(
        Stamp(1, 1, 0, 1),
        0,
        compute_s=compute_s,
        codec_s=codec_s,
        all_compute_s=compute_s,
        compute_and_spine_s=compute_s + spine_s,
    )


VOTES = combine([vote(10, 1, 9), vote(14, 2, 0)])


def test_the_vote_of_all_names_the_slowest_rank():
    votes = [replace(vote(seconds, 0, 0), slowest=rank) for rank, seconds in enumerate((3, 9, 4))]
    assert combine([votes[0], combine(votes[1:])]).slowest == 1


def test_a_wait_for_a_slow_pod_is_not_blamed_on_the_spine():
    assert parts_of(VOTES, 2, step_s=25, update_s=3) == Parts(12, 2, 1, 2, 5, 3)


@pytest.mark.parametrize("step_s", [0, 11, 16, 20, 100])
def test_the_parts_add_up_however_the_workers_times_overlap(step_s):
    parts = astuple(parts_of(VOTES, 2, step_s, update_s=3))
    assert sum(parts) == step_s and min(parts) >= 0

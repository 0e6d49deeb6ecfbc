from itertools import accumulate
from math import prod

from hypothesis import given, settings
from hypothesis import strategies as st

from cotune.codecs.chunks import LARGEST_MATRIX_VALUES, MOST_FLOATS, split, split_evenly

sides = st.sampled_from([0, 1, 3, 64, 700, 5000])
tensors = st.lists(sides, max_size=2).map(tuple) | st.sampled_from([(64, 32, 3, 3), (2, 9_000_000)])


@settings(derandomize=True, max_examples=100, deadline=None)
@given(st.lists(tensors, max_size=10).map(tuple), st.booleans())
def test_chunks_cover_the_gradient_and_wait_for_the_right_tensors(shapes, evenly):
    ends, position = [0, *accumulate(map(prod, shapes))], 0
    for chunk in split_evenly(shapes) if evenly else split(shapes):
        assert chunk.start == position < chunk.stop
        assert (
            chunk.stop - chunk.start == sum(map(prod, chunk.shapes)) < 1.1 * LARGEST_MATRIX_VALUES
        )
        assert ends[chunk.tensors - 1] < chunk.stop <= ends[chunk.tensors]
        position = chunk.stop
    assert position == ends[-1]


def test_plain_floats_are_cut_evenly():
    chunks = split_evenly(((30_000, 700), (700,), (64, 700)))
    sizes = [chunk.stop - chunk.start for chunk in chunks]
    assert len(chunks) == 21 and max(sizes) - min(sizes) <= 2 * 700 and max(sizes) < MOST_FLOATS


def test_matrices_stay_whole_and_small_vectors_ride_along():
    chunks = split(((512,), (512, 2048), (2048,), (2048, 128, 2, 2)))
    assert [chunk.shapes for chunk in chunks] == [((512,), (512, 2048), (2048,)), ((2048, 512),)]


def test_a_huge_matrix_is_cut_into_blocks_of_rows():
    assert [chunk.shapes for chunk in split(((4096, 2048),))] == [((2048, 2048),)] * 2


def test_stacked_experts_are_matrices_of_their_own():
    chunks = split(((8, 1024, 2048),))
    assert [(chunk.shapes, chunk.typical) for chunk in chunks] == [(((1024, 2048),), 1 << 21)] * 8

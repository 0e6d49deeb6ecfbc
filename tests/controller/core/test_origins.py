"""Which states go on from a checkpoint that generation 9 saved of generation 3's step 20."""

import pytest

from cotune.controller.core.origins import descends
from cotune.core.entries import Manifest


@pytest.mark.parametrize(
    ("held", "carried", "goes_on"),
    [
        ((3, 21), {}, True),
        ((5, 22), {4: (3, 20), 5: (4, 21)}, True),
        ((5, 20), {5: (3, 20)}, False),
        ((5, 22), {4: (3, 19), 5: (4, 21)}, False),
        ((5, 22), {5: (4, 21)}, False),
        ((5, 22), {5: (2, 21)}, False),
    ],
)
def test_a_state_goes_on_from_a_checkpoint_only_if_its_line_passes_it(held, carried, goes_on):
    assert descends(held, Manifest(9, 20, (), since=3), carried) == goes_on

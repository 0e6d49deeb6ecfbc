"""The soak's verdict."""

import pytest

from benchmarks.live_soak import growing


@pytest.mark.parametrize("name", ["store:0 memory, MB", "store:0 descriptors", "store:0 files"])
def test_a_steady_leak_fails_it_but_neither_warming_up_nor_a_burst_does(name):
    def series(value_at):
        return [{name: 100 + value_at(second)} for second in range(300)]

    assert growing(series(lambda second: second / 3))
    assert not growing(series(lambda second: min(second, 100)))
    assert not growing(series(lambda second: 500 * (270 < second < 290)))

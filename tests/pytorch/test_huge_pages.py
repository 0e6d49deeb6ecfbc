"""A job's heap goes into huge pages, but only where that takes next to no memory."""

import mmap
import os
from unittest.mock import Mock

import numpy as np
import pytest

from cotune.torch import huge_pages

HUGE = 1 << 21


@pytest.fixture
def ranges():
    memory = mmap.mmap(-1, 4 * HUGE, mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_NOHUGEPAGE)  # Or some kernels would fill a range at its first touch.
    values = np.frombuffer(memory, np.uint8)
    return values[-values.ctypes.data % HUGE :][: 3 * HUGE].reshape(3, HUGE)


def chosen(ranges):
    starts = set(huge_pages._full_ranges())
    return [each.ctypes.data in starts for each in ranges]


def test_only_a_range_that_is_nearly_full_is_chosen(ranges):
    ranges[0, mmap.PAGESIZE :] = ranges[1, : HUGE // 2] = 1
    assert not ranges[2].any()  # It is then mapped, but takes no memory.
    assert chosen(ranges) == [True, False, False]


def test_a_range_that_a_forked_child_shares_is_left_alone(ranges):
    ranges[:] = 1
    reading, writing = os.pipe()
    if not (child := os.fork()):
        os.close(writing)
        os._exit(len(os.read(reading, 1)))
    with open(reading), open(writing, "w"):
        ranges[1] = 2
        found = chosen(ranges)
    os.waitpid(child, 0)
    assert found == [False, True, False]


@pytest.mark.parametrize(
    ("setting", "full", "collapsed"),
    [
        ("always [madvise] never", 512, 512),
        ("always [madvise] never", 513, 0),
        ("always madvise [never]", 1, 0),
        (None, 1, 0),
    ],
)
def test_it_heeds_the_kernels_setting_and_its_own_limit(
    monkeypatch, tmp_path, setting, full, collapsed
):
    if setting:
        (tmp_path / "enabled").write_text(setting)
    monkeypatch.setattr(huge_pages, "_SETTING", tmp_path / "enabled")
    monkeypatch.setattr(huge_pages, "_full_ranges", lambda: iter(range(full)))
    monkeypatch.setattr(huge_pages, "ctypes", ctypes := Mock())
    huge_pages.collapse_heap()
    assert ctypes.CDLL().madvise.call_count == collapsed

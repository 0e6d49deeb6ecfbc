import tracemalloc
import zlib

import pytest

from cotune.codecs.patterns import Pattern

BOMB = b"\0" + zlib.compress(bytes(10_000_000), wbits=-zlib.MAX_WBITS)


@pytest.mark.parametrize(
    "rows", [b"\0not deflated", b"\2\1\xff\0\0\0", b"\2\xff\0\0\0\0", BOMB], ids=len
)
def test_a_malformed_pattern_is_refused_in_little_memory(rows):
    tracemalloc.start()
    try:
        with pytest.raises(ValueError):
            Pattern.full((5, 9)).next_from((rows, b"", b""))
        assert tracemalloc.get_traced_memory()[1] < 5_000_000
    finally:
        tracemalloc.stop()

"""A Mersenne Twister's state in a few bytes, given an earlier one.

Python's, NumPy's and PyTorch's global generators are all of that kind. Nearly all of a state is its
key, which is twisted into the next once for every 624 numbers, whatever those are drawn for.
"""

import zlib
from typing import Any, NamedTuple

import msgspec
import numpy as np

_WORDS = 624
_BLANK = [0] * _WORDS
# A search of so many takes about a second.
_MOST_TWISTS, _AT_ONCE = 1 << 19, 64
# PyTorch's state has the key in these of its 64-bit words.
_TORCH_BYTES, _TORCH_KEY = 5056, slice(3, 3 + _WORDS)


class Further(NamedTuple):
    twists: int
    # The state without its key, compressed.
    rest: bytes


def between(earlier: bytes, later: bytes) -> Further | None:
    """None for another kind of generator, or one that has been seeded since or gone very far."""
    if min(len(earlier), len(later)) < 4 * _WORDS:
        return None
    (start, _), (key, rest) = _swap_key(earlier, _BLANK), _swap_key(later, _BLANK)
    if start == key:
        return Further(0, zlib.compress(rest))
    twister, wanted = _twister(start, _WORDS), _twister(key, 0).random_raw(_WORDS)
    for done in range(0, _MOST_TWISTS, _AT_ONCE):
        blocks = twister.random_raw((_AT_ONCE, _WORDS))
        for at in np.flatnonzero(blocks[:, 1] == wanted[1]):
            if np.array_equal(blocks[at], wanted):
                return Further(done + int(at) + 1, zlib.compress(rest))
    return None


def follow(earlier: bytes, further: Further) -> bytes:
    twister = _twister(_swap_key(earlier, _BLANK)[0], _WORDS)
    twister.random_raw(further.twists * _WORDS, output=False)
    return _swap_key(zlib.decompress(further.rest), twister.state["state"]["key"].tolist())[1]


def _twister(key: list[int], used: int) -> Any:
    twister: Any = np.random.MT19937(0)
    twister.state = {"bit_generator": "MT19937", "state": {"key": key, "pos": used}}
    return twister


def _swap_key(state: bytes, key: list[int]) -> tuple[list[int], bytes]:
    """The key of a state that `Generators` has captured, and that state with the given one."""
    if len(state) == _TORCH_BYTES:
        words = np.frombuffer(bytearray(state), np.uint64)
        old, words[_TORCH_KEY] = words[_TORCH_KEY].tolist(), key
        return old, words.tobytes()
    if state.startswith(b"{"):
        numpys = msgspec.json.decode(state)
        old, numpys["state"]["key"] = numpys["state"]["key"], key
        return old, msgspec.json.encode(numpys)
    pythons = msgspec.msgpack.decode(state)
    old, pythons[1][:_WORDS] = pythons[1][:_WORDS], key
    return old, msgspec.msgpack.encode(pythons)

"""JSON objects that end in their own hash, for the small files that a node reads as it starts."""

import re
from typing import TypeVar

import msgspec
from xxhash import xxh3_64_hexdigest

_CHECKED = re.compile(rb'(.*),"check":"(\w{16})"}', re.DOTALL)

T = TypeVar("T")


def encode_checked(value: msgspec.Struct) -> bytes:
    start = msgspec.json.encode(value).removesuffix(b"}")
    return b'%b,"check":"%b"}' % (start, xxh3_64_hexdigest(start).encode())


def decode_checked(text: bytes, kind: type[T], needs_hash: bool = False) -> T | None:
    """None if it is damaged. Releases up to 0.3.0 wrote no hash."""
    if (found := _CHECKED.fullmatch(text)) and xxh3_64_hexdigest(found[1]) != found[2].decode():
        return None
    if needs_hash and not found:
        return None
    try:
        return msgspec.json.decode(text, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None

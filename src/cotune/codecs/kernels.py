"""The hot loops: compiled where that was possible, and else their definition in numpy."""

from cotune.codecs import reference

try:
    from cotune.codecs._native import decode, encode
except ImportError:
    from cotune.codecs.reference import decode, encode

__all__ = ["NATIVE", "decode", "encode"]

NATIVE = encode is not reference.encode

"""The hot loops: compiled where that was possible, and else their definition in numpy."""

from cotune.codecs import reference

try:
    from cotune.codecs._native import decode, encode, fold
except ImportError:
    from cotune.codecs.reference import decode, encode, fold

__all__ = ["NATIVE", "decode", "encode", "fold"]

NATIVE = encode is not reference.encode

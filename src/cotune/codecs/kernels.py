"""The hot loops: compiled where that was possible, and else their definition in numpy."""

from cotune.codecs import reference

try:
    from cotune.codecs._native import add_pairs, decode, encode, fold, squeeze
except ImportError:
    from cotune.codecs.pairs import add_pairs, squeeze
    from cotune.codecs.reference import decode, encode, fold
try:
    from cotune.codecs._thin import coarsen, energies, unpack
except ImportError:
    from cotune.codecs.thin import coarsen, energies, unpack

__all__ = [
    "NATIVE",
    "add_pairs",
    "coarsen",
    "decode",
    "encode",
    "energies",
    "fold",
    "squeeze",
    "unpack",
]

NATIVE = encode is not reference.encode

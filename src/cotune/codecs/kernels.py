"""The hot loops: compiled where that was possible, and else their definition in numpy."""

from cotune.codecs import reference

try:
    from cotune.codecs._native import decode, encode, fold
except ImportError:
    from cotune.codecs.reference import decode, encode, fold
try:
    from cotune.codecs._sums import add_up, pack
except ImportError:
    from cotune.codecs.sums import add_up, pack
try:
    from cotune.codecs._thin import coarsen, energies, unpack
except ImportError:
    from cotune.codecs.thin import coarsen, energies, unpack

__all__ = [
    "NATIVE",
    "add_up",
    "coarsen",
    "decode",
    "encode",
    "energies",
    "fold",
    "pack",
    "unpack",
]

NATIVE = encode is not reference.encode

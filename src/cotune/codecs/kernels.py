"""The hot loops: compiled where that was possible, and else their definition in numpy."""

try:
    from cotune.codecs._fold import fold
except ImportError:
    from cotune.codecs.fold import fold
try:
    from cotune.codecs._sums import add_up, pack
except ImportError:
    from cotune.codecs.sums import add_up, pack

__all__ = ["NATIVE", "add_up", "fold", "pack"]

NATIVE = fold.__module__ != "cotune.codecs.fold"

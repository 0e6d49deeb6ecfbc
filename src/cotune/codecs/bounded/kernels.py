"""The passes over a chunk."""

from cotune.codecs.bounded.decoding import decode
from cotune.codecs.bounded.encoding import encode, measure

__all__ = ["decode", "encode", "measure"]

"""Streaming: each pod sends the neediest part of its pseudo-gradient from the agreed weights.

This is the one statement of the algorithm, for the product and the emulation alike.
"""

from cotune.codecs.streaming.layout import shard_count
from cotune.codecs.streaming.match import Match
from cotune.codecs.streaming.stream import FACTORED_SHARE, Piece, Stream, piece_bytes

__all__ = ["FACTORED_SHARE", "Match", "Piece", "Stream", "piece_bytes", "shard_count"]

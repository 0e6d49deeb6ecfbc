from cotune.codecs.streaming.blocks import choose, encode, land, measure

__all__ = ["choose", "encode", "land", "measure"]

"""Checkpoint shards in S3."""

from cotune.checkpoints.bucket import Pacer, StoreError
from cotune.checkpoints.store import Store, is_intact

__all__ = ["Pacer", "Store", "StoreError", "is_intact"]

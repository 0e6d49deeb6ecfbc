"""Checkpoint shards in S3."""

from cotune.checkpoints.bucket import Pacer, StoreError
from cotune.checkpoints.store import Store

__all__ = ["Pacer", "Store", "StoreError"]

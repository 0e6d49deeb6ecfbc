"""Checkpoint shards in S3."""

from cotune.checkpoints.bucket import Pacer
from cotune.checkpoints.failures import StoreError, StoreRefused
from cotune.checkpoints.store import Store, is_intact

__all__ = ["Pacer", "Store", "StoreError", "StoreRefused", "is_intact"]

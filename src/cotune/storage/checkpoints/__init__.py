"""Checkpoint shards in S3."""

from cotune.storage.checkpoints.bucket import Pacer
from cotune.storage.checkpoints.failures import StoreError, StoreRefused
from cotune.storage.checkpoints.store import Store, is_intact

__all__ = ["Pacer", "Store", "StoreError", "StoreRefused", "is_intact"]

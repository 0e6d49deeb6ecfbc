"""Checkpoint shards in S3."""

from cotune.storage.checkpoints.failures import NoCopy, StoreError, StoreFull, StoreRefused
from cotune.storage.checkpoints.store import Store, is_intact
from cotune.transport.metering import Pacer

__all__ = ["NoCopy", "Pacer", "Store", "StoreError", "StoreFull", "StoreRefused", "is_intact"]

"""Checkpoint shards in S3."""

from cotune.storage.checkpoints.failures import StoreError, StoreRefused
from cotune.storage.checkpoints.store import Store, is_intact
from cotune.transport.metering import Pacer

__all__ = ["Pacer", "Store", "StoreError", "StoreRefused", "is_intact"]

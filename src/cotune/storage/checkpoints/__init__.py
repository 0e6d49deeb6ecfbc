"""Checkpoint shards, on the cluster's store nodes or in an S3 service."""

from cotune.storage.checkpoints.backend import is_intact
from cotune.storage.checkpoints.failures import (
    NeedsGrant,
    NoCopy,
    StoreError,
    StoreFull,
    StoreRefused,
)
from cotune.storage.checkpoints.store import Store
from cotune.transport.metering import Pacer

__all__ = [
    "NeedsGrant",
    "NoCopy",
    "Pacer",
    "Store",
    "StoreError",
    "StoreFull",
    "StoreRefused",
    "is_intact",
]

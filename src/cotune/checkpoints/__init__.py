"""Checkpoint shards in an S3 store."""

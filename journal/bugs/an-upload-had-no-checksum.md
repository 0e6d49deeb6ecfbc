# A damaged upload was acknowledged

Ids: S1. State: fixed.

A model found this by reading AWS's reference for PutObject, and showed it on MinIO: a bit was flipped on the way, the checkpoint was
acknowledged, and the next launch found no whole copy. An upload had no checksum, and only its last byte was read back.

We had thought the cluster's own store safe, as its supervisors hash each block. It was not, against a bit that flips outside TLS. They vouch for a
block by its name, so an earlier object's copy passed for it, and an object under 3 KiB has no block.

Every upload now has a `Content-MD5`. Another S3 service must also refuse a wrong one, or else the whole shard is read back.

Cost: an MD5 of each shard; and on a service that ignores it, twice the traffic.

Tests: `test_a_flipped_bit_is_never_acknowledged` and the next, in tests/storage/test_checked_uploads.py. All 15 cases fail on 0.4.0.

# A revocation was lost in a restore, or could not be saved

Ids: vault/7, K46. State: fixed.

A model found the first as a tester: with one's own S3 service, a revoked ticket trained again after a restore. The second was in
a model's notes: with two store nodes full, `revoke` was never confirmed.

Revocations lived only in a file on each node's disk. With no store nodes, nothing outlived the replicas. With them, replicas on
empty disks still took their own majority for the whole truth until a store node answered. And a full disk had no room for the
file.

`revoke` now also writes to the S3 service, under a prefix that no ticket opens, and replicas copy there what it lacks. A replica
that has never heard from the store, or from a replica that has, honours no ticket. Each node sets 256 kB aside, and appends there
in place if its disk is full.

So new replicas refuse jobs until the store is up, and `revoke` needs the cluster's S3 key. A file system that copies on write may
still refuse the reserve; `revoke` then says that it is unconfirmed.

Tests: the first three of tests/cluster/test_revoking.py.

# Another cluster's backup deleted this one's checkpoints

Ids: vault/1. State: fixed.

A model found this as a tester, by restoring the wrong file. The foreign record of a job with the same name had the higher step,
so the leader filed it and deleted all else.

A backup did not say whose it was, and the collector trusted a record none of whose shards it could see.

A backup now ends with a page that names its cluster, by a key that outlasts `rotate`, and `restore` refuses another's. It is
still an etcd snapshot. Older backups have no such page, so the collector also files and deletes nothing for a record whose newest
checkpoint is not in the store, and `ended_jobs_kept` leaves such a job alone.

A later tester lost a checkpoint in the same way to one flipped bit in a record's step. So the checkpoint must be there under the
step that the record gives, and no shard that a record names is ever collected.

A backup is 4 kB longer.

Tests: `test_the_ledger_of_another_cluster_deletes_nothing` in tests/controller/test_lives.py, and
`test_a_backup_is_refused_by_another_cluster` in tests/cluster/test_restore.py.

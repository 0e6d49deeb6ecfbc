# A deleted job's snapshot comes back under its name

Ids: store/6. State: fixed.

A model found it. A name was freed by a listing that is complete only for acknowledged objects. A cut-off pod's snapshot then passed for that of a later fork,
and `export` gave it.

The leader now lists again after it deletes. It frees the name only if every node that is not overridden has answered, and holds nothing.

A node that was overridden, or drained as lost, can still return with such a snapshot. So the last shard's metadata now has the job's life, and the leader passes over a snapshot of an earlier one.
It also offers no seed but the one that the fork's record names.

A snapshot of 0.5.0 does not say, and cannot be told from one that the fork's own workers of 0.5.0 left. Since 0.6.0 it is never given as a fork's, though it is kept as any stray is.
That could hide a fork's checkpoint only if no leader has filed its record since 0.5.0, and the ledger is then lost. Every new leader files what is missing. Three other cures were weighed:

- Waiting for overridden nodes too would stop `ended_jobs_kept` for as long as a machine is gone.
- A tombstone for a whole bucket could reach a node late, and take the later job's acknowledged objects.
- A fork could begin above the old job's generations. But the ledger keeps only a hash of a forgotten name, and the leader takes any generation but 1 for a relaunch.

Cost: one more listing for each deleted job, and up to 128 bytes and one copy of the last shard for each snapshot. While a node is away, forks onto deleted names wait. Time was not measured.

Tests: `tests/cluster/store/test_collecting.py`, and `test_a_deleted_jobs_snapshot_that_comes_back_is_not_a_forks`.

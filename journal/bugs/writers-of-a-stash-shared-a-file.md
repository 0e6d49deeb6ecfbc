# Writers of a stash shared one file

Ids: versions/stash_without_locks_is_damaged. State: fixed. A model found it by reading, and showed it on the class alone.

All writers of a shard opened one `.partial` file, and went on if its lock failed. On a volume with no locks, one could truncate what the other had just renamed: 2 of 20 shards were damaged, counted as kept, and older stashes were deleted.

Each writer now has a file of its own, so a name only ever stands for a whole shard. The lock only saves work.

It was not shown live, as no file system without locks was at hand. The test has `flock` fail, and holds both writers in `fsync` at once.

Test: `test_writers_with_no_locks_never_share_a_file` in `tests/worker/test_stash.py`.

# A fork into a deleted name lost its checkpoints

Ids: operator/2, operator/3, disks/3. State: fixed.

Models found these as testers. A fork that took a deleted job's name was emptied by a failover during its copy, and was confirmed
all the same. Or it was emptied by a restore, after it had trained. A related lead: a fork that was cut short left a ticket that
started the job from nothing.

The ledger knew a pending deletion by its name alone, and a leader emptied the bucket unseen. Of two records the one with the
higher step won, even if it was the deleted job's. `Seed` did not look for its shards.

A fork now reserves its name first. That begins a new life, which is filed in the store before the ticket is written or a shard is
copied. Until it has its checkpoint it reads `forking`, and a launch is refused. It is confirmed only once every shard is listed
and its record is filed. A deletion notes the life and the edition that it is of, looks first, and takes up any other job that it
finds. A later life replaces an earlier one in the ledger.

Names that 0.3.0 reused have no lives. There the store's record wins if it is the later in time, its checkpoint is there, and the
ledger's cannot be its past. After a restore, a deletion that 0.3.0 left pending is dropped if the job is still whole, since it may be another's.

A lead says which life it is of, so one that slept through its job's deletion is stopped, and the old job's cancel stops no later
one. A fork's shards get new names each time, so a deletion that arrives late cannot take them.

It costs optional fields, one more read of the store for each checkpoint, and one more command in a fork. A launch of a deleted or
cancelled job is refused only once the store answers.

Tests: `test_a_restore_keeps_the_later_job_of_a_name` and the nine after it, in tests/controller/test_lives.py.

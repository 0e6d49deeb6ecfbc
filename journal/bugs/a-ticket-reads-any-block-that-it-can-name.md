# A ticket read any block that it could name

Ids: stores/3. State: fixed.

A model found it from outside. So that a shard with [a damaged row](a-damaged-row-made-a-shard-unreadable.md) can be read, a store
serves a block by its hash. It did not ask whose the block was, so one job's ticket read another's shard.

A job's own lists prove nothing, as it can write any. The node now asks Garage which buckets have uploaded the block. That costs two
admin calls for each 8 MB, in a read that has already failed.

Test: `test_a_ticket_reads_no_block_of_another_job`, in tests/cluster/test_store_faults.py.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.

# One damaged row made a shard unreadable on every store

Ids: ops/2. State: partly fixed.

A model found this as a tester, by flipping a bit of a block's name in one node's database. After one read, no node could serve the
shard, though all three had its blocks.

Garage's rows have no checksum, and a read merges them and writes the result to all. We cannot stop that from outside.

The small object that follows each shard now lists its blocks. If a read fails, the client fetches those straight from a node's disk,
and checks the shard's hash as always. It costs 32 bytes for each 8 MB, and a request or two more in a read that fails.

A shard that an earlier release wrote has no list, so a node makes one from Garage's second row. In place of a name that it lacks, it
takes the nearest that it has of that job.

One bit can also make Garage take the shard for deleted, and it frees the blocks 610 s later. A read spreads that, and so does a mere
listing. A reader that has to go by the blocks now writes the shard again. And one to two minutes after it has listed a job, the leader reads
a byte of each kept shard, and writes again any that Garage has let go. That costs the stores one block's read for each.

What is left:

- If no leader probes the job within those 610 s, as when the replicas are down, the blocks are freed.
- One high bit in an object's time makes Garage panic whenever it lists that job. Only Garage can mend that.

Tests: `test_a_shard_is_read_though_its_row_is_damaged_on_every_node` and the three after it, in tests/cluster/test_store_faults.py. The
last is expected to fail.

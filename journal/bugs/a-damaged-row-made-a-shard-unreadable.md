# One damaged row made a shard unreadable on every store

Ids: ops/2. State: partly fixed.

A model found this as a tester, by flipping a bit of a block's name in one node's database. After one read, no node could serve the
shard, though all three had its blocks.

Garage's rows have no checksum, and a read merges them and writes the result to all. We cannot stop that from outside.

The small object that follows each shard now lists its blocks. If a read fails, the client fetches those straight from a node's disk,
and checks the shard's hash as always. It costs 32 bytes for each 8 MB, and a request or two more in a read that fails.

A shard that an earlier release wrote has no list, so a node makes one from Garage's second row. In place of a name that it lacks, it
takes the nearest that it has of that job.

No list helps if damage makes Garage take the shard for deleted.

Tests: `test_a_shard_is_read_though_its_row_is_damaged_on_every_node`, in tests/cluster/test_store_faults.py.

# One damaged row made a shard unreadable on every store

Ids: ops/2. State: partly fixed.

A model found this as a tester, by flipping a bit of a block's name in one node's database. After one read, no node could serve the
shard, though all three had its blocks.

Garage's rows have no checksum, and a read merges them and writes the result to all. We cannot stop that from outside.

The small object that follows each shard now lists its blocks. If a read fails, the client fetches those straight from a node's disk,
and checks the shard's hash as always. It costs 32 bytes for each 8 MB, and a request or two more in a read that fails.

A shard that an earlier release wrote has no list, so a node makes one from Garage's second row. In place of a name that it lacks, it
takes the nearest that it has of that job.

One bit can also make Garage take the shard for deleted, and it frees the blocks 610 s later. Where a read spreads that, the reader now
writes the shard again, which costs an upload in that restart.

What is left: a listing spreads damage too, and nobody reads the shard then. With one bit of the object's time raised on one node, one
listing had the others drop its blocks. A higher bit made that Garage panic in the listing. Two cures were weighed, and not built:

| cure | why not |
| --- | --- |
| the leader probes each kept shard after it lists | the damage lands in the background, so the probe can come too early; and workers list too |
| each node keeps a hard link to a block while the shard's list lives | it needs a second collector, whose mistakes would fill disks. It is the one to try |

Tests: `test_a_shard_is_read_though_its_row_is_damaged_on_every_node`, and the two after it, in
tests/cluster/test_store_faults.py. The last is expected to fail.

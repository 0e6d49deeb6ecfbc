# One damaged row made a shard unreadable on every store

Ids: ops/2. State: fixed.

A model found this as a tester, by flipping a bit of a block's name in one node's database. After one read, no node could serve the
shard, though all three had its blocks.

Garage does not check its rows, and a read merges them and writes the result to all.

The small object that follows each shard now lists its blocks. If a read fails, the client fetches those straight from a node's disk,
and checks the shard's hash as always. It costs 32 bytes for each 8 MB, and a request or two more in a read that fails.

A shard that an earlier release wrote has no list, so a node makes one from Garage's second row. In place of a name that it lacks, it
takes the nearest that it has of that job.

One bit can also make Garage take the shard for deleted, and it frees the blocks 610 s later. A read spreads that, and so does a mere
listing. A reader that has to go by the blocks now writes the shard again. And one to two minutes after it has listed a job, the leader reads
a byte of each kept shard, and writes again any that Garage has let go. That costs the stores one block's read for each.

It turned out that Garage does keep each row's hash, in the Merkle tree by which nodes compare. So before Garage starts, the node now reads
the database's file and checks every row. If one is wrong, it waits for both other nodes, puts the file aside as `data.damaged`, and catches
up as an empty disk does. If one of those fails too, or is overridden, it runs on what it has. That costs a pass over the file at each start,
and service while a second node is away.

One high bit in an object's time makes Garage panic whenever it lists that job. In a trial the row had spread first, and two Garages
restarted a dozen times in 45 s. A node now clears those bits before it starts, in the row and in its hash. The same trial then listed and
read the shard after 4.5 s.

A row that went bad while its node ran could still spread, and cost the shard if no leader probed the job within 610 s. The file cannot
be read safely beside a running Garage, and a check each minute would race with a listing. So we stopped depending on one row. Each shard now
has a twin, which Garage's `CopyObject` makes from the same blocks, with rows of its own. Garage frees a block only when nothing uses it, so
the loss of either object frees none. A read that fails tries the twin first, and the leader's probe writes either again from the other.
The gate turns an empty `PUT` of the twin's name into that copy, so jobs can ask for no other.

It costs a request for each shard, and no blocks. On three cores of a busy machine, a put of 20 kB took 132 to 142 ms before (three runs) and 222 to 244 after;
one of 50 MB, 1.2 to 1.4 s before and 1.3 to 1.5 s after. The leader's probe reads two blocks of a shard, not one.

A shard of an earlier release gets its twin at the leader's first probe, a minute or two after the upgrade. Until then it is as exposed as it was.

Tests: tests/cluster/test_damaged_rows.py.

The twin first showed in `status`, which named it in place of a shard that lacked a block, about half the time. `test_a_lost_block_fails_a_read_soon_and_shows_in_status_and_metrics` caught that, and it now names the shard.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.

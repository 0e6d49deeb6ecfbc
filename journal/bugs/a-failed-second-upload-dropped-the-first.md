# A second upload that failed made Garage drop the first

Ids: desk/2. State: fixed.

A model suspected it while mending [an abandoned upload](an-abandoned-upload-erased-a-shard.md), and another confirmed it on real store nodes.
40 acknowledged shards were put again and again at one node, as a try that was given up there may be when that node thaws. Its two peers were
killed meanwhile, and then came back. Garage had let go of the blocks of 7 shards in one run, and 4 in another; with no kill, of none.
The second uploads were sent by the script. A tester then lost a real job's acknowledged checkpoint so, by cutting a store's link in an upload, and again as the late try committed.

As Garage's source reads, the node commits the later version to its own table, which drops the earlier one. It finds no quorum, and marks the
later one aborted. Both facts then spread. The leader's probe would have mended it, but only if it came within 610 s.

Each shard now has [a twin](a-damaged-row-made-a-shard-unreadable.md) under another key, which keeps the blocks and is read in its place. The same
script then lost none, in three runs. Another tester hit that moment once with the twin in place: the shard went, and the job resumed from the twin twelve minutes later. The cost is the twin's.

A new key for each try was weighed. A snapshot would then hold some shards twice, and `adopt`, which goes by the listing, would not take it for whole.

Test: `test_either_of_a_shard_and_its_twin_keeps_the_blocks_and_restores_the_other`, in tests/cluster/test_damaged_rows.py.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.

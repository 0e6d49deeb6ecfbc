# A full, dead or hung disk stopped saves, and read `serving`

Ids: store/7, 8, 9; D4's items on the file system. State: fixed.

Models found these. A node was unfit only with under 8 MB to spare, so one that refused every shard, or failed every write, was still needed as the second pod.
Hung writes kept all of a node's turns, and its heartbeats said "queued", for which callers wait without end.

A caller now does without a pod's lone node once that has failed its put. A node writes a byte every 3 s. While that fails or hangs, it reads `failing`, and its peers count it as absent.
It then reports no figure for its room, as a 0 would thin checkpoints. It says "queued" only while its queue moves, and repair gives up a copy that stands still.

Read in the code, and then shown by tests: a delete was confirmed though its sync had failed; a short write misaligned later tombstones; a file system without `fallocate` failed every put;
and EUCLEAN never condemned a copy.

Cost: two small synced writes every 3 s on each node. A delete needs the same two nodes as a checkpoint. Time was not measured.

Tests: `tests/cluster/store/test_bad_disks.py`.

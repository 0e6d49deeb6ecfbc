# A ticket reads any block that it can name

Ids: stores/3. State: open.

A model found it from outside. So that a shard with [a damaged row](a-damaged-row-made-a-shard-unreadable.md) can be read, a store serves a block by its 256-bit hash. It does not ask whose the block is, so one job's ticket read another's shard.

The tester had the names from the other job's ticket, and found no way to learn them without it. The path stays, as what it cures loses checkpoints. `Gate._block` should serve only blocks that the caller's bucket lists.
Not attempted, for lack of time, and it has no test yet.

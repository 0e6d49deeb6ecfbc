# A model of under 32 MB crossed the spine with each checkpoint

Ids: store/15. State: fixed.

A model found it from outside. With a worker and two store nodes in each of two pods, a model of 25 MB with Adam sent 75 MB over the spine for one checkpoint.

The first shard has the header, which may differ by rank, so no other pod mirrors it. The header got a shard of its own only if the state had several, and a model of under 32 MB has one.
Now it also gets one whenever there are two workers, and the state could reach the 1 MiB from which shards are mirrored.

Cost: one more small object in such a checkpoint, and another pod's worker copies the state too. Neither was timed. Checkpoints and stashes say how many shards they have, so older ones load.

Test: `tests/pytorch/test_first_shard.py`.

# An abandoned upload erased an acknowledged shard

Ids: fourth/1. State: fixed.

A model found it, testing [a fix](a-crawling-store-is-never-left.md) that was never released. A slow upload was sent to a second store as well, and the loser was
cancelled. In 2 of 43 stalled saves the checkpoint was acknowledged, and the shard was then not in the bucket.

When a caller hung up, the gate hung up on Garage. The likely cause is that Garage had just committed the later version, which drops the earlier one, and then
marked that version aborted. A store that thaws with a whole upload in its buffers, which the worker has since repeated elsewhere, could do the same.

The gate now lets Garage finish any write whose whole body has arrived. Uploads also get no trials any more, so two writes of one key overlap only after a fault.

Cost: one flooded store delays saving again.

Test: `tests/cluster/test_gate.py`.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.

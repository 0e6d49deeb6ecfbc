# An upgrade under an old leader deleted a checkpoint

Ids: none. State: avoided by the order of the upgrade. A model found it, testing from outside.

**How it showed.** The store was about 60% full, and a store node was upgraded from 0.5.0 before the replicas. A finished job lost one of its older checkpoints.

**Cause.** A leader of 0.5.0 takes an absent store node for lost room. The manual gave no order for an upgrade.

**Fix.** Replicas are upgraded first, and go back last. No change to this release could help, as only 0.5.0 runs while the first node is away.

**Test.** None. With the replicas first, the tester's script loses no checkpoint.

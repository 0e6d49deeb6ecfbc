# A replacement stops its job while the store is away

Ids: last/2. State: fixed.

A model found it, trying to break [the fix for a rank's saved `state`](a-slow-store-cost-a-rank-its-saved-state.md). With the stores cut off, one rank of a job with `state` was replaced. The whole job then made no
step for the 120 s that the tester waited, in two runs of two, and no log said why. No step was lost, and a signal meanwhile stashed the last one.

The replacement's part was read only once the new generation had begun, so all waited for it. It cannot read that itself beforehand, as it has no grant.

Now the lead keeps the last shard that it has uploaded, and hands it on, so mostly the store is not asked at all. A lead that lacks it reads it once, through any number of
generations, while the replacement waits outside the job. Both log that after 5 s. Only a job that has no quorum without the replacement, or whose lead is the replacement, still waits for the store, and says so.

The tester also saw no checkpoint in 72 s, with 200 kB of `state` at 2 Mb/s and a kill every 6 s. Each replacement was sent all ranks' parts, which took most of those 6 s. It now gets only its own.
That script then made 6 checkpoints and 43 steps, where it had made none and 5; one run each. With the stores cut off, the job now trains on at its usual pace.

Cost: the lead holds up to two such shards, of up to 256 KiB a rank. If it is far from the store, what it reads crosses the spine twice.

Since then, [a rank's `state` is exact or the job goes back](../rank-state.md), so the job never trains without a rank that has one. That replaces this fix.

Tests: `tests/lab/explorer/test_rank_state.py`.

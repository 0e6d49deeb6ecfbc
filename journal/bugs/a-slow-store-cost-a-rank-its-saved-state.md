# A slow store cost a rank its saved `state`

Ids: ledger/3. State: fixed.

A model found it, testing from outside. One rank was killed and started again, under a grant of 2 Mb/s or with the stores away for 12 s. It trained on with
another rank's `state`, though its own was in the checkpoint, and the next checkpoint overwrote its own.

The read of the checkpoint's own parts was given up after 5 s, and that was taken for "none". The lead made the same read for ranks that are away, and so could
save a checkpoint without them.

The limit is gone. Both wait for the store as any other read does, and a snapshot whose read fails is not published. Only a shard of which the store has no copy is done without.

The tester's script now passes with either trigger, in one run each.

Cost: a job with `state` stood still while a replacement's part was read, which is [mended](a-replacement-stops-its-job-while-the-store-is-away.md).

Since then, [a rank's `state` is exact or the job goes back](../rank-state.md), so the job never trains without a rank that has one. That replaces this fix.

Tests: `tests/lab/explorer/test_rank_state.py`.

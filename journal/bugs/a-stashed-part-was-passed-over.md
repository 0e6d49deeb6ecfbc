# A rank's stashed `state` was passed over

Ids: tally/3, second/2. State: fixed.

A model found it, testing from outside. One rank was cut off as its job was pre-empted. The others saved the step, and it stashed the same step. At the relaunch it got another rank's `state`, and its stash was deleted.

A stash was used only as a whole, and only if it was later than the checkpoint. A new process now also takes its own part from its machine's stash, if that is of the very step that the job goes on from, or of one that led there.
At first any earlier step would do, and a tester showed a stash of an abandoned path being taken (second/2). The leader now tells which state each of the last eight generations carried.
The newest of that and the checkpoint's stands.

Since then, [a rank's `state` is exact or the job goes back](../rank-state.md), so the job never trains without a rank that has one. That replaces this fix.

Tests: `tests/lab/explorer/test_rank_state.py`.

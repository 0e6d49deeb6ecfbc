# Replacements waited for a read that waited for them

Ids: record2/4. State: fixed.

A model found this as a tester. The five workers of a job with `state` were killed and replaced, one of them 8 s after the rest. No step came again, though all five lived.

A lead keeps a newcomer outside until it has read the ranks' saved parts, if the others can train meanwhile. It took a quorum of connections for that. But processes that have never been in a generation begin none without
all ranks, and a lead in another pod than the store reads only under a generation's grant.

A newcomer is now let in as soon as all the others prove to be new too. Cost: none.

Since then, [a rank's `state` is exact or the job goes back](../rank-state.md), so the job never trains without a rank that has one. That replaces this fix.

Tests: `tests/lab/explorer/test_rank_state.py`.

# A rank that was a step ahead kept a stale copy of an object that all ranks keep alike

Ids: audit/1. State: fixed.

A model found it with the audit, seed 4101. At a cut, ranks 2 and 3 [applied step 287 alone](one-pod-can-apply-a-last-step-alone.md). They came back after step 315, and kept the count of steps in their `state` at 287. It stayed 28 behind
the other ranks', in every later checkpoint too. A moving average or a `ReduceLROnPlateau` would have parted in the same way.

A rank takes another's copy only if that rank once held the same. The others had ended that generation after step 286, and had not noted what they held after their own step 287.

A rank now notes, with its step, what it holds when a generation ends. One that held the same after that step, and went on in that generation, takes the other's copy. Cost: one more hash for each object and generation, in a rank's own part.

The same run flagged a rank that was cut off, and took over from its own memory once the other side had been killed. That is right, since no generation may start behind a step that a reachable process holds. The audit's
`one_side_goes_on` had assumed that such a rank loads a checkpoint. It now passes over rounds whose workers were all killed before that rank's next step.

Since then, [a rank's `state` is exact or the job goes back](../rank-state.md), so the job never trains without a rank that has one. That replaces this fix.

Tests: `tests/lab/explorer/test_rank_state.py`.

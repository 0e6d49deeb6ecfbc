# A job had no agreed start

Ids: workers/1, workers/3, session/15. State: fixed.

A model found all three from outside. If rank 0 was lost early, the job trained from rank 1's random weights, and ended as `finished`. When a stage went back to its start, a replaced rank kept its count and moments,
and after a kill in the stage's first step the survivors kept their readers' places.

Each process noted its own first state, before any weights were shared, or noted none. A start from step 0 then took the weights, buffers and order of whichever rank led. A stage put that state back only if a step had ended.

- A rank renews its first state once it has the shared weights, keeps the buffers and order that came with them, and says so at each roll call.
- A start from step 0 takes all of those from such a rank, or else from rank 0. With neither, the job waits. That also covers survivors that were seeded alike, and so used to share nothing.
- A rank holds the job's step 0 only once it has adopted all of it.
- A process of a launch with a `stage` notes its first state before it loads any other, and every later beginning of the stage loads it.
- Ranks compare their steps as a generation opens, so any case that is left fails with an error.

`ready_to_join` stays, as it only notes that state sooner, while the others still train. A trainer is set up only after it has joined, so if its launch began from a stash, that stash is the start to which it goes back.

Cost: each process of a launch with a `stage` writes one state to a temporary file, as does, once more, a rank whose first weights differed. A job with no checkpoint and no rank that began it [may wait for rank 0](replacements-waited-for-rank-0.md). No time was measured.

Tests: `tests/pytorch/test_agreed_start.py`, `tests/lab/explorer/test_first_weights.py`.

# Lightning's counts of batches ignored a changed accumulation

Ids: T8, C41. State: fixed.

A model found this, testing from outside. A job was relaunched with half of its workers and twice its `accumulate_grad_batches`. It validated at steps 2, 3, 4, 5 and 6 for 2, 4, 6, 8 and 10, so early stopping ended it at 6. A scheduler with a `frequency` stepped twice as often.

Cause: both count micro-batches, and were converted by the ratio of the global batches alone.

Fix: a checkpoint holds the first launch's accumulation and counts. A count that the script has since changed is taken as fitted to the new accumulation. A checkpoint of 0.5.0 lacks them, so the next launch's stand in.

Cost: a few numbers in a checkpoint.

Test: `test_counts_of_batches_keep_their_places_at_another_accumulation`.

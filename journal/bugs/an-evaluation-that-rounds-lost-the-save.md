# A signal in an evaluation that rounds the weights saved nothing

State: fixed for all kinds of job, by [saving only at a step's boundary](../saving-at-boundaries.md). The fixes and tests below are those of 0.5.1, which it replaced. A model found it, testing from outside.

Every rank evaluated under `model.bfloat16()`, and then called `model.float()`. A signal stopped one rank in there, which offered its copy from before. Another had finished, and offered the rounded weights.
The save failed with `WeightsDiffer`, their stashes condemned each other, and the job went back to its checkpoint. With real processes that struck 8 of 12 placings of the signal: all in which only one rank had finished.
Any other write that all ranks make after `step_done()`, or in a trainer's hook, did the same.

Ranks [already went back](one-ranks-hook-was-never-finished.md) to before the earliest hook in which any was stopped, but without the weights. Now a rank also keeps those that it has written, until the next commit, and `step_done()` counts as such a moment.
It learns which weights are wanted only from the vote, so it abstains from that vote's comparison. The tally carries a hash for each moment instead, and the ranks compare the one that they save.
Voting with the earliest weights was rejected: it would pass a write that one rank alone had made.

Still open: streaming pods settle in the weights that they hold, so a copy from before would lack their last steps. A sharded job's ranks have no common hash to compare. Both fail as before, and save nothing wrong.

Cost: the weights are compared with their copy as that is dropped, and those that differ are kept for a step longer. A save's first vote is 160 bytes longer. Not measured.

Tests: tests/pytorch/test_rounding_evaluations.py. The first one's three cases failed before.

A model then found that it still strikes under `ZeroRedundancyOptimizer`, and in the second of two evaluations that each follow `step_done()`, as only the first counts as a moment. No fix has been tried. Both are expected to fail in tests/pytorch/test_signals_in_shards.py.

# The end of a frozen table moved unseen

Ids: loops2/4. State: fixed.

A model suspected it from reading, and another showed it on a cluster. A script moved the last rows of a frozen table in each step, as one does with a queue or a codebook.
Under Lightning, after one signal, the table had moved 31 times in 30 steps. A streaming job failed with "the workers' weights differ after step 2".

Both looked for such moves in a hash of each frozen tensor's first values alone: 4 KiB under a trainer, which also passed over a tensor that was not contiguous, and 256 values in a streamed step. Both now hash all of them.
The tensor's version counter would have been free, but misses a write through `.data`.

Cost: one more pass over the frozen parameters in each step under a trainer, with or without a ticket, and two in a streamed step. One over 200 MB took 20 to 25 ms on one thread.

Tests: `test_an_aborted_step_moves_no_part_of_a_frozen_table`, and `end_of_a_table` in `tests/pytorch/test_streamed_writes.py`. On the cluster the table then moved 30 times, and the streaming job went back to one model.

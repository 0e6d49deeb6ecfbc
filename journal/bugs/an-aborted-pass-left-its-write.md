# An aborted pass left its write to a trained weight

Ids: protocol3/1. State: fixed, but for a process's first such write, and for sharded jobs.

A model found it, testing from outside. A forward pass normalised a trained weight, as EDM2's does. If only some ranks had begun the step when a signal or a kill came, their weights differed, and nothing was saved. If all had, the write was made twice.

Each step's hash already shows whether a script writes to its weights. From then on, a `Session` or `Job` copies them before the passes, and an abort or a save goes by that copy.

Still open: there is no copy in the step of the first write. To have one, every job would copy its weights in every step.
Two more of that model's cases still fail the job. In one it trains on without a killed rank, probably as ranks then make unequal numbers of passes, and so of writes. In the other it streams, and its signal handler returns.

Cost: a copy of the trained weights in each step, for scripts that write to them, even between steps. Not measured.

Test: `to_a_trained_weight` in tests/pytorch/test_aborted_writes.py, which failed before. `first_in_that_step` is expected to fail.
`test_a_job_trains_on_without_a_rank[Writing]` is expected to fail too, with `WeightsDiffer`.

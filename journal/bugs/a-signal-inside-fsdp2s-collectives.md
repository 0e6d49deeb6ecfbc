# A signal among FSDP2's collectives saved nothing

State: fixed by [saving only at a step's boundary](../saving-at-boundaries.md), which needs no script's thread. The fix below is that of 0.5.1, and is gone. A model found it, testing from outside.

A sharded session got SIGTERM in an evaluation after `step_done()`, or in a long step. One worker was interrupted between two all-gathers. Its peer had entered the second, and waited in gloo, where no handler runs. The grace ended unsaved in 5 of 8 runs.

A session may not patch `Work.wait`, as the trainers do. So a job with a ticket gives its FSDP2 modules collectives that wait outside native code (`torch/hybrid/watched.py`).
Gloo's reduce-scatter cannot be watched, under a trainer either. It is an all-reduce and a copy, which the job now makes itself.

A session's own collective inside one pod still waits in native code, as do FSDP2's in a PyTorch with no `set_custom_all_gather`, and its prefetches with `async_op`.

Cost: each of those waits is polled, which adds 5% to it, and at least 50 µs. Not measured.

Test: `test_so_they_do_from_inside_fsdp2s_collectives` in tests/pytorch/test_sharded.py. Both cases failed before.

Still open, as a model then found: only the trained model's collectives are watched, and not those of a sharded average in `shared`. No fix has been tried. `average` in tests/pytorch/test_signals_in_shards.py is expected to fail.

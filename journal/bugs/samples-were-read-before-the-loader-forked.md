# Samples were read before the loader forked

Ids: job/1. State: fixed.

A model found it, testing from outside. A dataset that opens its file at the first read gave up to 400 wrong records in 60,000, silently.

To learn whether workers hold the same data, the job read some samples in the main process. The loader's processes then inherited one open
file, and shared its offset.

If the loader has processes, the comparison now runs in one of its own, after the script's `worker_init_fn`. It is no longer repeated when quotas change.

Cost: one more fork for each generation, for a dealt loader with no `sharded`.

Test: `test_a_loader_with_processes_has_no_sample_read_outside_them`.

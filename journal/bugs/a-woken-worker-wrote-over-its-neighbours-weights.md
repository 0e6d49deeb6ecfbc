# A woken worker wrote over its neighbour's weights

State: fixed. A model found it, testing from outside. 0.5.0 has it too.

Two workers of a machine shared a large streaming job's update. One was paused for 20 s while the other waited in a landing's last phase. Soon after it woke, the job failed unsaved with `WeightsDiffer`, in 4 of 4 runs.

The worker whose wait had failed went on from the old weights, of which only the pages that it wrote became its own. The sleeper found its note, took those weights for a spare copy, and wrote the average there.
That broke the rule that no phase writes to what the one before it reads. A session's streamed step broke it too: the phase that follows the optimizer's step wrote over the weights from before it.

Each of the two now begins with an empty phase, which a worker that has left never ends (`torch/streaming/weights.py`).

Cost: one more wait among a machine's workers in each averaged step, and one in each streamed step that a script makes. Not measured.

Test: `test_no_worker_writes_over_what_a_neighbour_goes_on_from` in tests/pytorch/test_average.py. Both cases failed before.

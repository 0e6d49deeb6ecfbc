# A write between steps was blamed on a mirrored step's passes

Ids: core/3. State: fixed. A model found it, by a record of a job under faults.

A script moved a frozen teacher between steps. A new process looks for such writes ever more seldom, and only among the trained weights, so from its fourth step on its last hash was stale. It took the change for a write by its passes, voted the stale hash, and was thrown out. So was every further replacement.

A mirrored step now hashes the weights as its passes begin, in place of that guess.

Cost: one more hash of the weights in each mirrored step. Its time was not measured.

Test: `test_a_write_between_steps_is_not_blamed_on_the_passes` in `tests/pytorch/test_one_pods_tally.py`.

# Saves and frozen weights slow some jobs' steps

Ids: shapes/3 and limits/6, as numbered at 0.6.0. State: open.

A model found both from outside. The tests are expected failures that count bytes, and need no clock.

**shapes/3.** On pods of `8+8 / 8+8` and a slow spine, each periodic save made one twinned step take 3.7 s, and not 0.6. `Outbox.take` lets one waiting message go after every frame, so the last of a step's tiny claims waits for nearly all of a save's parts.
Test: `test_a_steps_claims_do_not_wait_for_a_saves_parts`.

**limits/6.** With a frozen table of 1 GB, a step took 5.7 and 7.8 times DDP's. The job's hashes are of all parameters, and each step reads the table three times.
Test: `test_a_steady_step_does_not_read_a_whole_frozen_table`.

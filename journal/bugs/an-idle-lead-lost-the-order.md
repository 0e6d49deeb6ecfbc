# An idle lead lost the next epoch's order

Promise: C1. State: fixed.

A model found it, testing from outside. If ranks were seeded apart and training changed a buffer, a rank 0 with no micro-batch at an epoch's end changed the next shuffle.

A round carried one offer, with both the buffers and the order. The buffers must be a busy rank's, and the order the lead's, so the lead offered only if no buffer seemed to change.
A round now carries the lead's word beside the offer, and that guess is gone.

Cost: a vote and a commit have one more field, which only the workers of one job exchange. Not measured.

Test: `test_and_if_training_changes_that_buffer`, which failed before, both summed and streamed.

# One unlabelled row dropped the step

Ids: trainers/3. State: fixed.

A model found it, testing from outside. A micro-batch with no label has a loss of 0/0 and a gradient of 0. Stock applies the step. The job skipped it, and failed as diverged after four.

Under a trainer a step is now judged by its gradient alone. A loss that is not finite is booked as the recent mean, so that it brings no target nearer, and the trainer's own log treats it as stock does.

Tests: `test_it_ends_as_the_stock_trainer`, for both trainers.

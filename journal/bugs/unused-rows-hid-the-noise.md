# Unused rows hid the gradient's noise

Ids: stream/10. State: fixed.

A model found it, testing from outside: a small network beside a large table of unused rows ended 5% above exact training.

The match comes from 256 values that are picked evenly, and nearly all had no gradient. While under a quarter of the picks have met one, the others are now drawn again, with all tensors
as likely. All workers hear the same samples, so they draw alike.

Cost: the picks are part of what a joining worker is given.

Test: `test_rows_that_are_never_used_do_not_hide_the_noise`.

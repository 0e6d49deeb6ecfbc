# Streaming weighed an epoch's short last step by pod

Ids: K6. State: fixed.

A model found it in [the last outside check](../last-outside-check-of-0.5.md). Of 17 samples, the one that a pod had alone got half of the step's weight.

A pod heard the others' counts only after its update, so it guessed them from the epoch before. The first epoch had nothing to go by, nor had one whose counts had changed.

The guess is gone. A pod whose epoch ends now sends its count before it updates, and waits for the others'. A pod that has more data, or none, waits for nobody, so its count is read from its ballot.
If only some pods' shards end in a step, the others still foretell the count, as in any step.

Cost: one more crossing of a few bytes in each epoch. It was not timed.

Tests: `test_the_first_epochs_short_last_step_weighs_its_samples_as_a_sum_does` and the two after it.

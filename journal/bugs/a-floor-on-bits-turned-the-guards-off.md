# `min_bits` with no `tolerance` streamed with no guard

State: fixed. Open for a `pin`.

A model found it, reading the known issues. With `min_bits=0.35`, a classifier with a long tail of classes ended 49% above exact training on two emulated pods. Unguarded streaming had left one [84% high](streaming-harmed-rare-classes.md) on four.

The job took a floor on its bits for a demand to stream, so it neither [rehearsed](../rehearsals.md) nor watched its premises.

A `min_bits` that allows streaming now keeps every guard that a tolerance has. With no terms of its own, a job rehearses against 2%. That classifier now sums. The coarsest sum that it can then get, at 1.4 bits, left it 1.7% high at one seed.
While the job waited, the tuner took the bold form, which the same floor allows, and which left it 21% high at 0.5 bits. So that waits too, unless the job cannot stream at all.

The rehearsal's allowance for the coder was measured at the bits of `tolerance=0.02`. A lower floor still buys fewer bits, and their harm.

**A pin stays as it was.** It is promised to be the job's only setting, so no guard may leave it. [The attempts to cure streaming itself](../separate-adams.md#later-attempts) failed.
A job under an operator's pin that fails a rehearsal opens one more generation, and streams on.

Cost: such a job sums for at least 32 steps, and for good if its rehearsals fail or it has over eight pods. After a failed premise it sends 16 bits. That was not timed.

Tests: `test_the_steps_that_show_a_long_tail_of_classes_do_no_harm`, `test_a_job_that_waits_to_stream_does_not_take_the_bold_form_instead`.
Two live tests need a job that streams unguarded by `min_bits`, and now turn the guards off themselves, with the same assertions: `test_all_pods_turn_to_factors_once_the_link_holds_one_up_unless_they_whiten` and `test_a_divergence_goes_back_to_the_workers_copy_with_no_checkpoint`.

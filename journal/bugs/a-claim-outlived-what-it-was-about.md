# A claim outlived what it was about

Ids: record2/1, record2/2. State: fixed.

A model found both from outside. A job that was saved between `job.report` and its next step, and was then launched with a lower target, ended as `reached` after one step.
And a rank that was cut off during its evaluation came back 400 steps later, and ended the job as `reached` with a model that missed the target.

The claim was a bare flag, which named neither its target nor its weights. A rank's saved part now has the target, and a load drops a claim of a higher one, or of an unknown one.
A rank that takes up any other step than the one it judged drops its claim, and logs that. A plain `job.stop()` still holds, so the two are kept apart.

Going back to the model that was judged is not possible, as later checkpoints may have been acknowledged.

Cost: such a job trains on until its script next finds the target met. Nothing was measured.

Tests: `test_a_saved_claim_that_no_step_has_carried_is_not_of_a_lower_target`, `test_a_rank_that_missed_steps_still_stops_but_claims_no_weights_that_it_never_saw`.

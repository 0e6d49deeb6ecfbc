# A reached target was forgotten

Ids: loops/3, crew/14. State: fixed.

Models found both, testing from outside. A job that had reached `held_out_target` trained on at its next launch, and ended `missed`. A signal just after a report, or a `stop`, lost it.

A restore ignored the saved claim, and a request that no step had carried yet was in no checkpoint. Now each rank's part has its request, and the checkpoint has the target that was claimed. The job stays ended unless its target is lowered. A plain `stop` that has
taken effect is still a pause. A checkpoint of 0.3.0 does not name its target, and trains on as before.

Tests: `test_a_reached_target_stays_reached_unless_it_is_lowered`, `test_a_signal_does_not_forget_a_report_of_the_target`.

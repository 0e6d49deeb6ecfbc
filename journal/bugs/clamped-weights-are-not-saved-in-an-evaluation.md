# Clamped weights are not saved during a long evaluation

Ids: ways/8. State: open.

A model found it, testing from outside. A script clamped its weights after each commit, and a signal came in an evaluation that outlasted the grace. No rank saved, each said so, and the steps since the last checkpoint were lost.

A save between steps compares the weights with the commit's hash, so that [an average that was swapped in](swapped-weights-were-saved.md) is never saved. Until the next step begins, a clamp looks the same.
Guessing could acknowledge the wrong weights, so it stays refused. A clamp in the optimizer's `step` comes before that hash.

Two fixes were worked through on paper, and neither was built. Saving a copy of the commit's weights would leave out the clamp, and would differ from the weights of any rank that had come to its next step, which fails the job. Trusting
weights that are as near to the commit's as earlier clamps left them would take an average for a clamp once training has slowed.

Test, an expected failure: `test_a_script_that_clamps_its_weights_is_saved_in_a_long_evaluation`.

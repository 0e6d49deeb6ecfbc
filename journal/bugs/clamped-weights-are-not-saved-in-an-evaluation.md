# Clamped weights are not saved during a long evaluation

Ids: ways/8. State: open.

A model found it, testing from outside. A script clamped its weights after each commit, and a signal came in an evaluation that outlasted the grace. No rank saved, each said so, and the steps since the last checkpoint were lost.

A save between steps compares the weights with the commit's hash, so that [an average that was swapped in](swapped-weights-were-saved.md) is never saved. Until the next step begins, a clamp looks the same.
Guessing could acknowledge the wrong weights, so it stays refused. A clamp in the optimizer's `step` comes before that hash.

Test, an expected failure: `test_a_script_that_clamps_its_weights_is_saved_in_a_long_evaluation`.

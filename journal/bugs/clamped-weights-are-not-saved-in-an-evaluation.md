# Clamped weights are not saved during a long evaluation

Ids: ways/8, loops2/2, loops2/3. State: fixed.

A model found it, testing from outside. A script clamped its weights after each commit, and a signal came in an evaluation that outlasted the grace. No rank saved, each said so, and the steps since the last checkpoint were lost.

A save between steps compares the weights with the commit's hash, so that [an average that was swapped in](swapped-weights-were-saved.md) is never saved. Until the next step begins, a clamp looks the same.
Guessing by distance would take an average for a clamp once training has slowed, and saving the commit's weights would leave the clamp out.

0.4.0 kept a copy of the weights at each commit, and fitted a factor and a clamp to what had changed. That missed masks, a clamp's first bite and tensors of zeros, and it
[passed weights that were set for an evaluation](a-scalar-set-for-an-evaluation-was-saved.md). A lasting mask cannot be told from one that is only tried.

Now the script says which it is, by calling `job.step_done()` after its writes; the trainers do so by themselves. Without the call the steps are done again, and the log names it. See [the rule](../whole-steps.md).

Tests: the clamps and masks of `test_a_signal_in_an_evaluation`, and `tests/pytorch/test_trainers_whole_steps.py`.

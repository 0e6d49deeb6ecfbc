# Clamped weights are not saved during a long evaluation

Ids: ways/8, loops2/2, loops2/3. State: partly fixed.

A model found it, testing from outside. A script clamped its weights after each commit, and a signal came in an evaluation that outlasted the grace. No rank saved, each said so, and the steps since the last checkpoint were lost.

A save between steps compares the weights with the commit's hash, so that [an average that was swapped in](swapped-weights-were-saved.md) is never saved. Until the next step begins, a clamp looks the same.
Guessing by distance would take an average for a clamp once training has slowed, and saving the commit's weights would leave the clamp out.

Once a script is seen to write its weights, the job now keeps a copy of them at each commit. A save then checks, for every value, whether the model holds just that copy times one factor for each tensor, row or column, and clamped.
That covers clamps, decay, unit rows and largest norms. An average fails it, even a millionth away.

A tester then lost all steps in two more ways. The job looked for writes only after steps 1, 2, 4, 8 and so on, so it missed a clamp that began to bind between them; it now looks after each. And a tensor of zeros counted as switched off, though
`clamp_(min=0)` can leave one. Letting that pass for a single value was tried, and undone: a gate that was zeroed for an evaluation was then saved as 0 (retry2/6), which is worse.

Cost, not timed: one more hash of the weights in each step until a write is seen, and from then on a copy of them.

Open: a clamp that leaves only zeros, and the very first write. Keeping a copy for every script would let through a scalar that is set only for an evaluation. Also any other write, such as a mask. A lasting mask cannot be told from one that is tried for an evaluation.

Tests: `test_a_script_that_clamps_its_weights_is_saved_in_a_long_evaluation`, `test_so_is_one_whose_clamp_has_only_just_begun_to_bind`, `test_but_not_with_an_average_in_their_place`; `tests/pytorch/test_clamps.py`, whose last is expected to fail, as are `test_a_clamp_may_leave_only_zeros` and `test_so_is_one_whose_clamp_first_binds_in_that_step`.

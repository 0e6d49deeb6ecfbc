# A switch to streaming lengthened Adam's steps, and a script's clip saw a pod's norm

Ids: numerics/6, numerics/8. State: fixed.

A model found both, testing from outside. On three pods the weights moved 1.7 times as far as DDP's after a switch at step 500, and the loss was 3.3% high. A `Session`'s own clip bound in 100 steps of 100, and under DDP in none.

Adam and its kind got the pod's gradient at full size, so their second moments had other units while the job streamed, and took 1,000 steps to follow a switch either way.

Every optimizer now gets the gradient divided by the match, as SGD always did. That deletes a path, with its guess at which optimizers ignore scale. Keeping it would have meant rescaling each optimizer's state at every switch and restore.

Momentum still takes about ten steps to follow a switch. A job that 0.5.0 saved while it streamed has the larger moments, so its steps are short until they have decayed.

Cost: no time that was measured, but `student` [ends 1.8 points higher](streaming-costs-some-models-two-percent.md), as the longer steps had helped it.

Tests: `test_a_switch_does_not_change_the_length_of_adams_steps`, `test_a_scripts_own_clip_sees_the_norm_that_a_sum_would_have`.

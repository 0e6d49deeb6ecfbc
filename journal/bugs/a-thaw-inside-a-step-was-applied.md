# A thaw inside a step was applied

Ids: none. State: fixed.

A model found it beside plain PyTorch. The trained parameters were checked only as a step began. A layer that the loop's body then thawed got a gradient that nothing exchanged, and each worker's
optimizer stepped by its own. The job failed only at the next step, or on differing weights if the script had frozen the layer again.

Before the exchange, a gradient on any other parameter of the optimizer is now an error. That also catches `add_param_group` inside a step.

The test showed a second bug. A parameter that was frozen with an old gradient still on it was stepped by that in every step, since a `Job` calls no `zero_grad`. Those are cleared at the start.

Tests: `test_a_parameter_that_joins_inside_a_step_is_refused_before_the_update`, `test_a_gradient_from_before_a_freeze_moves_nothing`.

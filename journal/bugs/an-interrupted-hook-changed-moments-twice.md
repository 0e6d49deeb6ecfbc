# An interrupted hook changed the optimizer's state twice

State: fixed.

A model found it with [the table of scripts](../table-of-scripts.md). Lightning's `on_train_epoch_end` halved the momentum, and was then interrupted by a signal. The relaunch called it again, and ended 1.7e-2 from stock.
Hugging Face's `on_epoch_end` and `on_step_end` have the same copy.

That copy left out a stock optimizer's state, as the copy before an evaluation does. But these hooks are where a script edits it.

It is now copied before every such hook. The first fix copied it only once a launch had seen a hook write to it, so a signal in that very hook cost steps.

Cost: a copy of the optimizer's state at each epoch's end and each of Hugging Face's saves, and at every step if the script has an `on_step_end`. For Adam that is twice the weights. The time was not measured.

Tests: `test_an_interrupted_hook_changes_moments_once` and `test_the_first_hook_that_changes_moments_can_be_interrupted`.

# An interrupted hook changed the optimizer's state twice

State: the wrong weights are fixed. A launch's first such hook can still cost steps, and has a test that is expected to fail. A copy before every hook should end that, and was not tried.

A model found it with [the table of scripts](../table-of-scripts.md). Lightning's `on_train_epoch_end` halved the momentum, and was then interrupted by a signal. The relaunch called it again, and ended 1.7e-2 from stock.
Hugging Face's `on_epoch_end` and `on_step_end` have the same copy.

That copy left out a stock optimizer's state, as the copy before an evaluation does. But these hooks are where a script edits it.

It is now copied before each epoch's end. Before other hooks it is copied once the launch has seen one write to it. If that very hook is interrupted, its rank saves nothing new.

Cost: a copy of the optimizer's state at each epoch's end, as at its beginning. Around `on_step_end`, its tensors' versions are read. Neither was measured.

Test: `test_an_interrupted_hook_changes_moments_once`.

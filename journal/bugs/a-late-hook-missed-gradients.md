# A gradient hook that came late missed gradients

Ids: habits/5. State: fixed. A model found it, with a callback that keeps pruned weights at zero.

Hooks run in the order in which they were registered. On the last tensor of each chunk, the job's own hook took the gradient before the script's later one ran, and 795 pruned weights came alive again.

Before each pass, the job's hook is registered anew wherever another has joined it. `OrderedDict.move_to_end` would not do, as autograd reads the underlying dictionary.

A hook that a `Session`'s forward pass registers for that very pass still comes after the job's.

Test: `test_a_hook_that_is_registered_in_mid_run_sees_each_gradient` in `tests/pytorch/test_scripts_gradients.py`.

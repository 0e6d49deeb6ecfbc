# A settling dropped many steps of some tensors

Ids: none. State: fixed.

A model found it, [testing from outside](../outside-check-of-0.5.md) with SGD on a linear loss: a small vector ended 3 to 12 steps away from plain PyTorch's. On real models the worst tensor lost 24.

A settling gave the steps' coder 4 bits a value, and the pods then dropped what was left. That coder spends its bits where the loss is steep. In a step that is right, as the rest goes later, but after a settling nothing does.

A settling now has [its own coder](../settling.md), which bounds each value's error by its tensor's own step.

Test: `test_a_settling_drops_under_a_quarter_of_each_tensors_own_step`.

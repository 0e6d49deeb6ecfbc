# A shared step that was given up spoiled the gradient

Promise: H11. State: fixed.

A model found it, as `test_it_ends_as_plain_pytorch_does` failed with `WeightsDiffer` on a loaded machine. A loop over its first step failed in about one run in twenty, always for Nesterov's momentum.

With `foreach=True`, that step adds the momentum to its gradient, in place. If the workers gave a shared step up, each made a whole one from the gradient that they had already written to.
A job on one machine then took a wrong step with no error.

A `foreach` step of a shard now gets copies of its gradients.

Cost: such a step copies its shard of the gradient, a batch at a time. Not measured. `.grad` then lacks PyTorch's own side effect.

Test: `test_a_step_that_is_given_up_leaves_the_gradient_as_it_was`, which failed before.

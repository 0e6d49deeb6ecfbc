# An optimizer's clamp or mask went unseen

Ids: K15. State: partly fixed.

The model that wrote the watch over unknown optimizers listed what it misses: a write through numpy, a bound that is enforced by adding the difference, and one that falls between the watched steps. Such a
job streamed on, and its saved weights broke the bound.

Every streamed step is now watched. The watch follows what is made of the weights, and takes a clamp, a choice or a mask of that for a bound. In the first ten steps and every 17th it also hashes each
weight around the writes that it sees, and so finds any other.

What is left: a bound that first acts in the job's last step, or through numpy in its last 17, is seen too late for a summed step to enforce it.

Cost: up to 1 ms a tensor in each streamed step of such an optimizer, which also runs uncompiled.

Tests: `tests/pytorch/test_watch.py`; `test_a_mask_that_first_acts_in_the_last_step_holds` is expected to fail.

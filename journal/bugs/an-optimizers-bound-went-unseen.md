# An optimizer's clamp or mask went unseen

Ids: K15. State: fixed.

The model that wrote the watch over unknown optimizers listed what it misses: a write through numpy, a bound that is enforced by adding the difference, and one that falls between the watched steps. Such a
job streamed on, and its saved weights broke the bound.

Every streamed step is now watched. The watch follows what is made of the weights, and takes a clamp, a choice or a mask of that for a bound. It also hashes each
weight around the writes that it sees, and so finds any other.

A bound that acts in the job's last steps is seen too late for a summed step to enforce it, and no mean of the pods' weights would keep a mask by magnitude or a norm. So a pod keeps the weights as such a step left them. If that
step was the last, it sends those uncoded, and the job ends with the first such pod's. The other pods' distances are counted as lost.

Cost: up to 1 ms a tensor and a few passes over the weights in each streamed step of such an optimizer, which also runs uncompiled. Such an end sends 32 bits a value, not 4.

Tests: `tests/pytorch/test_watch.py`, `test_a_job_ends_with_the_weights_that_its_last_step_pruned`.

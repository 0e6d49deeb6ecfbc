# An optimizer whose state differs by rank resumed wrongly

Ids: N2. State: fixed.

A model found it: such an optimizer was accepted, and a resume gave every rank one rank's state.

It is now refused by name, and nothing of it is saved. Optimizers make their state in their first step, so it cannot be seen sooner. One that shards it must exchange the weights:
if its first step uses the default process group, the ranks compare hashes of the state there, and that commit raises. They also compare in the votes after 0, 1, 2, 4 and so on of a
generation's steps, and the lead compares their parts of every checkpoint. Streaming pods are compared only within themselves. Only tensors and arrays count.

Cost: a hash of the state at those steps and at each save. PyTorch's own optimizers, with no hook of the script's, are not checked.

Tests: `tests/pytorch/test_optimizer_replicas.py`.

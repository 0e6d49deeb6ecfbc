# A checkpoint was refused under another shard dimension

Promise: H6. State: fixed.

A model found it, testing from outside. A checkpoint made with `Shard(1)` was refused under `Shard(0)`, as a restore cut each tensor along the dimension that it was saved with.

Where the model's tensors of a shape have moved to another dimension, a worker now takes its part of all state of that shape from each slice. Plain state for a worker's own shard is then refused, as on another mesh.

That matched a moment to its weight by shape, and so refused a change that left weights of one shape cut differently. A tensor now goes by its name, and a moment by its weight's number. So do those of an unsharded checkpoint.
State that only its own code can match to a weight is still refused in such a change, as on another mesh.

Cost: at such a resume a worker reads all slices, one at a time. Not measured.

Tests: tests/pytorch/test_sharded_dimensions.py. All failed before.

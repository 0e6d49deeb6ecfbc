# A checkpoint was refused under another shard dimension

Promise: H6. State: fixed, unless weights of one shape are now cut along different dimensions.

A model found it, testing from outside. A checkpoint made with `Shard(1)` was refused under `Shard(0)`, as a restore cut each tensor along the dimension that it was saved with.

Where the model's tensors of a shape have moved to another dimension, a worker now takes its part of all state of that shape from each slice. Plain state for a worker's own shard is then refused, as on another mesh.

Still open: a moment is matched to its weight only by shape. So a change is refused if it leaves weights of that shape cut differently.

Cost: at such a resume a worker reads all slices, one at a time. Not measured.

Tests: tests/pytorch/test_sharded_dimensions.py. The first two failed before, and the last is expected to fail.

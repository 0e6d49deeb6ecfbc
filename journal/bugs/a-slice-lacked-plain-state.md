# A sharded checkpoint had one rank's plain state

Ids: connectors/2, connectors/19, connectors/21, connectors/22. State: fixed.

A model found these, testing from outside. Under FSDP2, an optimizer kept momentum for its own shard in plain tensors. After a signal, every worker got
one rank's, and the job ended 0.19 from stock's weights with no error. An average of local shards in `shared` had the same fault.

A tensor's type was taken to say whether it differs by rank: only DTensors went into the slices. The comparison of optimizers was off for any sharded job.

Each slice now also holds its worker's plain state of an optimizer that is not PyTorch's, and of each `shared` object that has a tensor of a shard's shape.
The same mesh takes that back. Another mesh reads all slices, and is refused if they differ. Workers at the same place in their pods compare their optimizers.
Storing every `shared` object in each slice was rejected, as a large teacher would be saved once for each worker.

Three smaller faults were beside it:

- An optimizer's sharding was checked as a checkpoint was opened, even for a stage that drops it. It is now checked as that part is loaded.
- Whole tensors were cut into shards only inside dictionaries, so an average in a list did not resume sharded.
- Lightning asked `ZeroRedundancyOptimizer` for its state, which raises, or else needs all ranks. The trainer's books now leave those moments to the slices.

A checkpoint of 0.5.0 does not hold the other ranks' state, and nothing can bring that back. It opens as it did.

Cost: plain state that such an optimizer keeps alike on all workers is stored once more for each worker of a pod. Sharded jobs hash such an optimizer's
state at steps 1, 2, 4 and so on, and at each save. Neither was measured.

Tests: `tests/pytorch/test_sharded_state.py`.

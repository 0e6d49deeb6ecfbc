# FSDP2 broke ordinary settings of the trainers

Ids: clients2/2 to clients2/6. State: fixed. A model found them, testing from outside.

| how it showed | cause | fix |
| --- | --- | --- |
| After one signal, all ranks had one rank's shard of a Lightning callback's average | With `weights_only=False` the callbacks' state was pickled, where the slices could not see its DTensors | Those are lifted out of the pickle. One inside an object of another kind is refused |
| A save kept an aborted pass's write to a frozen teacher | Only plain parameters were watched | Each worker watches its shard |
| With label smoothing, a causal model learned to copy its input | transformers shifts the labels by the class's name, which `fully_shard` changes | The model has its own name while the loss is computed |
| A first micro-batch with no label hung the job, and re-entrant checkpointing raised | The trial of how a loss depends on its count of labels made a backward pass, on some ranks only, and so ran FSDP2's collectives | All of a pod make the trial, and agree on it. The slope is found by forward-mode differentiation |
| A bf16 policy was refused | The count was a float, which FSDP2 cast to bf16. Later passes would have been misweighed by that rounding | It is an integer, as stock's is |
| `evaluate()` before `train()` was refused | The root was still whole as the optimizer was made | It is sharded again first |

A second forward pass with another count would also give the slope, but would move a teacher twice. It is still used for a loss that reads the count as a plain number, or inside a checkpoint. The first fix forgot that second case, and a tester's job failed as its loss was recomputed (clients3/5).

Not fixed, and only read: plain tensors that a Lightning callback makes by `to_local()` are saved from one rank.

Tests: `tests/pytorch/test_fsdp_habits.py`.

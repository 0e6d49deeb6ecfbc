# One rank's hook was never finished

Ids: clients3/1. State: fixed by [saving only at a step's boundary](../saving-at-boundaries.md): all ranks save the step's first snapshot. The fix below is that of 0.5.1, and is gone.

A model found it, testing from outside. A signal stopped rank 0 as it wrote the model in `on_evaluate`, `on_save` or `on_validation_end`. The other ranks had left that hook, and one of them supplied the trainer's state. So the relaunch took the hook for done, and the file was never written. With dropout the weights left the unbroken run's too.

Each rank now keeps its copies from before each hook until the next commit, without the weights. The round that opens a save tells all ranks the earliest hook in which any was stopped, and all save from before that. Hugging Face's own writing of a checkpoint counts as such a hook.

Letting the stopped rank supply the state was not chosen. It may have no way to the store, and the others' random generators would still be of a later moment.

A job with `state` still saves only if all ranks are stopped in one hook. A stash that is written before that round has no such agreement. The other ranks stash after a fifth of the grace, when nobody knows yet whether the slow one will finish its hook. To stash always from before the first hook would repeat hooks that have written to the weights, and to refuse such stashes would cost every step since the checkpoint. Neither was built.

Instead the relaunch agrees. A stash's label names the hook in which its rank was stopped, and its own part also holds that rank's part from before each earlier hook (`torch/checkpoint/before_hooks.py`). The lead takes the shared state from the earliest stash, and tells all ranks its hook.
A streaming pod must load its own stash, so its ranks also keep the shared parts that a hook has changed. Stashes from outside a hook keep their names, so earlier releases' still open.

Cost: up to four copies of the script's objects last until the next commit, and one more copy of the weights is made for each of Hugging Face's checkpoints. A streaming rank's stash grows by the optimizer's state for each hook before one that changed it, if only its rate. Not measured.

Test: tests/pytorch/test_one_ranks_hooks.py, whose five cases failed before. So did the first on stashes.

# `load_state` skipped its hooks

Ids: clients/1. State: fixed.

A model found it from outside. An Accelerate script kept an average of its weights by hooks for `save_state` and `load_state`. After one SIGTERM the average began again from the untrained weights, and ended at a loss of 1.006 for 0.274.

The job was past the script's folder, so it never loaded that, and ran no hook. A relaunch from the job's own checkpoint is now refused if the script has such hooks. With `load_hooks="run"` it goes back to the folder, and with `"skip"` it does as before.

Two other ways were weighed. Running the save hooks for each of the cluster's checkpoints would write the script's files at every snapshot, and their output may exist on rank 0 alone. Going back to the folder unasked would cost acknowledged steps to scripts whose hooks only give the model another format. Those scripts now need `"skip"`.

Tests: `tests/pytorch/test_accelerate_hooks.py`.

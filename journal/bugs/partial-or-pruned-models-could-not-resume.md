# Partial or pruned models could not resume

Ids: train/5, train/7. State: fixed. A model found both, testing from outside.

A model whose `state_dict` leaves out a frozen backbone, or that PyTorch's pruning had changed in training, saved checkpoints that no relaunch could load.

Loading was always strict, and into the model as the script builds it. A model may now lack what its own `state_dict` leaves out, and takes up or sheds the pruning masks of the state that it loads.

Tests: the last two of `tests/pytorch/test_parts.py`.

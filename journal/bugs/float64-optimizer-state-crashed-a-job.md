# An optimizer's state in float64 crashed a job

Ids: slow/2. State: fixed.

A model found it, testing from outside. Under a Shampoo that keeps its preconditioner in float64, a job on the cluster crashed at its first commit, where DDP trains.

The search for a copy of the weights in the optimizer took each tensor's norm in float32, and PyTorch refuses to narrow. It now takes the wider type. That costs nothing.

Test: `test_an_optimizer_may_keep_its_state_in_float64` in tests/pytorch/test_terms.py.

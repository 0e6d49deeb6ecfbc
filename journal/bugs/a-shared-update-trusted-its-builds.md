# A shared update trusted its workers' builds

Ids: shapes/2 and versions/shared_update_fails_on_torch_251. State: fixed. Models found them, from outside and by reading.

A replacement with other kernels stepped its shard of the machine's one copy. Its neighbours so held its wrong weights, nobody could be blamed, and the job failed unsaved.
The digest of inputs that a machine's workers compare before each shared step now holds PyTorch's version and kernels. If those differ, each steps by itself, and the usual vote turns the newcomer away.

The CPU builds of PyTorch 2.5 lack `_storage_Use_Count`, so any model of over 4M values failed there at its start. Without it, each tensor is now taken to have a view. That costs a copy of the weights and the moments in each step, on those builds alone.

Tests: `test_only_workers_of_one_build_step_each_others_weights` in `tests/pytorch/test_unlike_workers.py`, and `test_an_update_is_shared_where_pytorch_counts_no_storages_users` in `tests/pytorch/test_frozen_memory.py`.

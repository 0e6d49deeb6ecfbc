# A collective that was under way as the job ended aborted a rank

Ids: habits/7. State: fixed.

A model found it from outside: `torch.distributed.checkpoint.async_save` on two workers of one pod ended with SIGABRT on one rank, and no whole save.

A group inside a pod is not encrypted, but only a running job knew the pods. One rank entered the collective in the clear, and the other entered it after its job had ended, sealed. A process now remembers the pods, so such a group stays in the clear after the job too.

Test: `test_ranks_may_enter_a_collective_on_either_side_of_the_jobs_end` in `tests/pytorch/test_groups.py`.

# A script's collective awaited a rank that the job had dropped

Ids: K67. State: partly fixed.

A model found it by reading. A script with collectives of its own and no `quorum=1` trained on without a paused rank. Its next collective then waited for that rank, whose own next one could be of another step.

Such a collective now raises before it sends anything, and names the option. That is done where groups are encrypted (`torch/groups.py`), so not on a cluster of one pod, nor for a call that was already waiting.

To make `quorum=1` the default wherever there is a process group was rejected. The manual's own session has a group that it never uses, and would lose its tolerance of lost workers.
To raise the quorum at the first collective was not built: a lead fixes its quorum as it is made, and all ranks would have to agree on the change.

Tests: `tests/pytorch/test_own_collectives.py`. The one in which the job is to wait is expected to fail.

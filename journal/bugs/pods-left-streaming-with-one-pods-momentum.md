# Pods left streaming with one pod's momentum

Ids: K9, K21, K22. State: fixed.

A model traced it while it studied why `tolerance=0.02` misses. Live on four pods, the momentum after uniting was 155% off the pods' mean, the loss rose 71% above DDP's in four steps, and it ended 4.9% high.

Uniting restored one worker's state on all. That worker now fetches the other pods' optimizers first, and hands out their mean. [The design](../leaving-streaming.md) has the options and the cost.
The same live script then got the mean momentum exactly, and ended 0.9% high, in one run.

Tests: `tests/pytorch/test_uniting.py`, and `tests/lab/explorer/test_uniting.py`. The explorer's judge now refuses any uniting that lacks a pod's optimizer.

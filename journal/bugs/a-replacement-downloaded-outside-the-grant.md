# A replacement downloaded outside the grant

Ids: ledger/2. State: fixed.

A model found it, testing from outside. Two ranks of the pod that is far from the store were replaced, in a job of twelve with 200 kB of `state` each. The store's
link carried 3.4 to 4.5 times the job's ceiling for 3 s.

Each replacement read the checkpoint's last shard by itself, and only gateways have a pacer.

Now the pod's head reads it, once and within the grant, and hands it on inside the pod. The tester's script then measured at most 0.78 of the ceiling, in one run.

Cost: the read takes as long as the grant demands, and [the job waits for it](a-slow-store-cost-a-rank-its-saved-state.md).

A replacement with `state` now [loads the checkpoint with the others](../rank-state.md).

Tests: `tests/lab/explorer/test_rank_state.py`.

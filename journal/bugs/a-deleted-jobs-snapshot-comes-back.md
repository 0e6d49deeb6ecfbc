# A deleted job's snapshot comes back under its name

Ids: store/6. State: fixed, but for nodes that return after the operator has given them up.

A model found it. A name was freed by a listing that is complete only for acknowledged objects. A cut-off pod's snapshot then passed for that of a later fork,
and `export` gave it.

The leader now lists again after it deletes. It frees the name only if every node that is not overridden has answered, and holds nothing.

A node that was overridden, or drained as lost, can still return with such a snapshot. Three cures were weighed, and none was built:

- Waiting for overridden nodes too would stop `ended_jobs_kept` for as long as a machine is gone.
- A tombstone for a whole bucket could reach a node late, and take the later job's acknowledged objects.
- A fork could begin above the old job's generations. But the ledger keeps only a hash of a forgotten name, and the leader takes any generation but 1 for a relaunch.

Cost: one more listing for each deleted job. While a node is away, forks onto deleted names wait. Time was not measured.

Tests: `tests/cluster/store/test_collecting.py`. The one on overridden nodes is expected to fail.

# Drains that began together left one store node

Ids: upkeep2/4. State: fixed, while the commands reach the same nodes.

A model found it from outside: three drains of four nodes all ran, and no job could save. Each command counted the nodes that would stay on its own view, up to 2 s old.

A drain now begins at the lowest-numbered store node that answers. That node counts and marks in one step, so it takes drains one at a time. A lock in the ledger was passed over, as a drain must work with no leader.

Commands on two sides of a cut may still ask different nodes, and a node of 0.6.0 only gives a fresher view.

Cost: one more call, and 5 s for each silent node before the first that answers. Test: `test_of_drains_that_begin_together_only_those_run_that_leave_three`.

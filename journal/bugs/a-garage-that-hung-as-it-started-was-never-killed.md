# A Garage that hung as it started was never killed

State: fixed.

A model found this by reading. The watchdog began to count only at Garage's first answer, so such a node read `waiting` for good.

It now gets five times the usual patience for that answer, 30 s at first, and twice as long at each repeat. So a large database that
is slow to open costs a few restarts.

Test: `test_a_garage_that_never_answers_is_killed`, in tests/cluster/test_store_faults.py.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.

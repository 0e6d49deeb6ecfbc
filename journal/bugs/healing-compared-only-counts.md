# Healing compared only counts of rows

Ids: K3, K52. State: fixed, as to its known cause.

A model saw in an independent check that a store which had missed an upload had no copy 75 s later. That run was not reproduced. By
reading, a node healed only when it had fewer rows than a peer, so a row that differed or a block's file that was missing went unseen.

Each audit now compares every row, and looks for every block's file. That takes up to a twentieth of a node's time, and comes at most once
a minute. A node also heals whenever a peer answers again.

The test of shards that are cut short had been given three tries (K52), as a sweep could remove its damage first. It has one again,
and uses damage that no sweep reads.

Test: `test_an_audit_compares_rows_and_blocks_even_if_nothing_seems_amiss`, in tests/cluster/test_store_faults.py.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.

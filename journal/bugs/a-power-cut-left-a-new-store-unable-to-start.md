# A power cut left a new store unable to start

Ids: disks/2. State: fixed.

A model found this as a tester, by cutting the power of stock ext4 in a store's first half minute. All three nodes read `failing` for
ever, and the manual's remedy would have destroyed the checkpoint.

Garage syncs neither the marker in its block folder nor its own note of that marker, and does not start if they differ.

The supervisor now writes the marker durably before Garage first runs. At later starts it removes the note, so that Garage takes the
marker it finds. That also revives a node that was already stuck. It syncs the database's folders before it serves. No cost.

Test: `test_a_node_starts_with_the_empty_marker_that_a_power_cut_leaves`, in tests/cluster/test_stores.py.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.

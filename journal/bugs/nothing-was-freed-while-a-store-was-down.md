# Nothing was freed while a store was down

Ids: disks/5. State: fixed.

A model found this as a tester: a job that kept 3 checkpoints left 18 on each disk. Garage asks every peer before it removes a block,
and lists the block as failed if one does not answer.

Every 20 s the supervisor now goes through that list, and removes a block's file if a majority of the nodes say that all its uses are deleted. A block
that an upload has had vouched for meanwhile stays. It costs one call for each such block.

Test: `test_deleted_blocks_are_freed_without_the_third_node_unless_they_are_in_use_again`, in tests/cluster/test_store_faults.py.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.

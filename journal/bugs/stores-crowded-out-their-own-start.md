# On a busy machine, the stores crowded out their own start

State: fixed.

A test of an old cluster's restore failed once with "the cluster is not ready after 60 s". A model repeated that by starting three such
clusters at once on three cores.

Garage hashes its admin token with Argon2 in every call, which takes 40 ms of a core. Three things then fed each other:

- Until it had healed, each supervisor polled in several loops, ten times a second. They now back off to once a second.
- A call was given up after 0.5 s and made again, though Garage still paid for the first, and launched each repair twice. A call to the
  node itself is no longer repeated, and one to a peer waits longer when the node's own answers are slow.
- A node that had caught up restarted its Garage to open S3, and so broke off its peers' catching up. That socket has been private since
  the gate came, so the restart is gone.

Before, 11 starts of 12 were not ready in time, and `cotune up` took 66 to 81 s. After, all of 9 were ready, and it took 35 to 61 s,
imports included. A long repair is now seen to end up to a second later.

Tests: `test_a_busy_machine_launches_no_repair_twice` in tests/cluster/test_healing.py, and
`test_a_node_that_has_caught_up_keeps_the_garage_that_its_peers_are_using` in tests/cluster/test_store_faults.py.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.

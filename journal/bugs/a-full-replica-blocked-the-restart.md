# A replica with a full disk blocked the restart

Ids: vault/6. State: fixed.

A model found this as a tester. After a power cut the other two waited for ever for its promise, and `override` was refused as it
answered. Before the cut it had read `serving`.

A promise was a new file, which needs room. It is now written over the old one if there is none. Of equally fresh copies, one with room
is chosen. If the full replica's is the freshest, it can be overridden. It reads `failing` with under 8 MiB free. Reports have one more
optional field.

Tests: `test_a_replica_can_promise_on_a_full_disk` in tests/cluster/test_damaged_copies.py, and the last in tests/cluster/test_rejoin.py.

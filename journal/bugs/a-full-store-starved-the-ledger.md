# A full store took the room that the ledger needs to restart

Ids: upkeep2/3. State: fixed.

A model found it from outside. The default cluster's six nodes share a disk. Once checkpoints had filled it, a restart left no leader, and so `delete` could make no room. The store left 128 MiB, and each replica needs 122 MiB and its database beside its old copy.

A store node now leaves what the replicas on its file system need. They start one at a time, and each keeps 61 MiB more than it had, so that is 61 MiB for each and one more, twice the database, and 48 MiB of slack. A failed member's draft is dropped at once, and not after its pause.

Cost: the default cluster's store is full at about 292 MiB free, and one beside a single replica at 170 MiB. A store that was already fuller gives nothing back.

Test: `test_the_store_leaves_room_for_replicas_on_its_disk_to_restart`.

# A full store could not delete

Ids: disks/6. State: fixed.

A model found this as a tester, by training on until three small disks were full to the last byte. `cotune delete` then freed nothing,
as a deletion is a write to Garage's database.

A node now refuses an upload that would leave it, or both peers, with less than a fortieth of the disk, or 64 MiB if that is less.
Peers' writes and logs pass that check, so a file holds as much again, and is given up when the disk fills. It costs that room.

Tests: `test_an_upload_is_refused_while_there_is_still_room_to_delete` and the next, in tests/cluster/test_store_faults.py.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.

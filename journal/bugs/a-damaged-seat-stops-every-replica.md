# A damaged seat stopped every replica

Ids: stores/2. State: fixed.

A model found it from outside. One flipped bit in the `seat` of the freshest replica's database passed that copy's check. After a cold
restart it seeded the others, and all three nodes exited with a decoding error.

The ledger's checksum covers only `data/`. The check of a copy now reads the seat too, and one that no replica could take is damage.

A model then flipped each bit of the other files that a node reads as it starts:

| file | what one bit did | now |
| --- | --- | --- |
| a copy's `seal` | stopped the node, or raised an old copy's epoch above the fresh ones | it has a hash, and the copy counts as none |
| `revoked.json` and its reserve | revoked another name for good | they have a hash, and the others' set is taken |
| a store's `layout` | was used, and lent to a node with an empty disk | it has a hash, and a peer's is borrowed |

A file that 0.3.0 wrote has no hash until it is next written. 0.3.0 can read the new ones.

Tests: tests/cluster/test_small_files.py, and the case `its seat` in tests/cluster/test_damaged_copies.py.

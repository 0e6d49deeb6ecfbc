# A small block folder read as full

State: fixed, before any release. A model found it, running a standing case whose blocks lie on a file system of 20 MB.

The new room for deleting was sized by the node's disk, and taken from the block folder's. Such a store never served. Each file system now keeps its own share.

Test: `tests/cluster/test_room.py`.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.

# `rotate` missed added store nodes

Ids: admin/5. State: fixed on a host with a store node.

A model found it. With the first nodes stopped, nothing told `rotate` of nodes that were added elsewhere, and those went on honouring old tickets.
It now begins from the lists of members on its host's disks. A host with no store node has no such list, so there it still goes by its file.

Cost: a small file is read. Test: `tests/cluster/test_rotating.py`.

# `rotate` missed added store nodes

Ids: admin/5. State: fixed.

A model found it. With the first nodes stopped, nothing told `rotate` of nodes that were added elsewhere, and those went on honouring old tickets.
It now begins from the lists of members that its host's replicas and store nodes have saved.

A host with neither cannot know, as a stopped cluster has nobody to ask, so `rotate` is refused there. A list that earlier commands had saved could be as old as the file.
For the same reason, a host whose nodes have been down since before a node was added still misses that one. The manual says so.

Cost: `rotate` no longer runs on an operator's own machine. Tests: `tests/cluster/test_rotating.py`, `test_members.py`.

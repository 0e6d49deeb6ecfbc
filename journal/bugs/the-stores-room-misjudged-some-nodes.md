# The store's room misjudged some nodes

State: fixed.

A model read these in the code, as a tester. None was seen to cost a checkpoint.

- A restart between two of the leader's polls was not seen, so the copies that stood in for the node could have cost older checkpoints. Nodes now say which peers they have lately missed.
- An overridden node had infinite room for good, so a full survivor never got any. It is now left out, and two nodes are reckoned with two copies.
- Two nodes of one machine counted as apart, so nothing gave way when the only other machine was full.

Cost: thinning waits about 20 s longer after a node's return. Time was not measured. Tests: `tests/cluster/test_room.py`.

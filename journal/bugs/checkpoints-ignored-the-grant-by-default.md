# Checkpoints ignored the grant by default

Ids: U2. State: fixed.

A model found it. With `[checkpoints] pod` unset, which is the default, every pod was taken to reach the store without the spine. So every rank uploaded, and no upload or download was paced. Under a cap of 2 Mb/s, 4 MB left in 1.2 s, against 20.1 s with `pod = 0` (one live run each).

A store is now in the pod that `pod` names, or else in the one whose `hosts` lists all of its hosts. Any other store is taken to be across the spine from every pod: only gateways talk to it, within the grant. Workers decide this from fields that tickets already had, so old tickets get the safe default too. The old meaning has its own key, `own_network = true`, which the testbed sets for a store outside its pods.

Requiring `pod` was the other choice. It would have refused every existing cluster file, and has no right value for a store whose nodes are in several pods.

The cost, where the store's pod is unknown: the gateways pack all shards, and the job's pods split one grant between them, as all their bytes may meet on the store's link. A cap on that link cannot be booked for jobs of other pods, as nobody has said which link it is.

Tests: tests/cluster/test_store_location.py.

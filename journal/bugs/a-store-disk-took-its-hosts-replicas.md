# A store node's dead disk took its host's replicas along

Ids: operator3/2, store3/4. State: fixed.

A model found it, testing from outside. The saved list of members had caused it. Every ten seconds a replica read that list from each node's disk on its host, and an error there ended the replica. `status` and `override` failed too, and a hung disk would have hung them all.

A node now reads only its own disk. A command passes over a disk that fails, or has not answered in 2 s. `rotate` still needs them all, as it must miss no node.

`cotune up` also ended all of its nodes if one failed in its first 30 s, as a store node on a dead disk does (store3/4). A node whose error is that of a dead or read-only disk is now started again, as a killed one is. The error is known by its words, as it may be etcd's.
The launcher also wrote each node's log from its one thread, so a log on a hung disk kept it from restarting any node. Each log now has a thread.

Cost: beside a hung disk, a command waits those 2 s. Beside a dead one, `cotune up --detach` names the node only after 120 s, and leaves the others running.

Test: `test_a_store_nodes_bad_disk_stops_no_command_or_replica_on_its_host`. Its failing disk failed before; the hung one was not run then. The last three of tests/cluster/test_launcher.py failed before.

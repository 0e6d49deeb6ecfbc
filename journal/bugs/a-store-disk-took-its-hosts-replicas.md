# A store node's dead disk took its host's replicas along

Ids: operator3/2. State: fixed, but for `cotune up`.

A model found it, testing from outside. The saved list of members had caused it. Every ten seconds a replica read that list from each node's disk on its host, and an error there ended the replica. `status` and `override` failed too, and a hung disk would have hung them all.

A node now reads only its own disk. A command passes over a disk that fails, or has not answered in 2 s. `rotate` still needs them all, as it must miss no node.

Still open (store3/4): `cotune up` ends all of its nodes if one fails in its first 30 s, as a store node on a dead disk does. It names the error.

Cost: beside a hung disk, a command waits those 2 s.

Test: `test_a_store_nodes_bad_disk_stops_no_command_or_replica_on_its_host`. Its failing disk failed before; the hung one was not run then.

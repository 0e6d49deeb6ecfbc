# The release of a replica that was down was not known

Ids: K1, K57, upkeep/6. State: fixed.

Models found these. `terms` succeeded while a replica of 0.5.1 was down, which dropped them when it led. A leader that had restarted meanwhile let jobs twin, which that replica cannot read. And replicas that went back to 0.5.1 read `serving`, and then could not lead.

Each replica now saves which release every other last ran, and tells the others. Where they differ the older counts, and one that none has seen counts as 0.5.1. Once all replicas answer with this release, each raises its disk's format, so that an earlier release refuses it at the start. Until then an upgrade can be undone.

Cost: 0.6.0 reads the same formats as 0.5.1, so it refuses such a disk too. To go back to it, empty each replica's disk in turn. If a replica stays down through the upgrade, no job twins and no terms are given until it has been back.

Tests: the last three in `tests/cluster/test_coming_and_going.py`, and `test_nor_while_a_replica_that_has_never_run_this_release_is_down`.

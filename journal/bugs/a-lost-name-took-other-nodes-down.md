# A lost host name took other nodes down

Ids: disks/1, disks/4. State: fixed.

A model found these as a tester, by removing a lost machine's name from the hosts file. The other two stores restarted their Garage
every 2 s. Of five replicas, none that restarted could join again.

A failed look-up of one peer ended the store's whole supervisor loop, and blocked it meanwhile. A new etcd resolves every member's name,
and panics if one fails.

Each peer is now called by a loop of its own, which looks its name up in a thread. A joining replica first puts out the members whose
names do not resolve, provided that a majority's do. A write counts as saved only on a majority of the configured replicas, so that
costs no safety.

Tests: tests/cluster/test_lost_names.py.

# The etcd that is fetched lacks later security fixes

Ids: K45, later K2. State: narrowed. It is fetched only for replicas on loopback, and a replica does not start that copy if another is on another machine.

A model noted this from etcd's releases. With no etcd on `PATH`, 3.4.16 is fetched from conda-forge, and serves between hosts too.

conda-forge was searched five times more, last with `micromamba search etcd`: of its 21 builds, as our mirror lists them, 3.4.16 is the newest. Debian 12 has 3.4.23, which is taken from `PATH` if it is installed, but
installing it needs root and differs by distribution.
Only holders of the cluster's certificates get past etcd's TLS handshake.

A cluster with a replica off loopback now fetches nothing, and says what to install. Refusing a copy that is already in the cache was weighed, and not done. A cluster of 0.5.1 that runs it
could then not be upgraded one node at a time, as a change of series stops every replica. The testbed and the audit, whose hosts are namespaces of one machine, would need an etcd of their own too:
nothing that a node can see tells such a namespace from a container on a real network.

Fetching Debian's package by its hash was weighed last. Its archive drops a file when the package is updated, so a pinned hash would one day
leave every new host with no cluster, and an unpinned fetch needs apt and Debian's keys. It is built for Debian's C library. And 3.4.23 is
itself years behind, so it would not end the bug. etcd's own releases cannot be reached from where this is built, so that fetch could not be tested.

A node cannot tell by itself, but replicas can tell each other. Each now reports its kernel's boot id, and one that has only the fetched etcd does not seed or join a ledger if it hears of another.
Namespaces of one machine still run it. Any 3.4 from 3.4.22 on, such as Debian 12's, opens the same disks and joins the same ledger, so an upgrade stays one node at a time.
Replicas of 0.5.1 name no machine, so the first one to be upgraded runs the old etcd until it next starts. A running member is never stopped for this, which could cost the quorum.

A copy that is already in the cache serves replicas of one machine at any address, with a warning. A seventh search of conda-forge found nothing later. To refuse it would also stop every rig whose hosts are namespaces.

Tests: `test_the_old_etcd_is_fetched_only_for_loopback`, `test_nor_does_a_copy_that_was_fetched_for_loopback_serve_other_machines`; and `test_nor_does_a_copy_that_was_fetched_for_loopback_serve_at_another_address` and `test_the_fetched_etcd_is_one_that_would_be_taken_from_path`, in tests/cluster/test_machines.py, expected to fail.

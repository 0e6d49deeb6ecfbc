# The etcd that is fetched lacks later security fixes

Ids: K45, later K2. State: open.

A model noted this from etcd's releases. With no etcd on `PATH`, 3.4.16 is fetched from conda-forge, and serves between hosts too.

conda-forge was searched five times more, last with `micromamba search etcd`: of its 21 builds, as our mirror lists them, 3.4.16 is the newest. Debian 12 has 3.4.23, which is taken from `PATH` if it is installed, but
installing it needs root and differs by distribution. To refuse the old one between hosts would leave such a host with no cluster.
Only holders of the cluster's certificates get past etcd's TLS handshake.

Fetching Debian's package by its hash was weighed last. Its archive drops a file when the package is updated, so a pinned hash would one day
leave every new host with no cluster, and an unpinned fetch needs apt and Debian's keys. It is built for Debian's C library. And 3.4.23 is
itself years behind, so it would not end the bug. etcd's own releases cannot be reached from where this is built, so that fetch could not be tested.

Test: `test_the_fetched_etcd_is_one_that_would_be_taken_from_path`, in tests/cluster/test_machines.py, expected to fail.

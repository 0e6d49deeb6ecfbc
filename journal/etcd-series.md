# Which etcd a replica runs

Any etcd on `PATH` used to be taken. With 3.5 on one host and 3.4 on two, a cold restart left no leader.
The ledger restarts from one member, and etcd lets no member of an earlier series join it.

| option | why not, or what it gave |
| --- | --- |
| always fetch one release | conda-forge stops at 3.4.16, and hosts without a network cannot fetch |
| supervisors agree on the lowest series present | one replaced machine would downgrade the ledger. Not built |
| **the cluster file names the series** | every host has the same file, so they agree before anything starts |

Tried live, three replicas, all killed between starts: with 3.5.16 on one `PATH` and 3.4.23 on two, three cold
restarts of three came back with a leader. A ledger that 0.1.0 wrote with 3.5.16 opened under 3.4.16, and then
under 3.5.16 again, with no copy found damaged.

etcd recommends 3.4.22 or later for production, and the fetched 3.4.16 is below that. Refusing it on a cluster of
several hosts was considered. But the advisory behind that number concerns 3.4.20 and 3.4.21 with etcd's own
authentication on, and 3.5.0 to 3.5.5 during defragmentation. cotune uses neither feature. So 3.4.16 stays as
the fallback, and a later 3.4 on `PATH` comes first.

3.7 is refused: it has dropped the `--experimental-` flags, one of which lets a peer call from any address.

# Three assumptions about etcd were wrong

Ids: E1, E2, E3. State: fixed.

A model found these by comparing the code with etcd's documents and source.

**An etcd on `PATH` was passed over in silence** if the cluster file named another series, as the example file did. The fetched 3.4.16 ran instead.
A replica now says so, with the line to change, and the example names 3.5, which is never fetched. To take whatever is on `PATH` is
[no option](../etcd-series.md).

**A compacted revision was asked for again for ever.** etcd keeps 30 s of revisions, so a leader whose load took longer held the seat and never led.
That answer is now final. To begin again would not do for a load that is always so slow. But every change rewrites the checksum's key, so while
that key is unchanged, the load goes on from where it was, at a later revision. Other reads begin again.

**A page was bounded by keys alone,** at 5,000, and a late one was asked for again in full every 0.2 s. etcd has no limit in bytes. The first page now has
1,000 keys, each later one is sized for 2 MiB by the one before, and each repeat asks for a quarter as many keys. A read takes a few more round trips.

Tests: `test_an_etcd_that_is_passed_over_is_named_with_the_line_that_takes_it` in tests/cluster/test_machines.py;
`test_a_load_that_always_outlasts_compaction_still_leads` and the next two in tests/storage/test_term.py, on real etcd.

# Two stores could each make a job's bucket

Ids: K2. State: fixed.

A model found this by reading, and no run has shown it. A node looks for a job's bucket in its own copy of the tables. One that had
missed the first bucket would make a second, whose name hides the first's checkpoints.

A node now makes a bucket only while it reaches a peer, and after it has fetched the keys and buckets of all that it reaches. A bucket
that was given out is on a majority, so it is found. A new job's ticket takes at least 0.1 s longer.

Garage has no transactions, so one that stalled between checking a name and writing it could still hide a checkpoint. Now no two nodes
try to name different buckets. Each opens its own to the key, reads the key from a majority, and names it only if it is the sole one.
If there are two, it waits until every other node answers that it is admitting nothing. That costs one more call for each new job, and
in such a contest the ticket waits for a node that is down, or for `override`.

Tests: `test_a_node_that_missed_a_jobs_bucket_makes_no_second` in tests/cluster/test_store_faults.py, and tests/cluster/test_buckets.py.
That one stalls a stand-in, as no test can stop a real Garage there.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.

# Two stores could each make a job's bucket

Ids: K2. State: partly fixed.

A model found this by reading, and no run has shown it. A node looks for a job's bucket in its own copy of the tables. One that had
missed the first bucket would make a second, whose name hides the first's checkpoints.

A node now makes a bucket only while it reaches a peer, and after it has fetched the keys and buckets of all that it reaches. A bucket
that was given out is on a majority, so it is found. A new job's ticket takes at least 0.1 s longer.

Garage has no transactions. So a Garage that stalls between checking a name and writing it, for as long as another takes to admit the job
and the job to save, could still hide a checkpoint. No test can stop it there.

Test: `test_a_node_that_missed_a_jobs_bucket_makes_no_second`, in tests/cluster/test_store_faults.py.

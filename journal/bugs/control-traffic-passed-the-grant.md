# Control traffic passed the grant

Id: K11. State: fixed for a backlog of reports; open for pings and roll calls.

A model found it by reading the code. These messages are paid for after they have left, and a pacer carries only an interval's debt.

**The backlog.** After a failover, a lead sent all of its unsaved measurements at once. They now go in pieces, at half of the lead's rate
(worker/core/report_queue.py). The leader acts on nothing until it has them all. So they still leave at once before a checkpoint, a restart or
an end, and after 10 s. Cost: a job with a small grant can go untuned for that long after a failover. It was not measured.

**Pings and roll calls.** Two fixes were weighed, and neither was built:

- To make them wait would drop live workers, whose answers would be late by the grant. The time after which a worker is lost would have to follow the grant, on
  workers that are not told it. A launch's first roll call comes before any grant.
- A least ceiling of twice the allowance is about 0.6 Mb/s for pods of 32. Jobs that a cap could not give that would never start, which
  [was itself a bug](a-small-cap-starved-jobs.md). A large roll call would still be a burst.

Tests: `test_a_backlog_for_a_new_leader_waits_for_the_grant`. `test_so_it_does_under_a_tiny_ceiling` is expected to fail.

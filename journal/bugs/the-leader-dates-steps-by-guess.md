# The leader dates steps by guess

Ids: pages/4, pages/5, core/4. State: open.

Models found these, in a browser and with `explain`. The live page draws a setting from before it was chosen, by 80 s in a job of 19 minutes. It shows a gap where a job trained while all replicas were paused. And after a failover to a replica
whose clock is an hour ahead, a restart books that hour to faults.

Leads report durations, and the leader dates them by their arrival, on its own clock. A span of old steps keeps only its last setting. Training, checkpoints and decisions are not affected.

Not attempted, for lack of time. Leads would have to report each step's age and each restart's length, and a span would have to keep where its setting changed.

Expected failures: the last two of `tests/controller/test_recent.py`, and `test_a_leader_whose_clock_is_ahead_books_no_time_to_faults`.

# The leader dated steps by guess

Ids: pages/4, pages/5, core/4. State: partly fixed.

Models found these, in a browser and with `explain`. The live page drew a setting from before it was chosen, by 80 s in a job of 19 minutes. It showed a gap where a job trained while all replicas were paused. And after a failover to a replica
whose clock is an hour ahead, a restart booked that hour to faults. Training, checkpoints and decisions were not affected.

Leads reported durations, and the leader dated them by their arrival, on its own clock. A span of old steps kept only its last setting.

Now a lead stamps each step and each report with its steady clock, and the leader converts that by the quickest report of the generation. A lead also gives the time since its last step, which times a restart whatever the leaders' clocks say. A span keeps its last eight stays, and earlier ones are not drawn. The cost is 18 bytes a measurement.

Open: if the lead is new too, no one clock has seen both ends of the restart, and a skew cannot be told from an outage. Counting only from the new leader's start would hide real outages, which are commoner.

Tests: the last two of `tests/controller/test_recent.py`, and `test_a_restart_that_one_lead_has_timed_is_booked_whatever_the_leaders_clocks_say`. Expected to fail: `test_a_leader_whose_clock_is_ahead_books_no_time_to_faults`.

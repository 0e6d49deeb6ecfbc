# The leader dated steps by guess

Ids: pages/4, pages/5, core/4. State: fixed.

Models found these, in a browser and with `explain`. The live page drew a setting from before it was chosen, by 80 s in a job of 19 minutes. It showed a gap where a job trained while all replicas were paused. And after a failover to a replica
whose clock is an hour ahead, a restart booked that hour to faults. Training, checkpoints and decisions were not affected.

Leads reported durations, and the leader dated them by their arrival, on its own clock. A span of old steps kept only its last setting.

Now a lead stamps each step and each report with its steady clock, and the leader converts that by the quickest report of the generation. A lead also gives the time since its last step, which times a restart whatever the leaders' clocks say. A span keeps its last eight stays, and earlier ones are not drawn. The cost is 18 bytes a measurement.

If the lead is new too, its machine's time of day is a second witness: the account keeps how far that was from the leader's. On the same machine it decides. On another, the shorter of the two possible times counts, so one wrong clock never adds time. That costs 9 bytes a report.

With a new leader and a lead on another machine, a clock that is behind by less than the stop hides that much of it. Nothing shows which pair of clocks disagrees. So where they differ by over a second, the time lost to faults is given as "at least", and `disputed_s` holds the rest.

Tests: the last two of `tests/controller/test_recent.py`, and those on clocks in `tests/controller/core/test_accounts.py`.

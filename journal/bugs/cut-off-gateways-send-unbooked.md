# Cut-off gateways sent a little that was not booked

Ids: K28. State: fixed.

A model found it by reading, while holding the fifth promise against the books of a capped link. Neither case has been seen in a live run.

- Gateways that a crew has dropped still send 4 kB/s a pod, while the new generation had the whole grant. Nothing says when they stop, so every job's gateways now always leave that much of their ceiling (worker/core/send_rate.py). That is 0.3% of 10 Mb/s. Under 8 kB/s they leave half, and a dropped gateway sends half of the last ceiling that it heard.
- A lead's exit freed its share after 2 s. Gateways that had just been cut off from it, but not from each other or the store, could send for up to 10 s. The share is now held that long, from other jobs and from a fresh relaunch. That applies only to a lead that exits in a running generation, under a ceiling below its link's capacity or a cap, in a job whose gateways have somebody else to send to. Its own survivors do not wait for it. The exit is saved only after those 10 s, so a failover within them leaves the launch silent, with half of its share stranded.

Tests: `test_gateways_that_a_group_has_dropped_keep_room_for_their_trickle`, `test_a_leads_exit_frees_nothing_that_cut_off_gateways_may_still_use`, `test_that_share_goes_to_no_launch_until_they_must_have_held_back`, and tests/worker/test_send_rate.py.

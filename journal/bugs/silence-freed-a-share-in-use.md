# Silence freed a share that was in use

Ids: K26, K27, K28. State: fixed.

Models found these in the explorer and in live runs, and each had become an exception to the fifth promise. A launch that was cut off for 120 s went on at half a grant that had been given away. One that had the whole of a link did not halve, nor did a relaunch wait for it. And a new generation could begin while gateways that it had dropped were still sending.

Grants were booked by job. They are now booked by launch and link (`Rations` in controller/core/lease.py). Silence frees only the half that a launch gives up. The rest stays booked on that launch's own links, through relaunches and the job's end, until there is evidence or an operator runs `cotune release`. A launch that returns keeps to its half until there is room. Any launch on a capped link halves. A crew that leaves silent workers behind, where they could still reach each other or the store, waits 7 s. A second launch waits 1 s for the ranks of one that gave way, which the explorer's seed 21588 showed to be sending still. On a link with no cap, a launch that has all of it still keeps that: nothing is shared out there.

The costs: machines that die unseen strand half of their job's share until someone acts, and `status` says so. A relaunch meanwhile runs at half its grant. A job's record has two new optional fields. A silent launch that 0.3.0 was still waiting out is forgotten at the upgrade.

Tests: those of silent launches and `Release` in tests/controller/core/test_leases.py; `test_a_group_waits_for_dropped_gateways_that_may_still_send_to_each_other`.

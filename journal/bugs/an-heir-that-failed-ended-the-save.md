# A save ended when the lead's heir failed too

Ids: record2/5. State: fixed.

A model saw this once as a tester, and another repeated it in virtual time. The lead and the rank that took over both ran out of memory for a snapshot. The other two only stashed their step, though the store answered, and a relaunch on other
machines lost 19 steps.

Only the first lead to fail handed the save on. Now each does, within the one `COTUNE_GRACE`. Cost: a job whose every rank fails so may take all of that time to end.

Test: `test_a_job_is_saved_though_the_lead_fails_and_then_its_heir`.

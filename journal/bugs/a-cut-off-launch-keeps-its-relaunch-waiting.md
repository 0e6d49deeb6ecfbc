# A cut-off launch keeps its relaunch waiting

Ids: K41. State: fixed.

A model found it in live runs. If an earlier launch answered at its doors but no controller heard it, a relaunch read `waiting-for-copy` for 120 s, and then gave up that launch's steps.

Taking the state through those doors would have been a second way to restore. The relaunch's lead now passes the earlier lead's reports on instead, and the usual handover follows. In virtual time that takes under 10 s.
The earlier launch must still reach the store. If the relaunch dies while it passes reports on, the leader takes the earlier lead to have exited too.

Test: `test_a_relaunch_does_not_wait_out_a_cut_off_launch_that_it_can_reach`. It has not been run live.

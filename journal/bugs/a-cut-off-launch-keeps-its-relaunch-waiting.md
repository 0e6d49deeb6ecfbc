# A cut-off launch keeps its relaunch waiting

Ids: K41. State: open.

A model found it in live runs. If an earlier launch answers at its doors but no controller hears it, a relaunch reads `waiting-for-copy` for 120 s.

The rate no longer calls for that wait, but the steps do: that launch may hold later ones, and can have no checkpoint acknowledged. Starting sooner would give them up. A fix needs the relaunch to take the state through those doors, which was not built.

Expected to fail: `test_a_relaunch_does_not_wait_out_a_cut_off_launch_that_it_can_reach`.

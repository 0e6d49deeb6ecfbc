# Two launches pass a ceiling that is cut

Ids: none. State: open.

A model found it by holding docs/promises.md against that of 0.3.0, and showed it on the controller's own logic. The promise had been reworded from a job to a launch.

A launch that is cut off sends at half of the last ceiling that it heard, and its relaunch at half of the job's. Those add up to the ceiling until another job needs room.
Under a cap of 100, the ceiling then falls to 50. The relaunch sends 25 and the silent launch still 50, so the job sends 75. All 75 are booked, and the newcomer gets 25, so the cap holds.

No cut can reach the silent launch. The job could keep its ceiling and have its relaunch's share cut, at the same rates. But shares are saved beside versions, not in them,
and no commit confirms them, so the room could not safely be given away. That was not built.

Expected to fail: `test_a_jobs_launches_together_keep_to_a_ceiling_that_is_cut`.

# Two launches passed a ceiling that was cut

Ids: none. State: fixed.

A model found it by holding docs/promises.md against that of 0.3.0, and showed it on the controller's own logic. The promise had been reworded from a job to a launch.

A launch that is cut off sends at half of the last ceiling that it heard, and its relaunch at half of the job's. Under a cap of 100, a newcomer had that ceiling cut to 50. The relaunch sent 25 and the silent launch still 50, so the job sent 75. The cap held, as the newcomer got 25.

A grant now says how much of its ceiling is `stranded`, and the relaunch sends no more than the rest. So the ceiling is cut to 75, and all three send what they did before. As the figure is part of a version, a commit confirms it before its room is given away. A version that was pending when the launch fell silent has its ceiling raised by the stranded amount, and by no more.

Never cutting such a ceiling at all was simpler, but one dead machine would then keep every other job off a capped link until an operator came. Cutting the relaunch's share would not do either, as no commit confirms a share.

The first try went on booking half of the ceiling beside the stranded part, and nine random schedules left a job waiting for good. Of 560 further schedules, two end with the whole cap stranded, which takes `cotune release`; under 0.4.0 one of the two did.

Tests: `test_a_jobs_launches_together_keep_to_a_ceiling_that_is_cut`, `test_so_they_do_if_the_cut_was_saved_before_the_first_was_known_to_be_silent`, `test_a_relaunch_has_its_whole_ceiling_once_the_silent_launch_is_released`.

# A relaunch at another size undid the script's cuts of the rate

Ids: scripts/11, third/9, fifth/3, loops2/11. State: fixed.

A model found it, testing from outside. The job's scheduler was a warm-up of `len(loader)` steps, and `ReduceLROnPlateau` cut the rate. On twice the workers the rate went from 0.0001 back to 0.01, with no word.

A scheduler that the script has fitted to another batch is replayed from its start, which set each rate anew. The job now keeps the factor by which anything else has changed each rate, and applies it before the replay's last step.
Keeping the checkpoint's rates came first, but a replay that stood just before a milestone then cut them twice (third/9). A cut that a milestone of `SequentialLR` had undone was then made again (fifth/3), so such a milestone now clears the factor.
A checkpoint of 0.3.0 has no such factor.

Another tester found the rate four times off where that sequence was inside another or in a `ChainedScheduler`, or where its next phase was a `MultiplicativeLR`, which undoes no cut. The job now follows the phases that are under way, at any depth.

Under a cosine with `eta_min` it was 17% low, as the rate goes on towards the same floor. There the factor is now of the height above that floor; after a cut to below it, the checkpoint's rate is kept.

Tests: `test_a_rate_that_the_script_has_cut_stays_so_at_another_size`, `test_a_milestone_cuts_such_a_rate_only_once`, `test_a_cut_that_a_milestone_has_undone_is_not_made_again_at_another_size`;
`test_a_cut_lasts_at_another_size_as_in_the_scripts_own_sequence`.

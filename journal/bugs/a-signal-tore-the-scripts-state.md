# A signal caught ranks on either side of an update of `state`

Ids: crew/7, job/10, crew/13, core/5. State: fixed.

Models found these, testing from outside. One rank was stopped before it had updated a moving average, and another after. The save was refused in silence, or was stashed and then failed every launch. A replacement in a
streaming job's last settling was given such a state too.

PyTorch's error for a dead loader threw the script out at any line, and a busy script was interrupted after 3 s wherever it was. Now that error is held back with the signal. A script that may have objects to update gets half of the grace to reach
`next_step`. A rank that is interrupted all the same says so in its part: another makes the shard with the script's objects, and at a load it takes from another those that the other has updated from the very same. A stash is tried before it is offered, and gives
way to the checkpoint. The last `commit` returns before a new generation hands the script's objects on.

Cost: such a script is interrupted after 12.5 s, not 3. If every rank that can upload is interrupted, or an object is one rank's alone, it lacks one update, and the next launch warns of that: the new state does not exist yet, and the old weights are gone.
A rank that hands them on there [sees the settled weights only once its loop has ended](the-last-commit-gave-unsettled-weights.md).

Since 0.5.0 [only whole steps are saved](../whole-steps.md), which replaces this.

Tests: `test_a_signal_in_one_ranks_evaluation_saves_only_objects_that_have_seen_the_step`, `test_one_that_could_not_be_restored_is_not_offered`,
`test_a_loaders_death_does_not_throw_the_script_out_while_a_signal_is_held_back`, `test_a_replacement_in_the_last_settling_gets_objects_that_have_seen_the_last_step`.

# A rank took another's `state`, or crashed for lack of it

Ids: crew/2, record/2, K21, crew/3, record/1, job/8. State: fixed.

Models found these, testing from outside. A rank that was paused, or pre-empted and saved, came back with another rank's `state` and generators. With a loader that the script splits, a replacement crashed the job.

A rank that lacked the last step was given another's part, whatever it had itself, and a lone backup was checked as if it were a whole part. 0.4.0 gave it its own part of the last checkpoint, and
used hashes to guess which objects it could take from another rank. A killed rank's `state` still lacked the steps since that checkpoint.

Now [a rank's `state` is exact, or the whole job goes back](../rank-state.md), and the guesses are gone. A stash holds all ranks' backups, so for a job with no `state` one machine's is enough.

Cost: a kill costs a job with `state` the steps since its checkpoint.

Tests: `test_a_replaced_rank_has_its_own_state_of_every_step`, `tests/pytorch/test_own_state.py`, `test_one_ranks_stash_will_do_for_ranks_that_split_the_data_themselves`.

# A worker was let go with a first step unsaved

Ids: none. State: fixed, in the explorer's judge.

A model found it with the explorer. Of seeds 600000 to 600999, chosen beforehand, 600499 gave "rank 1 was let go with step 1 not saved". No other broke a rule.

No step was lost. Rank 0 was paused just after step 2, whose commit had reached rank 2 and not rank 1. All were signalled, so rank 1 stashed step 1 and rank 2 step 2.
A second launch went on from the stash of step 2, and rank 1, now fenced, left with its own stash still on disk.

The judge accepted a stash in place of a checkpoint if the job had gone on from that very step, but not from a later one. Now a later step of the same generation will do too, as it was trained from the earlier.
The worker's own step must still be on its disk. The product is unchanged.

Test: `test_a_worker_may_leave_its_step_in_a_stash_once_the_job_has_gone_on_from_a_later_one`. Every broken build of `test_a_broken_build_is_caught` is still caught.

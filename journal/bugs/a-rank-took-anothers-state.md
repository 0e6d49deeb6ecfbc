# A rank took another's `state`, or crashed for lack of it

Ids: crew/2, record/2, K21, crew/3, record/1, job/8. State: partly fixed.

Models found these, testing from outside. A rank that was paused, or pre-empted and saved, came back with another rank's `state` and generators. With a loader that the script splits, a replacement crashed the job.

A rank that lacked the last step was given a donor's part, whatever it had itself; and a lone keepsake was checked as if it were a whole part. Now a rank takes its part of that step from the checkpoint, or else keeps what it has in memory, or else takes its
part of the last checkpoint, into which the lead copies the parts of absent ranks from the one before. An out-of-date copy is wrong for an object that all ranks keep alike, such as an average. So a rank takes the donor's copy only if the donor once held just what it holds, and no two ranks have been seen to differ
(`torch/checkpoint/likeness.py`). The first fix went by hashes after steps 1, 2, 4, 8 and so on alone, and a model that tested it lost what rank 0 had added since the last. A stash holds all ranks' keepsakes, so one machine's is enough.

Cost: a replacement [gets its part through the lead](a-replacement-stops-its-job-while-the-store-is-away.md). Small objects are hashed after every step, unless they hold over 16 KiB outside tensors; a rank that lives then keeps its own, out of date or not.

Open: a killed rank's `state` is as old as the last checkpoint, and is another's if there is none. Sending each rank's objects with every vote, in its keepsake, was built and run twice on a cluster, with 200 kB of `state` and a kill after step 40.
A count that should have ended at 300 ended at 298, for 260 before, and a step took 12 and 26 ms, for 9 and 10. What a script does after its last commit exists only in the killed process, so no fix can be whole. As this one also
sends up to 256 KiB a rank over the spine at each step, it was not kept.
Expected to fail: `test_a_killed_rank_has_its_own_state_of_the_last_step`.

Tests: `tests/pytorch/test_own_state.py`, `test_a_rank_with_its_own_data_is_replaced_and_has_its_own_state_if_that_was_saved`, `test_one_ranks_stash_will_do_for_ranks_that_split_the_data_themselves`.

# A rank outlived its launch's refusal

Ids: none. State: fixed.

A model found it as a test that hung now and then: in 4 of 16 runs on a busy machine. Rank 1 refused the job's start, and the lead ended the launch with a stop that was meant for newcomers. Rank 0 had adopted that start a moment earlier, took the stop to be for others, and waited for rank 1 for good.

A worker now goes by whether it was new when it came to that lead.

Cost: none.

Test: `test_so_it_is_on_a_rank_that_has_begun_its_first_step_by_then`, which hung before.

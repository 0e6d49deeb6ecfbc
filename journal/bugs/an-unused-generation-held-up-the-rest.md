# A generation that was never used held up the remaining worker

Ids: none. State: fixed.

A model found it by running loops/8's script again. Of two ranks, the lead alone got a signal, and the job diverged before it could be saved. The lead left, and the other rank waited for a controller for as long as it was watched, 40 s.

The ledger had given the crew a generation to save in. That began at the checkpoint, so the lead released its workers without starting it. The next lead took it for one of another crew, which half of the workers may not overrule.

The release now names that generation, and each worker counts it as its last.

Test: `test_a_rank_trains_on_if_its_lead_leaves_a_job_that_has_just_diverged`.

# A save waited for a rank that had nothing

Ids: tally/2. State: fixed.

A model found it, testing from outside. SIGTERM came while a replacement in another pod was fetching the state, which took longer than the grace. The store was never asked, and the step was only
stashed. The replacement then led, and trained alone from the checkpoint, so even a relaunch beside the stash lost every step since.

A generation that only saves had every rank that answered in its crew, and each had to take up the whole state first. And a rank counted towards a quorum once it had been told to start, whether or not the state had reached it.

A save now leaves out a rank that holds no state. One that holds an earlier step has a part of its own to add, so it gets a fifth of the grace. So does a lead that is fetching, which then gives way to another. Ranks that never got the state give the others two minutes to come back with a stash.

Cost: a lagging rank that is left out resumes with its `state` of the checkpoint before.

Tests: `test_a_save_does_not_wait_for_a_rank_that_is_fetching_the_state`, `test_a_lead_that_is_fetching_the_state_leaves_the_save_to_another`,
`test_a_replacement_that_never_got_the_state_does_not_go_on_alone`.

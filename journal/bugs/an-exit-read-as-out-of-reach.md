# An exit read as `out-of-reach`

Ids: none. State: fixed. A model found it, testing from outside.

For the 2 to 10 s in which the leader makes sure of a lead's exit, its job read `out-of-reach`, which means 15 s of silence. It was the state for any job with no lead in touch.

It now reads `restarting`, as a rank is missing. `stopped` would be too early: the exit is not saved yet, and the lead may call again.

Test: `test_a_lead_that_has_just_hung_up_is_missing_and_not_yet_out_of_reach`.

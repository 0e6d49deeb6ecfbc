# The check believed any withdrawal

Ids: K51. State: fixed.

A model found it in a review, by reading. `cotune check` excused a version that never ran if the next entry named it as `withdrawn`. That is the controller's own word, so a controller that withdrew a version for no reason would have passed.

A history held too little to tell. The lead now logs `GenerationAsked`, with its launch's options. A withdrawal passes only if those forbid the version, or if the lead's own measurements show a divergence at its setting: a skipped step, a loss that is not finite, or one that gave back a quarter of its fall. If the generation never began, the options of any launch that asked will do.

A stall is the tuner's judgement, which no log can bear out. So a stall no longer withdraws a version. The cost: such a version runs for the few steps that it would have run without the relaunch.

The check was also lenient under a lowered ceiling, in simulations: their `GrantHeard` named no generation, so a version was held to the ceiling that it was first saved with. It now names one.

[No version is withdrawn any more](a-divergence-withdraws-a-saved-version.md), and the check excuses none.

Tests: `test_the_check_names_a_withdrawal_in_an_old_history`; `test_a_simulated_gateway_names_the_generation_whose_ceiling_it_obeys`.

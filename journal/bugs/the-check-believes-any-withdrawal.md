# The check believes any withdrawal

Ids: none. State: open.

A model found it in a review, by reading. `cotune check` excuses a version that never ran if the next entry names it as `withdrawn`. That is the controller's own word, so a controller that withdrew a version for no reason would pass.

A version may be withdrawn if the relaunch forbids its setting, or the job has failed at it. A history holds too little to tell: `RecipeDeclared` lacks the launch's mode and the settings on offer. A fix needs those, and the workers' account of each failure. The audit, whose launches all have the same options, now asks for a step that was skipped at that setting.

Expected to fail: `test_the_check_finds_a_version_that_was_withdrawn_for_no_reason`.

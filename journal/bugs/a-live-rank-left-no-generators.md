# A rank that came back for the end of a save left no generators

Ids: core/5. State: fixed.

A model found it from outside: after a cut of 4 s in a signal's grace, the relaunch drew other numbers on the rank that had been cut off.

That rank came back while the others saved without it. It was told that its step was saved, so it stashed nothing. Only a rank that was left out from within the saving generation did.
A rank now stashes unless it was in the generation that saved its step, or loaded that checkpoint. So it also does if the save was over before it came back, and if its launch is failing.
It costs such a rank one stash.

Test: `test_a_rank_that_is_back_only_for_the_end_of_a_save_stashes_its_own_part`.

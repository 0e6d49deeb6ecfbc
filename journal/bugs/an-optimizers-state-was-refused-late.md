# An optimizer's state was refused only at the first save

Ids: loops/4. State: fixed.

A model found it, testing from outside. An optimizer put an object of its own class into its state, and 500 steps were lost at the first save.

The only early check ran while that state was empty. A job that keeps checkpoints now checks again after steps 1, 2, 4, 8 and so on of each generation. An object that first appears late still costs the steps since the last checkpoint.

Test: `test_an_optimizers_state_that_cannot_be_stored_is_refused_after_one_step`.

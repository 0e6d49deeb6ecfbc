# A data module counted a batch twice

Ids: trainers/18. State: fixed.

A model found it, testing from outside: a count that a Lightning data module saves was one too high after a signal and a relaunch.

A signal gives up the step under way, but the data module had seen its batch, and was saved so. Its state is now noted before each step, and a checkpoint holds that until the step is committed.
Callbacks still hear of an aborted step's batches twice.

Cost: a copy of the data module's state for each step, if it has one.

Test: `test_a_data_module_is_saved_without_the_batch_of_an_unfinished_step`.

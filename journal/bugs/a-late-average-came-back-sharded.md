# An average of whole weights comes back sharded

Promise: H6. State: open.

A model found it, testing from outside. An object in `shared` holds `None` until its first update, and then a list of whole weights. When an unsharded checkpoint resumes under FSDP2, it gets DTensors, and the script fails.

A restore cuts each tensor like the one that it replaces, and by its shape if there is none. 0.5.0 did not look into lists, so it ran this script, and failed one whose late average is sharded.

The two scripts have the same checkpoint, and the same state as they load it, so no rule serves both. The sharded one was kept, as only it needs no change to the script when the model is sharded.

Test: `test_a_whole_average_that_is_made_late_stays_whole`, which is expected to fail.

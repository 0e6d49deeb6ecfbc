# Lightning never loaded a loader's state

Ids: trainers/8. State: fixed.

A model found it, testing from outside. A loader with a `state_dict`, which goes on through a corpus across epochs, began at its first rows again after any resume.

The loader was set up before the restore, so Lightning's own code never had a state to load. Each rank now saves the loader's state as its epoch began, and loads it before the job reads that epoch again. After `ckpt_path` the loader goes on from
the file's state, with nothing skipped. A checkpoint of 0.3.0 has no such part, and resumes as it did.

Test: `test_a_loader_with_a_state_goes_on_after_any_resume`.

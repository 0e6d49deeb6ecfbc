# A resize met a fault

Ids: record3/3, record3/4. State: fixed, but for a reader that is to be split anew from stashes.

A model found these, testing from outside. 0.5.0 has them too.

- A job with `state` that grew from its stashes gave up every step since its checkpoint, as the new ranks had none. A worker now tells how many saved its stash, and only those ranks need one.
- A worker that was killed in the first step of a new batch could not be replaced. Its replacement got its part of the checkpoint, whose recipe had the old schedule's length, and refused the live state. That part now comes without a recipe, and not at all if it is of another number of workers. Such a replacement draws other random numbers, as any may.

Still open: `resplit_state` needs every old rank's reader, and a stash has only its own. A rank that has left the job may have taken its machine along, so no fix could serve every case. That launch fails with a clear error, and one at the old size saves the step.

Cost: a replacement's part is packed once more. Not measured.

Tests: tests/pytorch/test_resizes_and_faults.py. Three failed before, and the last is expected to fail.

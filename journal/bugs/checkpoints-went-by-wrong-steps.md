# Checkpoints were listed, exported and forked under wrong steps

Ids: operator/8, operator/9, inputs/13. State: fixed.

Models found these as testers: after a power cut, after an upgrade from 0.2.0, and after a slow save of a job that skips steps,
`export` named a step that the checkpoint did not hold.

A checkpoint was known by its round. The script's step was worked out from an odometer that is saved every 30 s, is thinned, and
did not exist in 0.2.0.

A manifest can now carry its own step. Where it does not, the leader reads the step from the header of the first shard when it
surveys the job, and saves it in the record. Every command shows that step. The odometer stands in only until the header has been
read.

It costs two optional fields, and three small reads and a write for each checkpoint whose manifest does not say.

Tests: `test_a_checkpoint_goes_by_the_step_in_its_header`, in tests/controller/test_lives.py.

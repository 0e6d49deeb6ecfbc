# A rank's `state` is exact, or the job goes back

## The problem

In 0.4.0 a job trained on when a rank was killed. The replacement got its `state` from the last checkpoint, or from another rank, so any single kill left a per-rank object
short of some steps, with only a warning. Hashes were kept at every step to guess which objects were alike on all ranks, and each repair of that guess met a new case.

## Options

1. **Send each rank's objects with every vote.** This was built for 0.4.0 (live training, 200 kB of `state`). A count that should have ended at 300 ended at 298, and steps took 12 and 26 ms for 9 and 10.
   What a script does after its last commit exists only in the killed process, so this cannot be exact.
2. **Guess better.** An object that has been alike so far may differ from the next step on, so no guess is safe.
3. **Go back.** Chosen. A job with objects in `state` trains only with all of its ranks, and is saved only with every rank's part. If one rank's part lacks the last step, all go back to a checkpoint. Objects that are alike go in `shared`, and such a job trains on as before.

## Cost

A kill costs a job with `state` the steps since its checkpoint, and it waits for the replacement. A signal or a pause costs no step. No object is hashed at every step any more.

## What failed

The first version changed only the protocol and the explorer's model. The PyTorch trainer never set `has_rank_state`, so every explorer test passed while real jobs were as wrong as before. A model that had not written
the change found that from a test that was still expected to fail. A rank's part now records the number of workers, and a load that lacks the part of one of them is refused. That would have caught it.

Checkpoints of 0.4.0 may hold a part that lags. They still load by the hashes that they hold, with a warning.

Tests: `tests/lab/explorer/test_rank_state.py`, `tests/pytorch/test_own_state.py` and `test_a_replaced_rank_has_its_own_state_of_every_step`.

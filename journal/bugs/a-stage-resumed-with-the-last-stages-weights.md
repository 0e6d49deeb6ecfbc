# A stage resumed at its own step, with the last stage's weights

Ids: clients2/1. State: fixed.

A model found it from outside: a stage that was killed before its first cluster checkpoint, and relaunched with the trainer's own resume, ended with a loss of 4.77 for 0.046.

The trainer loaded its checkpoint, and the job then put the last stage's weights over it. The trainer's checkpoints now name their stage, and a launch that has loaded one of its own stage takes nothing over.

Any other checkpoint is refused if the stage's load changes the weights. That includes one that 0.6.0 wrote in the stage. To refuse all of them would have ended a use that works: a stage with a larger budget, from the last stage's final checkpoint.

It costs two hashes of the weights as a stage begins.

Test: `test_a_stage_goes_on_from_its_own_checkpoint_and_no_other` in `tests/pytorch/test_own_checkpoints.py`.

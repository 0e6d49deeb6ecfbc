# A resume from the trainer's own checkpoint began `shared` anew

Ids: clients2/9. State: fixed.

A model found it from outside: after a kill before the first cluster checkpoint, an average in `shared` had a loss of 1.624 for 0.561.

No file of the trainer's held the job's objects. They are now in `cotune_note.bin` in Hugging Face's folder, and under `"cotune note"` in Lightning's file, with each rank's own `state`. A refusal would also have barred scripts that restore those objects themselves.

The trainer's checkpoints grow by those objects, and a job with `state` gathers it at each. A sharded job's objects are left out, and checkpoints of stock or of 0.6.0 have none.

Test: `test_a_stage_goes_on_from_its_own_checkpoint_and_no_other` in `tests/pytorch/test_own_checkpoints.py`.

A model that tested this fix (upkeep3/2) called `save_model` once more in a subclass's `_save_checkpoint`. That raised, or hung if only rank 0 called it. The note is now made only in the stock trainer's own call. Test: `test_a_subclass_may_save_its_model_once_more_with_each_checkpoint`.

# A relaunch deleted copies of Lightning's checkpoints

Ids: clients3/1. State: fixed, and never released. A model found it while it tested [the best model's fix](../the-best-model.md).

That fix marks each file of a `ModelCheckpoint`, and a relaunched job ends by deleting those of the steps that it gave up. A copy has the mark too, so the script's own milestones in that folder were deleted, and so was a subclass's second file.

The mark now holds the file's own path in the folder, and only a file at that path counts as the job's.

Test: `test_a_copy_of_a_file_is_the_scripts_own` in `tests/pytorch/test_best_models.py`.

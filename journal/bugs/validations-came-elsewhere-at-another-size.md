# Lightning's validations came elsewhere at another size

Ids: loops2/9. State: partly fixed.

A model found it from outside. A whole-number `val_check_interval` counted the new launch's batches. On one worker for two, validations came twice as often, and early stopping ended the run at step 17 for 28.
The fixer found that a relaunch with a larger batch also dropped an interrupted validation, as it held the saved count of batches against the new epoch's length.

The interval is now scaled by the launch's size, and an interrupted validation is judged by the sizes that were saved with it. That run then validated and stopped where an unbroken one does.

Cost: an optional field in a checkpoint. The interval is rounded to whole batches.

Open, by reading alone: an interval that spans epochs keeps its spacing, but may shift once if a later launch returns to the first size, or the data has no length. No test shows it: the one that was tried, a stream
relaunched in mid-epoch with another batch, is refused.

Test: `test_validations_stay_as_far_apart_at_another_size`.

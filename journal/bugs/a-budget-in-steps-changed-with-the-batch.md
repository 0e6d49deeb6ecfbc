# A budget in steps changed with the batch

Ids: job/11, trainers/13. State: fixed.

A model found it, testing from outside. A script that works `max_steps` out from its batch, and resumes on twice the workers, ended `finished` at half its samples. On half
the workers it ran to twice its budget, at a negative rate. Hugging Face's trainer at a constant rate did the same.

A job counts steps in the batch that its schedule was written for, but held them against the new launch's `max_steps`. The checkpoint now holds `max_steps` and the batch that
it counts (`torch/budget.py`). A number that changed along with the batch counts new batches, and any other the old ones. A checkpoint of 0.3.0 does not say, and is read as before.

The same mix of units cut the last step at a smaller batch into ever shorter ones.

Tests: `test_a_budget_in_steps_keeps_its_samples_at_another_size`, `test_the_last_step_at_a_smaller_batch_is_whole`.

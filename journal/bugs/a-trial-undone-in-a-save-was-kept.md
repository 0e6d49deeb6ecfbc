# A trial that was undone during a save was kept

Ids: none. State: fixed.

A model found it with the explorer, once a failing job had been made to save first. The tuner undid a trial while the saving generation uploaded.
The job stood still for two minutes, and its failure then carried the trial's step into the ledger as a checkpoint.

The lead waited for a commit at which to end the generation, and a saving one has none. The controller refused an undone trial's checkpoint
unless the report ended the job, also as a failure.

The saving generation now ends at once, and the next saves the copy from before the trial. Only a job that ends well may keep such a step. It costs nothing.

Test: `test_a_trial_that_is_undone_while_a_failing_job_saves_is_not_kept` in `tests/lab/explorer/test_ways_out.py`.

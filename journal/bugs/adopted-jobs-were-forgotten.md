# Adopted jobs were forgotten

Ids: operator3/1. State: fixed.

A model found it, testing from outside. With `ended_jobs_kept=2`, four jobs were signalled while the ledger was lost. After a restore, `cotune adopt` took up each one's last step, and within seconds two of them had no checkpoint left.

An adoption records the job as failed, since nobody knows how it ended, and retention took that for an end. The same held for a job that a restored ledger ended with no word from its lead.

Neither kind now counts under `ended_jobs_kept` until it has trained again, or is cancelled. Another model found that two launches which failed before a step still made one count (store3/1). They no longer do.

The same model read that jobs which had saved nothing counted too, so a few launches that crashed deleted a trained model. They now push out only their like.

Cost: such a job's checkpoints stay until then, or until `cotune delete`.

Tests: `test_an_adopted_job_outlasts_launches_that_fail_before_a_step` and `test_jobs_that_saved_nothing_push_out_none_that_did`, which failed before, and `test_a_job_whose_end_was_lost_with_the_ledger_is_not_forgotten`, which failed both ways before.

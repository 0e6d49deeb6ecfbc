# Retention went by old facts

Ids: operator4/stopped_then_nan, operator4/cancel_adopted, operator4/stale_none, record4/waiting_job_deleted, record4/training_job_deleted. State: fixed.

Models found these, testing from outside. In each, `ended_jobs_kept` deleted a job's checkpoints before its turn.

| how it showed | cause | fix |
| --- | --- | --- |
| A stopped job was launched on bad data, skipped four steps and failed | Those rounds counted as unsaved, so it was no longer stopped; but not as training, so it kept its old age | Rounds that made no step leave a job saved |
| An adopted job was revoked | It had been exempt, and joined the queue at its old age. So did one whose own newest step was adopted | It ends when the operator says so |
| The store refused listings as a job ended with its first checkpoint | The leader's last look, from before that, said that it had none | A look holds only for the checkpoint that it was of |
| A lead was killed, and too few were left to train. They waited for a replacement | The job read `failed`, and after ten minutes that end was written | While a lead speaks for waiting workers, the job reads `stalled` or `restarting`, and a cancel dates its end |
| A job trained on for ten minutes after its connection was reset. Another had left only a stash | Its end was presumed, and that counted | Only an end that its workers or an operator have stated counts |
| A job that had failed 50 jobs ago was cancelled or revoked (only read, and with any settings) | It no longer counted as failed, so it kept only its last checkpoint | It keeps them all |

Cost: such jobs are kept longer, and a killed one until it is cancelled or deleted.

Tests: `test_to_cancel_a_job_that_failed_long_ago_costs_it_no_checkpoint`, and the four of tests/controller/test_lives.py from `test_a_stopped_job_stays_so_through_a_launch_that_skips_every_step` on. All failed before.

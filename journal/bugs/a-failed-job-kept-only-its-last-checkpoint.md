# A failed job kept only its last checkpoint

Ids: U1. State: fixed.

A model found this by reading the rules for ended jobs. After 50 later endings, a job was archived with its last checkpoint alone. If it had
failed because its weights were ruined, that was the worst one to keep.

A job that failed or was stopped is now archived with all of its checkpoints, and gives up none when the store is short of room. They take that room until
`cotune delete`. An operator who sets `ended_jobs_kept` has asked for old jobs to be deleted, and that still includes failed ones.

Every job also keeps [older checkpoints](../older-checkpoints.md).

Test: `test_later_jobs_cost_a_failed_or_stopped_one_no_checkpoint`, in tests/controller/test_older_checkpoints.py.

# A job whose stop no leader saw was deleted after a refused launch

Ids: desk/1. State: fixed.

A model found this as a tester. A job was pre-empted, saved its last step and exited. The ledger was then restored, or its leader went within 2 s.
The job's next launch was refused before any step. It read `failed`, and `ended_jobs_kept` deleted all its checkpoints.

A launch that trains nothing leaves [a stopped job](retention-misjudged-jobs-that-had-exited.md) stopped, but that went by the leader's note of
the exit, which the store does not keep and a new leader cannot learn.

It now goes by the state too: a job whose last known step is saved counts as stopped, from when workers that hold nothing begin a generation
until they train. Before that launch it still reads `out-of-reach`, and is not deleted. The cost: a job that was killed, with no leader to hear of
its steps since the checkpoint, is kept too if its next launch fails at once.

Test: `test_a_job_whose_stop_no_leader_saw_outlasts_a_launch_that_fails` in tests/controller/test_lives.py.

# The empty round of a finished job counted as training

Ids: admin/3, admin/4. State: fixed.

A model found both as a tester, with no fault. A finished job that was launched again trained no step, and yet became the newest, so
`ended_jobs_kept` deleted another. And each such launch pushed out a kept checkpoint: steps 25, 40 and 72 became 72, 72 and 72.

Such a launch ends the job with an empty round, which is measured and saved like any other. The controller went by rounds.

A job is now new only once samples have counted in a step, and a checkpoint replaces one of the same step of the script's,
which no command could name any more. That costs nothing.

Tests: `test_an_empty_round_makes_no_job_younger` and the one after it, in tests/controller/test_lives.py.

# A refused launch ended a fork

Ids: keeper/3. State: fixed.

A model found this as a tester. A fork was launched with the wrong script, which failed before any step. It read `failed`, and
`ended_jobs_kept` deleted its checkpoint once its source was cancelled.

A launch that trains nothing leaves a job's earlier ending in force, and a fork had none. It now counts as stopped from its first launch
until it trains. So after such a failure it reads `stopped`, and is kept. That costs nothing.

Test: `test_a_fork_has_not_ended_by_a_launch_that_fails_before_its_first_step` in tests/controller/test_lives.py.

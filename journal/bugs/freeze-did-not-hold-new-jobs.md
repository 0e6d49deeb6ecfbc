# `freeze` did not hold new jobs, nor their floors

Ids: grants/16, operator/7. State: fixed.

Models found it as testers, by freezing a cluster with a slow link and then launching jobs and a fork. These opened at lossy settings, and the
floors of five added up to 11.4% of a link whose `min_share` was 5%.

The freeze applied only to a job that had run before, and only the policy, which was frozen, ever lowered a floor.

The freeze is now one of the rules that every decision passes: a job keeps its setting, or runs as written. The controller lowers floors
itself while frozen. It costs a new job on a slow link its tuning until `unfreeze`.

Test: `test_a_job_that_starts_under_a_freeze_runs_as_written_and_others_floors_make_room`, in tests/controller/core/test_gate.py.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.

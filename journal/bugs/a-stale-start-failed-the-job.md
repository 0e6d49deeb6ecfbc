# A stale order to start failed the job

Ids: K53. State: fixed.

A model found it in the explorer's seed 6961172 with `--no-snapshots`: an `AssertionError` in `Member._begin` failed every rank.

A rank was cut off as its lead began to store the last step, and answered the roll call of another lead. It then came back to the first, which repeats its `Start` to any rank of a closing launch.
The rank asserted that a `Start` is of the roll call that it answered last. It now drops any other, and then hears of the job's end as before.

The other assertions of `worker/membership`, `worker/core` and `worker/steps.py` were read for the same mistake. Each holds within one call, or states that a commit has this worker's vote, which no order of messages can break.
One more place took an order for granted: a second `Start` on one channel would have been an illegal transition. It is now taken as the repeat that it is.

Test: `test_a_recorded_schedule_breaks_no_promise[6961172]` in `tests/lab/explorer/test_recorded.py`.

# An older launch passed for the younger, and ended it

Ids: K54. State: fixed.

A model found it in the explorer's schedules 6920024, 6920031, 6957073 and 6961162: the newest launch failed with "another lead has begun this job, and was launched after this one".

A launch's age counted from when its worker last took the lead. One that had given the lead up and taken it again, or had waited for a stash, was so born anew. It now counts from the worker's start.

They are cases of `test_a_recorded_schedule_breaks_no_promise`.

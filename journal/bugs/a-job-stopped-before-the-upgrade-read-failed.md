# A job that was stopped before the upgrade read `failed`

Ids: keeper/2. State: fixed.

A model found this as a tester. A job was pre-empted and saved under 0.3.0, over ten minutes before the upgrade. It then read `failed`, not
`stopped`, and `ended_jobs_kept` deleted it.

A new field said that the controller had only presumed the end, and 0.3.0's records lack it. That ending is now known by its words, which
both releases write. The field is gone. That costs nothing.

Test: `test_an_exit_that_an_earlier_release_noted_is_known_as_presumed` in tests/controller/test_lives.py.

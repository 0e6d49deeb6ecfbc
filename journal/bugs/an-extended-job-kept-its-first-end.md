# A job that trained on, at another size, kept the date of its first end

Ids: keeper/1. State: fixed.

A model found this as a tester, with no fault. A finished job was launched for more epochs on more workers. Under `ended_jobs_kept` it was
deleted as it finished. If it was pre-empted, it read `finished`.

The fix of [the empty round](an-empty-round-counted-as-training.md) took a job to have trained once its own steps passed its checkpoint's.
A schedule that is refitted to another size counts them anew, from lower or higher.

A job has now trained once it has applied a step in which samples counted. That costs nothing.

Test: `test_a_launch_that_counts_its_steps_anew_is_younger_if_it_trains` in tests/controller/test_lives.py.

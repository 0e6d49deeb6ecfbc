# A fall of the rate was missed at a relaunch

Ids: lossy/6. State: fixed.

A model found it from outside. A job with only a held-out target streamed all 70 steps after a tenfold drop, which had come in a launch's first step.

Every restore and regroup forgot the last update's rates. They are now part of the job's progress, and so of its checkpoints. Only a schedule that is fitted to another batch forgets them.

Tests: `test_a_fall_of_the_rate_is_seen_across` in `tests/pytorch/test_scripts_edits.py`.

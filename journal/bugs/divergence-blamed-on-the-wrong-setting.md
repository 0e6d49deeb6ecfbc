# A divergence was blamed on the wrong setting

Ids: grants/11, loops/6, K32. State: fixed.

Models found these as testers, and K32 by reading. A divergence under an operator's pin barred the owner's own 32 bits for good. A job
whose rate was too high was run up to 60 times, and its error could blame streaming. A pending version could lead a restart back into the
setting that had just diverged.

The tuner ignored steps at a setting that it had not been offered. It took a divergence at the owner's setting for that setting's fault, and
ranked every untried one above it. And nothing held a pending version against the job's failures.

Steps at any setting now count for blame. A divergence at the owner's setting counts against no setting or relative. After it, or after four
at other settings, the job runs as written until it is past that step, so a bad recipe soon fails and names 32 bits. Decisions carry the
settings that have failed: the controller falls back on none, and withdraws a pending version that names one.

The cost: on a slow link, that stretch runs at the owner's speed. A withdrawn version never runs.

Tests: the last two that name a divergence in tests/tuning/test_learning.py, the two on `tries_until_hopeless` in
tests/tuning/test_search.py, and `test_the_check_wants_the_empty_round_and_wants_it_empty`.

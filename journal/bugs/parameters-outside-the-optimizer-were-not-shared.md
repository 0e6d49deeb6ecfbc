# Parameters outside the optimizer were not shared

Ids: job/6. State: fixed.

A model found it, testing from outside. Ranks that were seeded apart, and trained only a head, kept different bodies under `COTUNE_DISABLE=1`. On
a cluster the job failed.

Trained weights were known by the optimizer, and frozen ones by `requires_grad`, which left some that were neither. All that are not trained are now shared as frozen.

Test: `test_parameters_outside_the_optimizer_are_rank_0s`.

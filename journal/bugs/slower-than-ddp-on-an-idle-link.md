# Small models are slower than under DDP on an idle link

Ids: K35. State: open.

A model found it with `benchmarks/no_harm.py`: on an idle link five small models in six take over 1.05 of DDP's time to their target, up to 1.25.

The job runs at its owner's setting there, so the time is a step's own overhead. Cutting that is speed work, which this round did not do.
The promise stands as it is, and the benchmark exits with 1. `tests/test_idle_link.py` is expected to fail, though not strictly, as only a clock shows it.

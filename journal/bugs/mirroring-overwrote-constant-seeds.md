# Mirrored steps overwrote a dataset's constant seeds

Ids: draws/2. State: fixed.

A model found it from outside: a dataset that keeps a `SeedSequence` for each class gave other samples in mirrored steps.

To give a sequence new numbers, the job replaced its entropy. It now moves only its count of children, on which `generate_state` does not depend. That also covers a replacement, the comparison of datasets, and a sequence that a `Generator` shares. The cost: mirrored pods that spawn from sequences seeded by rank draw apart, as in 0.6.0.

Tests: `test_new_numbers_leave_a_constant_seed_as_it_is` in `tests/pytorch/test_hidden_generators.py`.

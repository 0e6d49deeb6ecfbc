# A list of records was searched for generators

Ids: draws/7. State: fixed.

A model found it from outside: a dataset of 12,000 `BatchEncoding`s slowed every step.

Anything that can be indexed was taken for a dataset, so each record was walked and watched. In a long list that now holds only for a `Dataset`, or for up to 512 objects that are not mappings. A list whose sampled items hold a generator is still walked.

Tests: `test_records_are_not_searched` in `tests/pytorch/test_hidden_generators.py`.

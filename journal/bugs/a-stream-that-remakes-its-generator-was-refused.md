# A stream that makes its generator for each epoch was refused

Ids: draws/4. State: fixed.

A model found it from outside: a stream that sets `self.rng` and its buffer in `__iter__` could not resume in persistent processes.

The states from the epoch's opening held the last epoch's generator, and marked it as lasting. That mark is now cleared if any process has since made it anew, or if `__iter__` always does.

Tests: `test_a_stream_may_make_its_generator_for_each_epoch` in `tests/pytorch/test_hidden_generators.py`.

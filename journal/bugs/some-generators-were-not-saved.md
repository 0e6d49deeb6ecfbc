# Some generators were not saved

Ids: job/12, K5, K6, versions/wide_concat_dataset_resumes_otherwise. State: fixed, but for one that is made late where no search leads.

A model found each, testing from outside or reading. A resume at 32 bits differed from an unbroken run if the dataset made its generator in `set_epoch`, or a module held one in a helper. Generators were looked for once, and in modules at one level. The loader is now searched again after a `set_epoch` of the script's.

That left a generator in a `ConcatDataset` of 65 parts (weights 0.033 off), one first made in `__getitem__` or `forward`, and those in slots, closures, partials and globals. `Generator.spawn` repeated its children, as their count is not in the generator's state. And a loader's process saved only what its dataset held, so a redone step began a module's generator again.

The cause was a bounded search whose misses were silent. [The design](../hidden-generators.md) has the fix, the options and the cost. Where a resume cannot be exact it is refused, and `keep=["generators"]` goes on with new numbers.

Tests: tests/pytorch/test_hidden_generators.py, `test_a_modules_generator_draws_on_in_a_loaders_processes` and `test_generators_made_in_set_epoch_or_held_by_a_helper_are_resumed`.

# A resume skipped a dataset's lazy set-up

Ids: draws/1. State: fixed.

A model found it from outside: a dataset that makes its generator, opens its shards and computes its mean in one `if self.rng is None:` crashed after a resume, or gave wrong inputs. 0.6.0 resumed it exactly. The same crashed the survivors of a killed worker, and ended twinned steps.

The resume made the generator itself whenever the holder's other attributes had the same types, so the `if` never ran. It now does so only if that `if` does nothing else, and no other code tests for the generator. Otherwise a dataset loads one batch to run its own code, as does a twin, and a module is refused unless it seeds the generator for each use. See [the design](../hidden-generators.md).

Tests: `test_a_twin_sets_its_dataset_up_and_draws_on`, `test_a_resume_skips_none_of_a_datasets_set_up` and `test_a_resume_is_refused_before_it_skips_a_modules_set_up` in `tests/pytorch/test_hidden_generators.py`.

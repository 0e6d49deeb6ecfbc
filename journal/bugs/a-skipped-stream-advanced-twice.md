# A stream that the script skipped advanced twice

Ids: draws/5. State: fixed.

A model found it from outside: a script that skips its own seeded stream to `own_steps` drew other numbers after a resume.

The relaunch had restored that generator, though the contract says that a loop's own variables start again. That restore is undone: see [the design](../hidden-generators.md). So such a generator is saved only if `state` names it, as in 0.6.0. So draws/6 stays open: a loop that neither names nor skips its generator repeats its numbers. `test_a_loops_generator_that_state_does_not_name_is_resumed` is its expected failure.

Tests: `test_the_loops_own_generators_start_again_so_that_it_can_skip_them` in `tests/pytorch/test_hidden_generators.py`.

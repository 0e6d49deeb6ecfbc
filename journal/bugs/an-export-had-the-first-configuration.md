# An export had the configuration from before the first pass

Ids: clients/6. State: fixed.

A model found it from outside: a regression model's export scored 0.979 where `save_model`'s folder gave 3.838, as it lacked the `problem_type` that the first pass sets.

The model was described once, as the job was made. Each header now has the text of any configuration that has changed since, and a relaunch that has made no step hands on the loaded one's. Checkpoints of 0.6.0 cannot be mended. `../terms-and-exports.md` has the options.

Tests: `test_the_configurations_are_those_of_the_step_even_after_a_relaunch` and `test_a_later_configuration_needs_no_disk_and_costs_no_checkpoint` in `tests/pytorch/test_pretrained.py`.

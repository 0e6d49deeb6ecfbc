# Counting tokens stood between a commit and its save

Ids: clients/2. State: fixed.

A model found it from outside. With Hugging Face's `include_num_input_tokens_seen`, one death just after a step's exchange cost all steps since the checkpoint.

The loop gathered the tokens while the step still counted as unfinished, so the survivor could not save. The step is now whole before that, and says that it owes its tokens. Each rank backs its count up before the commit, and a worker that mirrors also counts other pods' batches. A relaunch adds those up. If a dead rank's count has reached nobody, the others' mean stands in for that one step.

The other collectives after a commit were read. A trainer's saves and Accelerate's epochs have a snapshot before them. One more had a gap: a save during the broadcast that ends an epoch early forgot `should_epoch_stop`, which is now saved.

It costs one small message a step, only with that argument.

Test: `test_a_death_as_tokens_are_counted_costs_no_step_or_token` in `tests/pytorch/test_trainers_aborts.py`.

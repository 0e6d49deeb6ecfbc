# `extra_training` ended a Hugging Face job early

Ids: none. State: fixed.

A model found it in the tests, in code that was never released. The loop had come to stop after `num_train_epochs`, as stock's does if epochs are short. Extra data makes epochs pass sooner, so such a job took 6 of its 8 steps.

That rule now holds only for a job that has taken no extra data.

Test: `test_both_trainers_take_the_terms`.

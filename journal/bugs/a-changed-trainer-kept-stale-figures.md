# A trainer's intervals and callbacks missed a change

Ids: clients3/3, clients3/4. State: fixed.

A model found both, testing from outside.

- Hugging Face's `eval_steps`, `save_steps` and `logging_steps` may be ratios. After a resize they were taken of the new count of steps, while `global_step` counts the first launch's. At half the workers, every other evaluation was left out. They are now taken of that count too.
- A new stage did not refuse a Lightning callback whose state was a copy of the random first weights. Its average's loss ended at 0.914, for 0.135. A script's own callbacks are now looked at as its `shared` objects are. Lightning's own averages are not, as they overwrite that copy.

Cost: one more call of such a callback's `state_dict` as a stage begins. Not measured.

Tests: tests/pytorch/test_trainers_changed.py. Both failed before.

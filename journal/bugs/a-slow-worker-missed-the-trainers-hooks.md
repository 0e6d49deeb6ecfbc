# A slow worker missed the trainer's hooks

Ids: trainers/2, trainers/12. State: fixed.

A model found both, testing from outside. A slow worker was given no micro-batch. Under Lightning it then missed every batch hook, so its moving average stood still and was saved, at a loss of 0.80 for 0.21. Under Hugging Face it
gathered an integer where the others gathered a float, and gloo aborted.

Under a trainer, every worker now keeps its micro-batches (`JobSpec.even_shares`). A worker can still be left with none in the ragged last step of an epoch that was resumed at another size. There it gathers the same type, and Lightning's averaging hears the step.

Cost: a slow worker slows a trainer, as it does under DDP, unless `resize_batches` applies.

Test: `test_a_slow_worker_keeps_its_micro_batches_where_shares_must_be_even`.

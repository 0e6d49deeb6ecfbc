# Moments came back on other parameters

Ids: train/4. State: fixed. A model found it, testing from outside.

A group built from a set has another order in each process. PyTorch knows a parameter by its place in its group, so after a resume Adam's moments lay on other parameters of the same shape.

Each group is now saved and loaded in the model's order, and the checkpoint says so. Older checkpoints load in the group's own order, as they were written. An optimizer with a `state_dict` of its own keeps its own order.

Test: `test_a_loaded_optimizer_steps_as_the_saved_one_at_the_rate_that_the_script_writes`.

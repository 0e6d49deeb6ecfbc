# Moments came back on other parameters

Ids: train/4; habits/4. State: fixed. A model found it, testing from outside.

A group built from a set has another order in each process. PyTorch knows a parameter by its place in its group, so after a resume Adam's moments lay on other parameters of the same shape.

Each group is now saved and loaded in the model's order, and the checkpoint says so. Older checkpoints load in the group's own order, as they were written. An optimizer with a `state_dict` of its own keeps its own order.

Test: `test_a_loaded_optimizer_steps_as_the_saved_one_at_the_rate_that_the_script_writes`.

## The model's own order

A model then found that the model's order can be left to chance too, by a layer for each name in a set. Weights came back by name and moments by place, and ended 0.14 from an unbroken run's.

The optimizer's part now holds its parameters' names, and a load goes by them. If a wrapper has changed the names, it goes by place as before. So do ZeRO's parts, and checkpoints of 0.6.0. The same mistake had three more forms, which are refused:

- A relaunch trains other parameters of the same shapes.
- Ranks of one launch have different orders. Gradients are summed by place, so the order is among the settings that a worker must share with its lead.
- A streamed checkpoint is loaded in another order. Its pods' distances and average are numbered by place.

Tests: `test_moments_go_by_their_parameters_names` and the one after it in `tests/pytorch/test_parts.py`, and `tests/pytorch/test_unlike_workers.py`.

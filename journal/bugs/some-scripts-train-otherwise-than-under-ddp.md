# Some scripts train otherwise than under DDP, with no refusal

Ids: K24, K25, K26 and K27, as numbered at 0.6.0; the other rows have none. State: open.

A model found each of these, by reading or by testing from outside. No fix was tried. The tests are expected failures in `tests/pytorch/test_open_training.py`.

| how it shows | cause | test |
| --- | --- | --- |
| K24: under `mirror=True`, a loss that follows `enumerate(step)` ends 0.016 from the weights of sums | Other ranks' passes run in the script's own loop, alike in all pods, so the hashes agree | `test_a_mirrored_loss_may_follow_a_count_of_the_steps_passes` |
| K25: under `rest=True`, a resting rank's `stop` is never made | It runs none of its loop | `test_a_resting_ranks_stop_ends_the_job` |
| K26: two streaming pods that hold different classes end at 1.32 times exact training's loss, and at 0.99 with like data (emulated) | `min_bits` of 2 or less, or a pin, also vouches for like data, and nothing checks that | `test_pods_with_unlike_data_lose_no_more_by_streaming_than_pods_with_like_data` |
| K27: after a write to one weight, a streaming job's others end 0.14 from the exact sum, and not 0.045 | One pod's weights are kept, and updates under way are dropped | `test_a_write_to_one_weight_costs_a_streaming_job_no_update_of_the_others` |
| A streaming job's pass uses a weight that a clamp through numpy should have bounded | No PyTorch call shows the clamp, and it has not yet changed the pods' average | `test_a_clamp_through_numpy_bounds_every_pass_of_a_streaming_job` |
| Under Accelerate or Lightning, `parameter.grad = None` between passes drops nothing | The job has already taken that gradient. Only calls of `zero_grad` are noticed | `test_setting_gradients_to_none_between_passes_drops_them_or_is_refused` |
| A mirrored job whose ranks hold different data applies two steps before it is refused | Not traced. Slowing either pod leaves it at two | `test_a_mirrored_job_whose_ranks_hold_other_data_is_refused_before_any_step` |

The rest of K27 has no test: corrections and residuals that a fault or a restart drops, tokens that are weighed by a foretold count, and a pod with a loss and no count. Nor has the exit of a resting rank after a `break`, which a test accepts.

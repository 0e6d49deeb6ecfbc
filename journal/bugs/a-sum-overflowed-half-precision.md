# A summed loss overflowed half precision

Ids: recipes/1. State: fixed.

A model found it, testing from outside. An image autoencoder under fp16 autocast, with a default `GradScaler`, skipped a third of its steps or failed as diverged. Plain DDP skipped none.

A script gives the job a sum where it gave DDP a mean, and the job scaled that sum. With a million values in a batch, its gradient overflowed even at a scale of 1.

The backward pass now runs on the sum over a power of two near its count, and the gradient is multiplied back in fp32. A scale in a checkpoint of 0.3.0 or before is raised by as much.

Cost: one more pass over the gradient for each micro-batch of a job with a scaler. It was not measured.

Tests: `test_a_sum_overflows_no_sooner_than_the_mean_that_a_scaler_is_made_for`, `test_a_scale_that_an_earlier_release_found_for_sums_is_made_one_for_means`.

# A pod that did not step dropped the step's buffers

Ids: K6. State: this third of it is fixed.

A model found it. If the gradient of rank 0's pod was not finite, the other pods' update landed, but no running statistic moved. The first offer wins, and that pod made an empty one.

It now makes none. Its offer also held the next epoch's shuffle, which must stay rank 0's, so that goes with its vote. Cost: four bytes in every vote.

Test: `test_a_bad_gradient_in_the_first_pod_leaves_the_buffers_to_the_next`.

## What stays open

Neither of these got a new trial. Each has a test that is expected to fail.

- **An epoch's short last step.** Rescaling a pod's move once the counts are heard would pass its test, but would leave nine tenths of the error in a usual momentum. The cure is to send counts ahead of the update, which changes the step's protocol.
- **[Each pod's own second moment](../separate-adams.md#two-causes).** No pod can have the others' gradients of the step that it takes. Its worst known case, a tensor that is often idle, [now stops streaming](streaming-harmed-models-unlike-the-corpus.md).

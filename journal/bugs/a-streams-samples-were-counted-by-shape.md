# A stream's samples were counted by shape

Ids: job/17. State: fixed.

A model found it, testing from outside. With time-first, listed or flattened batches, `max_samples` ended a job on a stream at a fifth of its budget, or eight times it.

The count was the first dimension of the batch's first tensor. A `DataLoader` that batches a stream now counts the samples before they are collated. The shape is
still all that is known of batches that the script makes itself.

Test: `test_a_streams_samples_are_counted_before_they_are_collated`.

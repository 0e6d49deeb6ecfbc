# A skipped step left NaN in a new buffer

State: fixed, unless that very step registers the buffer.

A model found it by reading the code, and a test then showed it. A script adds a buffer of over 768 KiB between two steps, not persistent, and the next step writes NaN to it and is skipped. The NaN stayed.

The first offer of such a buffer has no data, and other workers may lack the buffer, so `Buffers._is_finite` took it as sound. That offer now says whether it is, and all workers go by that.

Still open: a buffer that the skipped step itself registers has no earlier value, so it keeps its NaN, as under stock PyTorch. Deleting it was not tried, as its module may have noted that it exists.

Cost: one more read of a new buffer, at its first offer. Not measured.

Test: `test_a_skipped_step_leaves_no_nan_in_a_new_buffer`. Its large case failed before, and its last is expected to fail.

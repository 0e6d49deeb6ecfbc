# A skipped step left NaN in a new buffer

State: fixed.

A model found it by reading the code, and a test then showed it. A script adds a buffer of over 768 KiB between two steps, not persistent, and the next step writes NaN to it and is skipped. The NaN stayed.

The first offer of such a buffer has no data, and other workers may lack the buffer, so `Buffers._is_finite` took it as sound. That offer now says whether it is, and all workers go by that.

A buffer that the skipped step itself registers has no earlier value, and kept its NaN, as under stock PyTorch. It is now removed, with all else that its module registered in that step. That module and its holders get their plain attributes back,
since one may note that the buffer exists. This waits until the next step, as the script may first read the buffer. One with only `-inf` stays, as it may be a mask.

An aborted step left such a buffer too, and so counted its batch twice. Removing a sound one would break what works now, such as the mask of a pruning hook that runs once. So that abort now ends the launch, unsaved, as one does whose step has written to parameters of which there is no copy.

Cost: one more read of a new buffer, at its first offer; and at each step a shallow copy of each module's attributes. Not measured.
A module that notes the buffer only in a list or a set fails at its next pass, where it used to give NaN.

Tests: `test_a_skipped_step_leaves_no_nan_in_a_new_buffer`, and the two after it. All but the first case failed before.

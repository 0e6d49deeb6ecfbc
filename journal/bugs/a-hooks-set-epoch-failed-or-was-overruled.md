# A Lightning hook's `set_epoch` failed, or was overruled

Ids: loops2/1, loops2/7. State: fixed.

A model found both from outside, with no fault. `set_epoch(epoch=n)` in an epoch's hook raised a `TypeError`, as the job's listener had a parameter of that name. It now passes the arguments on as they came.

A hook gave the script's own sampler another number than the epoch, and all batches differed from stock's. Lightning had wrapped that sampler, the job told the wrapper again after the hook, and the wrapper passed it on.
The wrapped sampler is now listened to, and gets the hook's number back.

Cost: none.

The listener has since gone, for [the data contract](../data-contract.md). The job no longer tells a sampler after the hooks, and saves its `epoch`.

Tests: `test_only_lightnings_hooks_tell_a_dataset_its_epoch` and `test_a_stream_is_told_the_number_that_a_hook_gave_it_if_any`.

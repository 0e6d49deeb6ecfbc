# A Lightning hook's `set_epoch` failed, or was overruled

Ids: loops2/1, loops2/7. State: fixed.

A model found both from outside, with no fault. `set_epoch(epoch=n)` in an epoch's hook raised a `TypeError`, as the job's listener had a parameter of that name. It now passes the arguments on as they came.

A hook gave the script's own sampler another number than the epoch, and all batches differed from stock's. Lightning had wrapped that sampler, the job told the wrapper again after the hook, and the wrapper passed it on.
The wrapped sampler is now listened to, and gets the hook's number back.

Cost: none.

Tests: `test_an_epoch_that_is_given_by_name_is_told_again` and `test_a_hook_has_the_last_word_to_a_sampler_that_lightning_has_wrapped`.

# A stream without its true length differs from stock

Ids: loops2/12. State: partly fixed.

A model found both from outside, under Lightning with accumulation, and with no fault.

On a stream with no `__len__`, a validation that fell between a step's batches was put off to its end. That guard against ranks with unequal streams was older than the meeting that now comes before each such validation, and is gone.

Cost: at most 5 s of waiting, where one rank's stream ends just there.

Open: a stream that ends before its `__len__` gets an update for each epoch's short last step, which made 8 updates for stock's 4. Stock makes none, and adds that gradient to the next epoch's first step. No step of a job spans two epochs,
and its checkpoints hold no gradient. No fix was tried: a refusal would stop scripts that train on every sample once. Under Hugging Face the tester once saw such an epoch end with `state.epoch` at 1.0 for stock's 0.75.

Test: `test_a_stream_that_does_not_tell_its_true_length_goes_as_under_stock`, whose first case is expected to fail.

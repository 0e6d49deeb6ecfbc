# A stream without its true length differs from stock

Ids: loops2/12. State: fixed.

A model found both from outside, under Lightning with accumulation, and with no fault.

On a stream with no `__len__`, a validation that fell between a step's batches was put off to its end. That guard against ranks with unequal streams was older than the meeting that now comes before each such validation, and is gone.

Cost: at most 5 s of waiting, where one rank's stream ends just there.

A stream that ended before its `__len__` got an update for each epoch's short last step, which made 8 updates for stock's 4. Stock makes none, and adds that gradient to the next epoch's first step. No step of a job spans two epochs,
so that step is now refused before its update. Nothing shows it sooner. The owner gives the true length, or accepts the short step with `data_order="any"`.

Such a stream is still validated at its end, where stock, which never comes to the last batch, does not validate. Under Hugging Face the tester once saw such an epoch end with `state.epoch` at 1.0 for stock's 0.75.

Tests: `test_a_stream_that_ends_in_a_step_and_before_its_length_is_refused_there` and the one after it.

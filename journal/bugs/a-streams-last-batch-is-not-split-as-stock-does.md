# A stream's last batch is not split as stock does

Ids: hosts/3. State: open.

A model found it from outside. Under Hugging Face, with accumulation and a loss that is a mean, a stream whose last round is short ended 0.02 from stock's weights.

Accelerate's dispatcher seems to share the last rows among the workers, where the job deals whole batches, so those rows weigh otherwise. Not attempted, for lack of time. `test_a_streams_short_last_round_is_weighed_as_stock_does` is expected to fail.

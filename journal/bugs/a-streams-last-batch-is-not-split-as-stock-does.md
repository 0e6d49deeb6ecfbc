# A stream's last batch is not split as stock does

Ids: hosts/3. State: fixed.

A model found it from outside. Under Hugging Face, with accumulation and a loss that is a mean, a stream whose last round is short ended 0.02 from stock's weights.

Accelerate's dispatcher joins a batch for each worker and cuts that into equal shares. It fills a last round from the first. The job dealt whole batches, so the last rows weighed otherwise, and none came twice.
The job now recuts an uneven round in the same way before it deals. Batches that the dispatcher could not join, where stock fails, stay as they are.

Test: `test_a_streams_short_last_round_is_shared_as_stock_does`.

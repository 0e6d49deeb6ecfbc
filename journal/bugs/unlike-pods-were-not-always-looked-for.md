# Pods with unlike data were not always looked for

Ids: K16. State: partly fixed.

The model that built [the detector](../unlike-pods.md) noted it. Pods that hold different kinds of data end 2 to 4.5% above exact training if they stream on. Dealt batches and a stock `DistributedSampler` were
trusted even when they were not shuffled, so data that alternates in step with the ranks went unseen. Now only an order that PyTorch has shuffled is trusted.

It is seen only after about 50 steps, and a short job does not get over those. These are of emulated pods in real training: two of one worker, five classes each, a classifier of 22k weights, AdamW with a cosine,
0.35 bits, three seeds.

| steps in the job | 20 | 50 | 100 | 200 | 400 | 800 |
| --- | --- | --- | --- | --- | --- | --- |
| worst held-out loss, over exact training's | +3.5% | +13.0% | +18.4% | +2.1% | +0.5% | -0.1% |

So a job that splits its own data, and is known to have under 400 steps, no longer streams, and says so. A `pin` or `min_bits` is the owner's word that the data is alike.

Cost: such a job sums, even on like data. An unshuffled job may go back to one model for a difference that would have done little harm.

Open: a short job on a loader with no length, one that the script stops early, or one whose dealt, unshuffled data alternates in step with the ranks. Looking before the first streamed step would need the pods' own gradients under a sum, which was not built.

Tests: `test_only_a_stock_shuffle_is_trusted`, `test_a_short_job_does_not_stream_on_data_that_may_be_unlike`; `test_a_short_job_on_a_stream_does_not_stream_either` and `test_pods_with_other_classes_are_found_in_a_short_job` are expected to fail.

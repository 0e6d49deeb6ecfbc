# Pods with unlike data were not always looked for

Ids: K16. State: partly fixed.

The model that built [the detector](../unlike-pods.md) noted it. Pods that hold different kinds of data end 2 to 4.5% above exact training if they stream on. Dealt batches and a stock `DistributedSampler` were
trusted even when they were not shuffled, so data that alternates in step with the ranks went unseen. Now only an order that PyTorch has shuffled is trusted.

It is seen only after about 50 steps, and a short job does not get over those. These are of emulated pods in real training: two of one worker, five classes each, a classifier of 22k weights, AdamW with a cosine,
0.35 bits, three seeds.

| steps in the job | 20 | 50 | 100 | 200 | 400 | 800 |
| --- | --- | --- | --- | --- | --- | --- |
| worst held-out loss, over exact training's | +3.5% | +13.0% | +18.4% | +2.1% | +0.5% | -0.1% |

So a job that splits its own data, by itself or by a `DistributedSampler` that does not shuffle, streams only if it is known to have 400 steps, or ends only at its target. It says so. A `pin` or `min_bits` is the owner's word that the data is alike.

Cost: such a job sums, even on like data. That includes one on a stream with only `epochs` for its budget. An unshuffled job may go back to one model for a difference that would have done little harm.

Seeing it sooner was built and taken back. With a sample at every step, a like classifier's pods were found out after 13 steps, not 45, and mixed data never in 18 runs. But the harm comes in the first steps:

| worst of three seeds, in a job of | 50 steps | 100 | 200 | 400, streaming from step 300 |
| --- | --- | --- | --- | --- |
| found after 45 steps | +3.0% | +3.7% | +1.0% | +0.2% |
| found after 13 | +3.4% | +3.2% | +0.5% | +0.1% |

Open: a long job that the script stops early, or a short one whose dealt, unshuffled batches alternate in step with the ranks.

Tests: `test_only_a_stock_shuffle_is_trusted`, `test_a_short_job_does_not_stream_on_data_that_may_be_unlike` and the two after it; `test_pods_with_other_classes_are_found_in_a_short_job` is expected to fail.

# Pods with unlike data were not always looked for

Ids: K16. State: partly fixed.

The model that built [the detector](../unlike-pods.md) noted it. Pods that hold different kinds of data end 2 to 4.5% above exact training if they stream on. Dealt batches and a stock `DistributedSampler` were
trusted even when they were not shuffled, so data that alternates in step with the ranks went unseen. Now only an order that PyTorch has shuffled is trusted.

It is still seen only after 50 steps or more, so a shorter job streams to its end. In the runs of that page, the steps before it was seen cost 0.5% at most. A `pin` or `min_bits` still turns the detector off.

Cost: an unshuffled job may go back to one model for a difference that would have done little harm.

Tests: `test_only_a_stock_shuffle_is_trusted`; `test_pods_with_other_classes_are_found_in_a_short_job` is expected to fail.

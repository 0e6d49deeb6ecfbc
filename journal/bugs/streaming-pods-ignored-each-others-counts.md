# Streaming pods ignored each other's counts

Ids: stream/2, stream/8. State: fixed.

A model found both, testing from outside. With shards of unequal length a job ended 7.7% above DDP, and with documents of unequal length 3.3%.

Each pod divided by its own count, and landed at its share of the workers: a mean of means. A pod hears the others' counts only after its update, and waiting for them would add a crossing
to each step. So it foretells them, from their running mean and from how closely they have followed its own. Where all pods' counts are alike, nothing changes.

Adam would undo a divisor that is always smaller. So a job in which one pod's count stays off its share goes back to one model. So does one in which a pod has a loss but no count; that step's gradient of that pod is left out.

Cost: such a job sums for the rest of its launch. A token's weight is right on average, and not in each step.

Tests: `tests/pytorch/test_counts.py`.

# Streaming harmed models that clip rare samples, leave tensors idle or have touchy statistics

Ids: numerics/4, numerics/5, numerics/7. State: fixed, as such jobs stop streaming.

A model found these, testing from outside with `tolerance=0.02`. A clipped classifier with one heavy positive in 100 ended 22% above DDP. A model of 24 task heads ended 9% above, and 2.5% if idle heads got zeros. BatchNorm behind inputs of 1013 ± 1 ended up to 8% above.

A pod clips, steps and normalises before it hears the others. Exchanging a norm or a list of used tensors first would add a trip to every step, and would not cure them:
a script's own clip sees only its pod's gradient, Adam would undo any factor on a rare tensor's, and statistics that fit the agreed weights need a pass through those. That is reasoning, and was not built.

So the lead now watches for each, and a job that shows one goes back to sums. The limits were set by argument before any of the three scripts ran, and were not changed after.

| reading | limit | the most in 17 seen models |
| --- | --- | --- |
| the share of the gradient that the pods' clips weigh otherwise than one clip would | 0.25 | 0.08 |
| wakings of a tensor that is idle in over a tenth of the steps | 4 | 1 |
| the swing of a batch's mean, as a share of the variance | 0.5 | 0.009 |

Those are the first 100 steps of real training on two emulated pods, at one seed. All 17 stream on.

A model just under a limit keeps whatever harm it has there. Each launch, and each new lead, judges anew, and so may stream for a few dozen steps again. Only the lead's pod is watched for idle tensors and statistics.

Cost: such a job sends 16 bits, packed, for 0.35. The watching was not timed.

Tests: `test_a_clip_that_binds_on_rare_samples_ends_streaming` and the two after it.

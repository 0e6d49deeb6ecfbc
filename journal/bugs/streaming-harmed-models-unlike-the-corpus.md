# Streaming harmed models that clip rare samples, leave tensors idle or have touchy statistics

Ids: numerics/4, numerics/5, numerics/7. State: fixed, as such jobs stop streaming.

A model found these, testing from outside with `tolerance=0.02`. A clipped classifier with one heavy positive in 100 ended 22% above DDP. A model of 24 task heads ended 9% above, and 2.5% if idle heads got zeros. BatchNorm behind inputs of 1013 ± 1 ended up to 8% above.

A pod clips, steps and normalises before it hears the others. Exchanging a norm or a list of used tensors first would add a trip to every step, and would not cure them:
a script's own clip sees only its pod's gradient, Adam would undo any factor on a rare tensor's, and statistics that fit the agreed weights need a pass through those. That is reasoning, and was not built.

So the lead now watches for each, and a job that shows one goes back to sums. The limits were set by argument before any of the three scripts ran.
The clip's was a quarter at first, and missed two of the finder's three seeds, which read 0.24. It is now half as much again as the corpus's most, so that script is no independent judge of it.
With other clips and seeds, the same model ended 5.0% high where it read 0.16, and from 1.5% low to 1.5% high where it read 0.10 to 0.13 (emulated).

| reading | limit | the most in 17 seen models |
| --- | --- | --- |
| the share of the gradient that the pods' clips weigh otherwise than one clip would | 0.125 | 0.08 |
| wakings of a tensor that is idle in over a tenth of the steps | 4 | 1 |
| the swing of a batch's mean, as a share of the variance | 0.5 | 0.009 |

Those are the first 100 steps of real training on two emulated pods, at one seed. All 17 stream on.

Live, at the finder's three seeds, the classifier now ends 0.4 to 0.7% below DDP. The heads end 1.2 to 1.5% above, after 13 to 17 streamed steps.

A model just under a limit keeps whatever harm it has there. The controller keeps a doubt for later launches of the same recipe. Only the lead's pod is watched for idle tensors and statistics.

Cost: such a job sends 16 bits, packed, for 0.35. The watching was not timed.

Tests: `test_a_clip_that_binds_on_rare_samples_ends_streaming` and the two after it.

# One pod's tally was taken for the job's

Ids: mirror/3, mirror/4, mirror/5, mirror/6 and mirror/9. State: fixed. A model found them, testing from outside.

In a mirrored or rested step only one pod's workers add to the tally, and each stands for several ranks. Its readers counted workers as batches, and took agreement in one pod for agreement in all.

| how it showed | cause | fix | cost |
| --- | --- | --- | --- |
| A resting job trained on half of its data, and saved that | Only a tally compared the ranks' data, and none had both pods | Each rank tells the roll call a digest of its data and order as the job began. If those differ, no pod rests, and the plain sum refuses the data | None |
| Weights under which every loss is NaN were saved, and sound ones were refused | "One worker alone met it" counted lanes | The tally counts sound and spoiled shares of the batch, whoever computed them. That holds for a summed step with absent ranks too. A mirrored step names the rank whose batch it was | 8 bytes a step |
| A replacement with another sampler seed was taken in | A tally of one worker never showed the order to be shared | A worker that has dealt a whole step from its own order takes that for the job's, until a tally says otherwise | None |
| A target that the last evaluation met ended as `missed` | The last, empty round was mirrored, and no later step could carry a follower's word | That round is done again as a plain sum | One sum at 32 bits at the end of a mirrored job with a held-out target |
| With BatchNorm, one kill ended mirroring | A pod offered the buffers of its lowest rank, whose lane may lack place 0 | Offers are ranked by the place that they are of | None |

The first fix of the last report had every mirrored step of a job with a held-out target done again, and its test looked only at the outcome. A tester found 39 aborts in 40 steps (core3/1).

The first design for rest made a job's first step a plain sum. That costs a whole gradient on the very links for which rest exists, and runs a resting rank's loop once. The roll call costs nothing.

The other readers were read too. `more`, the sums and the sketches are of the whole batch. A follower whose buffers, moments or data differ gets another sum, which ends mirroring within two steps, and the plain sum then refuses it. So a mirrored job whose ranks hold different data still applies two steps before its refusal.

Tests: `tests/pytorch/test_one_pods_tally.py`.

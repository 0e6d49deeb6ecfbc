# Streaming costs some models two percent, and each restart a little more

Ids: K3, K4, K17. State: fixed, but open for `student` under a pin. A job with a tolerance now [sums while its loss falls steeply](../rehearsals.md), as `student`'s always does.

The models that measured streaming found it. `resnet` ended 1.8 ± 0.4% above exact training on two pods, `ctc-speech` 3.2% on four, and each restart added about 0.25%.

A job with a budget [no longer streams unasked](lossy-settings-without-the-owners-word.md), and a checkpoint now [holds all pods' weights](streamed-samples-counted-twice-or-never.md). For a job that
asks, the harm of few bits is unchanged, and these models were not measured again. In 0.4.0 a checkpoint held one pod's optimizer state.
Averaging them at each settling was tried, on two emulated pods in real training: a classifier of 22k weights, 300 steps at 0.35 bits, five restarts, six seeds.

| held-out loss, over that with each pod's own state | AdamW | SGD with momentum |
| --- | --- | --- |
| one pod's state | +0.25 ± 0.02% | +0.25 ± 0.04% |
| their mean, sent in bfloat16 | +0.03 ± 0.01% | -0.01 ± 0.02% |

So a restart costs about 0.05%, and the mean would mend that. But it takes Adam's settling from 4 bits a value to 36. A signal's save settles only if that fits a fifth of its grace, and otherwise loses whole pods' progress, so it was not kept.

A checkpoint now [holds every pod's optimizer](../pod-state.md).

Most of `ctc-speech`'s harm comes from [separate optimizers](../streamed-factors.md#the-harm-to-ctc-speech-is-not-the-coders), and not from few bits. [A ramp of the match](../separate-adams.md) has since removed most of that in the mean.

**Two tables (K3) show no bias.** At 24 new seeds on two emulated pods, streaming ended 0.2 ± 0.8% above exact training. Single runs had a deviation of 3.7%, and the worst was 8.5% high.
Exact training with another shuffle had a deviation of 6.7%, and its worst was 13% high. The headline fleet (K4) was not run again.

**`student` does.** At eight seeds it ends 2.9 ± 0.4% high, and 1.0 ± 0.3% under 0.5.0, where 5.2% is allowed. At 8 bits on time it ends 0.2% high, so the coder does the harm.
Its match rises through the run while Adam still remembers its first gradients. So 0.5.0 hid that harm by [steps that were longer than the owner's](a-switch-changed-the-length-of-adams-steps.md), which must not come back.

| percent high | just before 1ef7633e | from then on |
| --- | --- | --- |
| factors at half of 0.35 bits, as above; two seeds | 0.8 | 2.6 |
| a pin at 0.35 bits, which sends blocks; four seeds, ± 0.2 | 0.2 | 1.7 |

That commit gave Adam a sum's units. The match grows from 1.05 to 1.37, and **exact training with its rate raised by as much ends 3.2 and 2.6% lower**, at those two seeds. That is more than the whole rise.
No better second moment would cure it: given the exact run's at every step, a pinned run ended at 2.0, for 2.4. A match that follows sooner gained 0.4 ± 0.3 at four seeds, and leaving out the ramp or the aim 0.2 or less at one.

These were tried, at four seeds, and none was kept:

| | percent high |
| --- | --- |
| factors at the setting's whole bits; and with no fewer as the rate falls | 2.4; 2.2 |
| blocks while noise is under a quarter of the gradient; and with half of those on time | 2.2; 1.9 |
| blocks throughout, for twice the bytes | 1.6 |

Expected to fail: `test_a_stiff_model_keeps_its_pace_under_a_pin`, which takes only the first 100 steps.

Tests: `test_a_stiff_model_ends_as_near_to_exact_training_as_in_0_5`; `test_a_restart_keeps_what_every_pods_momentum_holds` and the one after it.

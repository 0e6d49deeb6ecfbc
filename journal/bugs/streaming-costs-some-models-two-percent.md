# Streaming costs some models two percent, and each restart a little more

Ids: K17. State: the restarts are fixed; the harm of few bits stays.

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

Tests: `test_a_restart_keeps_what_every_pods_momentum_holds` and the one after it.

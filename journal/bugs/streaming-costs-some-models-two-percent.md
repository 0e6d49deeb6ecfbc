# Streaming costs some models two percent, and each restart a little more

Ids: K17. State: partly fixed.

The models that measured streaming found it. `resnet` ended 1.8 ± 0.4% above exact training on two pods, `ctc-speech` 3.2% on four, and each restart added about 0.25%.

A job with a budget [no longer streams unasked](lossy-settings-without-the-owners-word.md), and a checkpoint now [holds all pods' weights](streamed-samples-counted-twice-or-never.md). For a job that
asks, the harm of few bits is unchanged, and these models were not measured again. A checkpoint still holds one pod's optimizer state. Keeping each pod's would make it several times larger, and would not serve a
resume on other pods. Averaging them would send every value of the state over the spine. Neither was built.

Test: `test_a_restart_keeps_what_every_pods_momentum_holds`, which is expected to fail.

# Streamed samples counted twice, or never

Ids: K11, K12, K13, record/6, loops/7. State: fixed.

Models found these, by reading and by testing from outside, with a weight for each sample. After a restart one sample had counted twice and one never. A pause of one pod lost a sample.
A resume at another size lost half of an aborted step.

There were three causes, which 0.4.0 mended in part.

- A checkpoint held one pod's own weights for all, unless settling was cheap. Pods now always settle for a periodic checkpoint, and whenever their shares change. A save that has no
  time holds the agreed weights plus one pod's distance at its share, so nothing is there twice.
- A pod that came back took another's state, and dropped its distance. The others now note the last step that they landed with it. It keeps aside what it had not landed by then, and
  the settling on its return lands that at its old share.
- An aborted step's update stayed in the weights, and the state named its micro-batches, which other workers cut differently. A worker now keeps the weights from before its update,
  and settles or saves those. The step is done anew. So it does with [the optimizer's state](an-optimizer-counts-an-aborted-step-twice.md).

A distance was still lost with its pod's last worker, in a save with no time to settle, and at times after a cut. Now [the job goes back to a checkpoint](../pod-state.md) if a pod is lost, and
pods that cannot settle each stash their own state. That replaces the unsettled save and the returning pod's debt.

The audit had excused begun samples as spent, and one pod's weights in any checkpoint (part of K49). Without those excuses, one run of 2,695 streamed rounds and 169 faults on one machine broke none
of its promises about streaming. Its checks of the ledger and of grants were void in that run, which had no `etcdctl`.

Cost: about eleven steps' link time for each checkpoint and each change of shares; one more copy of the weights; an optional field in a checkpoint.

Tests: `tests/pytorch/test_aborted_updates.py`, `test_pods_settle_for_a_checkpoint_whatever_that_costs`. `tests/lab/explorer/test_pod_state.py` and `test_while_streaming_only_a_pods_last_worker_costs_any_step` cover a lost pod.

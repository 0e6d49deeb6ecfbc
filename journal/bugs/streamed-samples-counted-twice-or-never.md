# Streamed samples counted twice, or never

Ids: K11, K12, K13, record/6, loops/7. State: partly fixed, but for what no living worker holds.

Models found these, by reading and by testing from outside, with a weight for each sample. After a restart one sample had counted twice and one never. A pause of one pod lost a sample.
A resume at another size lost half of an aborted step.

There were three causes.

- A checkpoint held one pod's own weights for all, unless settling was cheap. Pods now always settle for a periodic checkpoint, and whenever their shares change. A save that has no
  time holds the agreed weights plus one pod's distance at its share, so nothing is there twice.
- A pod that came back took another's state, and dropped its distance. The others now note the last step that they landed with it. It keeps aside what it had not landed by then, and
  the settling on its return lands that at its old share.
- An aborted step's update stayed in the weights, and the state named its micro-batches, which other workers cut differently. A worker now keeps the weights from before its update,
  and settles or saves those. The step is done anew. So it does with [the optimizer's state](an-optimizer-counts-an-aborted-step-twice.md).

A distance mixes many steps and lives only in its pod, so it is lost with the pod's last worker, or in a save with no time to settle. So is that of a pod which was cut off and landed a step
that the others did not, or which is back only after the job has stopped streaming. Each is logged, and counted in `job.progress.dropped_distances`. `status` and `explain` show that count as of the last step, so a loss in a save shows once the next launch has taken one. An older checkpoint that names spent
micro-batches is read as before, and so is exact only at its own size.

No fix is possible for a killed pod while the job streams. Its distance is just what the link has had no time to carry, and a copy elsewhere at each step would be a settling at each step. Nor can its samples be done
again: part of each has landed already, and would count twice.

The audit had excused begun samples as spent, and one pod's weights in any checkpoint (part of K49). Without those excuses, one run of 2,695 streamed rounds and 169 faults on one machine broke none
of its promises about streaming. Its checks of the ledger and of grants were void in that run, which had no `etcdctl`.

Cost: about eleven steps' link time for each checkpoint and each change of shares; one more copy of the weights; an optional field in a checkpoint.

Tests: `tests/pytorch/test_aborted_updates.py`, `test_pods_settle_for_a_checkpoint_whatever_that_costs`. `test_what_a_pod_had_not_landed_is_not_lost` is expected to fail.

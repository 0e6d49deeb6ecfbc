# A streaming pod's state is kept, or the job goes back

## The problem

Each streaming pod alone holds two things: its distance from the agreed weights, and its optimizer's state. In 0.4.0 a pod's distance was lost with its last worker, or in a save with no time to settle, and a
checkpoint held one pod's optimizer for all. Samples then counted for less than once. We had written that no fix was possible, which overlooked that steps can be done again.

## Options

| for | option | result |
| --- | --- | --- |
| a distance | copy it to another pod at every step | that is a settling at every step: 4 bits a value for 0.35 |
| | keep it as a debt that a returning pod pays | 0.4.0 did so. It served only a pod that was paused, and lost that pod's optimizer. Deleted |
| | **go back to a checkpoint** | chosen. A silent pod is first waited for, as long as going back would cost on average, and at most 60 s |
| a save with no time to settle | save one pod's distance | 0.4.0 did so, and lost the others' |
| | **each pod stashes its own** | chosen. The store takes only settled weights |
| the optimizers | one pod's for all | +0.25% of held-out loss after five restarts (real training, emulated pods) |
| | average them at each settling | +0.03%, but Adam's settling takes 36 bits a value for 4 |
| | **each pod uploads its own as a shard** | chosen. On other pods, or to sum, a stock optimizer's states are averaged as they load |

## Cost

A checkpoint holds one optimizer's state for each pod, and those shards cross the spine under the grant. A pod of one worker now costs steps at every kill. Neither has been timed.

## What failed

- A stash first held only the hash of the agreed weights. Two workers of a pod could then stash different own weights, and every relaunch failed on them, for ever. A stash now holds both hashes.
- A job that went back during its last settling loaded the checkpoint inside the last `commit`, which then returned `applied`. The script's objects counted 9 steps of 8. That `commit` now returns before the load.

A script's own write to the weights still replaces what the pods had not landed. The log and `job.progress.dropped_distances` count that.

Tests: `tests/lab/explorer/test_pod_state.py`, `tests/pytorch/test_aborted_updates.py` and `tests/pytorch/test_cut_settlings.py`.

# A job read `reached` with a model that nobody had judged

Ids: lossy/1, lossy/5, clients/3, K10. State: fixed, but for the two cases at the end.

Models found these from outside. A job with only a held-out target ended 30 to 36% above it, and one under Accelerate 7 to 17%.

The job kept the judged weights only if they were an average. The rule is now the same for all: the step that carries the claim is applied as before, the model gets the judged weights and buffers back, and the latest weights are kept
beside them, so a relaunch towards a lower target loses no step. That holds for summed steps and plain DDP too, where a stock script would have left its loop with the judged model.

| what came between the judgement and the end | what is done |
| --- | --- |
| a streamed step with no average, or a summed one | the weights from before it are kept |
| a settling, for a checkpoint or to unite | only the judging rank knows of its claim yet, so all set the shown weights aside, in the copy that an average would use |
| a save with no settling, and a relaunch | the load keeps the saved model beside the one that the distances land on |
| a mirrored step, which does not carry other pods' claims | while such a set is kept, the step is done again as a plain sum |
| Accelerate handed out a step's first batch, and with it the pod's own weights | a streamed step now begins at the first forward pass that needs a gradient. If a pass calls no module, a job whose script judges stops streaming |

The opposite mistake was K10. An average that began in the job's last step held only what had landed in time, and the settling did not move it. Such an average is now dropped.

## Cost

A checkpoint of a job that has reached its target holds one more copy of the trained weights, and so does each of a streaming job whose script judges. Each worker holds that copy after its last summed step.
A move from streaming to mirroring costs one aborted step and one plain sum.

## Not chosen

Skipping the last update needs no copy. But scripts would meet a `skipped` step with no loss, where the manual says that all take one more.

## Still open

- If only a rank outside the lead's pod judges while the job mirrors, the lead is up to two steps further on. The job ends with weights from that much later. It would take a copy at every step, or a round that sends the judged weights.
- A job with sharded weights or a sharded optimizer ends one step after the judged model, as no slice of a checkpoint can hold a second set.

Tests: `tests/pytorch/test_judged_model.py`.

# Pods leave streaming with the mean of their optimizers

## The problem

When pods went back to one model, all took one pod's optimizer. A pod's momentum has √P times the noise of the pods' mean. While P pods stream, that cancels. The second moment is matched to the mean, so nothing
damps one pod's noise, and momentum applies it for ten steps. A study of the tolerance's worst runs found them within 0.7% of exact training while they streamed, and 26% high one exact step after they had left.

## Options

| option | result |
| --- | --- |
| no momentum after uniting | `soft-labels-hotter` ended 2.9 and 1.6% high, for 9.5 and 8.5 (the study, emulated pods) |
| the mean second moment alone | no change |
| send bfloat16 momenta with the last settling | 0.2 and 0.3%, for only 2 bytes a value. Not built: pods also unite with no settling just before, as after a checkpoint and a fault, and a settling that is cut short leaves some pods with the mean and some without |
| every worker fetches all pods' optimizers, as at a resume | not built: each worker would make the mean in its own memory, which is two copies of the weights |
| **the worker whose state all take first takes the mean** | chosen. It calls the resume's `mean_of`, on one part of the parameters at a time |

That worker leaves its own optimizer alone, and puts the mean only in the shards that it hands out. So a fault finds each worker either apart or united, and the next generation knows both states already.
It writes those shards straight to its machine's shared memory, where it used to hold them twice.

## Cost

Each other pod sends its optimizer across the spine once, by a gateway and under the grant. For Adam that is 8 bytes a value, before the 12 that it gets back. So on two pods, uniting takes about 1.7 times as many bytes, by count.
The simulator does not charge for them. An optimizer that is not PyTorch's still takes one pod's state, as at a resume.

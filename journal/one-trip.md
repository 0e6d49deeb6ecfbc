# One trip for a summed step

## The problem

Between two summed steps the spine was crossed twice in a row: payloads and a vote one way, the lead's verdict back. With more than
two pods it was four times. On a shared spine a crossing waits in every queue, so trips count for more than a small step's bytes.
A pod that commits by itself cannot take part in a redo, and at 32 bits its next backward pass overwrites what it sent.

## Options

Only the first was built.

| option | why, or why not |
| --- | --- |
| **Payloads are parcels, and attempts are each pod's own** | streaming's `Crossing` already keeps, resends and counts parcels once. A payload depends only on the step, so a redo gives the same bytes |
| attempts stay the job's, and a pod that has committed replays its payloads under the new stamp | the same memory, and a second way to resend |
| a new generation if a link breaks between two pods' commits | it needs a controller, and a job must train on without one |
| the verdict hides behind the update and the next forward pass | a round trip can be longer than those |
| with more than two pods, all send to all | one trip and not two, but half as many bytes again on three pods, and twice as many on four |

A pod still votes on holding the result, as its own frames are not kept. So each worker has two `Round`s, one of which is cut off at
the heads. A gateway holds up to three payloads' worth, so large ones still take the lead's verdict, which the opening and closing
rounds need anyway.

A ballot leaves once the pod's payloads have, and not with its gradient. On a slow link the lead would otherwise fix the next
configuration a whole crossing earlier, and every switch would come a step late.

At 32 bits a pod of one sends the gradient itself. Copying it to send again cost 1 to 1.7 ms of `lion-lm`'s 38. Instead a small gradient and its
sum now change places after each step: only the next sum overwrites it, and that takes every pod's next payload.

## What it gains

Live training of `resnet` between two machines with a round trip of 100 ms, in mean ms a step of the slower worker, for three runs.
On loopback the two ways [take the same time](step.md#a-native-loop).

| | two trips | one |
| --- | --- | --- |
| 32 bits | 274, 293, 294 | 246, 279, 254 |
| 4 bits | 176, 198, 204 | 157, 152, 170 |

Rank 0's own means fell by 36 to 64 ms, of the 50 that a trip takes.

## What had to change with it

A pod can now be a step ahead of the lead, or behind it, when a step of two trips begins. The first prototype probably hung on that.

- A child's early objection must be kept, like its early vote, and so must the lead's early abort.
- A frame of a later step no longer proves that this step's attempts are over.
- An abort must not drop parcels that wait in the same outbox.
- After a worker is lost, the lead's decision no longer shows that the step committed, so survivors do not wait for it.

## Evidence

`tests/worker/test_one_trip.py` holds all that real sockets send between pods, and lets it across when nothing else can happen. It
counts 1 trip a step for two pods and 2 for four, against 2 and 4 before.

The exhaustive model has steps of one and two trips in each order: 1.6 million states with no breach. Of 6,000 random schedules, with
218,000 workers' attempts in one trip and 3,540 redone by one pod, two failed. One was a false alarm: a pod with no micro-batch committed in
the instant that it had applied the step before. The other hung before any round, on a roll call that a signalled worker had left
unanswered, and is fixed. Six broken builds of this protocol are caught.

# Streaming in the product

**Problem.** Summing gradients at under 4 bits harms some models, and local steps harm more. So an ordinary job waited for the
spine, and took nine times its compute. [The research](streaming-research.md) found an exchange that is mild on every model
tried, and [the coder](streaming-coder.md) is on a page of its own. This one is about the protocol and the script's view.

[Local steps](local-steps.md) are deleted. Their last commit is f41ea56.

## One trip, and no verdict

A summed round sends a vote up to the lead and a verdict back, and both queue behind other jobs' bytes. A streaming pod has
already taken its step when it sends, so there is nothing for a verdict to refuse. Its pieces and its ballot are therefore
parcels that never change, and every worker that holds a step's parcels derives the same commit. The lead's ballot carries
the next step's configuration. A lost link is mended by sending again, so a crossing has no aborts and no attempts.

The price is that a fault can leave one pod a step ahead. The next generation starts from the newest state, and a pod that is
behind takes the agreed weights. A worker that holds every ballot waits up to a second to land the step first, which makes
that rare. The explorer has eight broken builds for these rules, and catches each.

Votes could land late too, which would hide the last half round trip. Then `loss`, the data position and `stop()` would lag by
a step, as they did under local steps. We kept the script's view exact.

## Which weights the script sees

| option | why not, or why |
| --- | --- |
| the pod's own | ranks that evaluate or decide by themselves would disagree |
| settle before each evaluation | a script's own loop does not say when it evaluates, and a settling costs as much as 11 steps |
| **the agreed weights, whole on every worker** | one more copy than sharding them; no bytes, and no call to make |

The agreed weights trail the pods' mean, so we expected them to be worse. At the end of an annealed run they are not
(emulated, 0.3 bits, one seed):

| held-out loss | agreed | mean of the pods |
| --- | --- | --- |
| lion-lm | 2.4070 | 2.4078 |
| lstm-words | 4.10 | 4.21 |
| ratings | 0.7975 | 0.7965 |

At a constant rate they are about 1% above the mean's. They live in the parameters' first memory, so views that a script took
long ago stay right, and a step only points each parameter at the pod's own. As every worker holds them, a lost worker
takes no shard with it.

A script's write between steps shows in the hash that the vote needs anyway. It would be undone by the next landing, so the
job goes back to one model. That is a new generation, which already knows how to hand a whole state over.

## Bits that yield

The first rule timed only a pod's own crossing. On a shared spine that is short, and the step is held up by the queue in front
of it. So a ballot now carries its sender's clock, and the delay above the least seen counts as queue.

Live, on a model that sleeps in place of computing, with 0.35 bits split, and loads of 70 to 95%. The figure is the wait for
the spine over a step's own time. The machine was shared, and the runs are single.

| | fixed bits | yielding |
| --- | --- | --- |
| one job on its own share | 0.22, 0.26 | 0.28, 0.28 |
| eight jobs on one spine | 0.23 to 0.25 | 0.23 to 0.26 |

That shows no gain. The harmonic mean of that link's capacity is 0.27 bits, under the setting's, so the credit is soon spent.
Worked out on paper for the same loads, yielding takes the time from 1.33 of compute to 1.23.

# Local steps

[Streaming](streaming.md) replaced this design. Its last commit is f41ea56.

## The problem

Streaming DiLoCo reached our benchmark's targets in about 0.8 of our time. Its steps never wait for the spine, while each
of ours waited for a crossing and for two votes in the same queue. Applying gradients a step late had already failed
([lookahead](lookahead.md)). So pods must step by themselves, and the question is how they come together again.

## What was tried

Real training at each workload's own budget and schedule, with the pods emulated: `benchmarks/local_designs.py` in commit
41560cb, one seed. Figures are the final held-out loss above exact training's, in percent. Rounds have 8 steps at 32 bits with no
lookahead, unless a row says otherwise. "Late" is how many steps after sending a pod takes up the mean. "Pull" is the share that
it then gives up of the distance from the mean that it had when it sent. Empty cells were not run.

| 2 pods | deep-lm | lion-lm | muon-lm | lstm-words | clicks | ratings | resnet | student |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plain averaging, waiting for it | 1.5 | 0.9 | 0.6 | 1.0 | 2.5 | 6.6 | 14 | 3.6 |
| 8 late, pull 1: the usual correction | 10.6 | 2.3 | 5.6 | 2.1 | 3.3 | 9.1 | 51 | 71 |
| **8 late, pull 0.5** | 5.3 | 2.2 | 4.4 | 1.7 | 2.7 | 10.6 | 42 | 9.1 |
| 2 late, pull 0.5 | 2.6 | 1.4 | 3.1 | 1.5 | | 8.7 | | 5.3 |
| **2 late, pull 1** | 1.9 | 0.9 | 1.6 | 1.4 | | 7.2 | | 7.3 |
| 4 fragments, each 2 late, pull 1 | | 0.6 | 1.6 | 1.4 | 1.7 | 7.1 | 14 | 7.3 |
| the same with DiLoCo's mixing and outer momentum 0.6 | | 3.9 | 3.6 | 0.5 | 1.4 | 6.5 | 21 | 7.5 |
| rounds of 4, 4 late, pull 0.5 | 2.1 | 1.3 | 2.1 | 1.3 | 3.2 | 7.9 | 24 | 20 |
| rounds of 16, 4 late, pull 1 | 4.1 | 2.1 | 3.8 | 1.7 | | 9.0 | | 7.7 |
| rounds of 16, 16 late, pull 0.5 | 6.7 | 3.1 | 7.5 | 1.9 | | 15.9 | | 6.6 |
| *8 late, pull 0.5, and:* | | | | | | | | |
| the lookahead | -0.5 | 2.2 | 4.4 | 1.7 | 2.7 | 9.8 | 42 | 27 |
| 1 bit | 4.7 | 1.7 | 4.9 | 2.2 | 4.4 | 15.6 | 48 | 13 |
| the pods' rate times √pods | 5.5 | 4.8 | 5.6 | 1.9 | 3.2 | 9.9 | 47 | 2.6 |
| the mean times √pods | 7.2 | 3.9 | 4.6 | 1.3 | | 8.5 | | 9.7 |
| the mean stretched to the pods' own length | 10.0 | 3.4 | 6.6 | 1.0 | 2.7 | 8.0 | 31 | 6.5 |
| outer momentum 0.5 | 8.6 | 6.3 | 5.3 | 0.8 | 2.1 | 8.2 | | 8.7 |
| optimizer state averaged each round, at once | 1.8 | 1.1 | 1.2 | 1.7 | | 5.2 | | 10 |

| 4 pods / 8 pods | lion-lm | muon-lm | lstm-words | ratings | student |
| --- | --- | --- | --- | --- | --- |
| plain averaging, waiting for it | 3.3 / | 3.0 / 7.9 | 2.8 / 5.1 | 31 / 77 | 8.7 / 16 |
| 8 late, pull 1 | | / 18.5 | / 7.3 | / 84 | / 78 |
| 8 late, pull 0.5 | 6.0 / | 11.1 / 21.4 | 4.2 / 6.9 | 40 / 90 | 18 / 31 |
| 4 fragments, each 2 late, pull 1 | 3.6 / | 4.6 / 9.5 | 3.2 / 5.7 | 32 / 78 | 13 / 21 |

The job's batch is the same however many pods share it, so each pod's is tiny at 8. Exact `resnet` normalises over the whole
batch here, which flatters it.

## What we chose

**Staleness is what costs**, so a pod takes up the mean at its first step after the verdict. Our first version waited for the
round's end, so that a seed would give one result. That cost two to three times as much on the transformers.

**The usual correction swings.** In a steep direction a pod's steps have undone its distance by the time the mean arrives. Giving
it up again throws the pod to the other side, round after round. Half a pull is stable whatever the curvature, and a whole one is
better when steps remain to damp it. So the pull is 1 - late / 2H. All pods use the mean lateness of an earlier round: with pulls of
their own, their changes would not count alike. What is not pulled is sent again with the codec's error in it, so the codec keeps
only the pull's share of its residual.

**No fragments.** They do no better than a whole exchange that is as late. They would let it be that early on a quarter of the
bandwidth, but so does a lower rung, and each fragment would need a verdict of its own through the spine's queue.

**No outer optimizer, and no larger rate.** With Adam the averaged step is shorter than the exact one, so we expected a factor to
help. Each form helped some models and hurt others by as much.

**Optimizer state stays in the pod.** Averaging it helps most of all, but we tried that only without delay and in fp32, which
nothing could hide. It is the most promising thing left. Going back to ordinary steps sends the lead's state once.

**The lookahead follows the rung**, as in ordinary steps: it is worth 6 points on `deep-lm`, and costs 18 on `student`. These runs
had it at full reach from the first step.

## The protocol

A round's vote carries the round *before*, so it can go out at once. Voting on the round's own steps would leave two trips through
the queue exposed, and starting the next round ahead of the commit would run steps under a version that nobody has announced.

A checkpoint could simply be one pod's present state. That loses what other pods have not yet sent, with no way to do it again, so
it is the agreed state. A step that one pod skips first read as skipped there. Scripts count applied steps and set their rate by
that, so the pods' rates differed for good after an epoch whose last batches reached only some of them.

## What the product does

`python benchmarks/local_steps.py NAME --seed 1`: real training by the product's own step, with the pods emulated, at a seed that
chose nothing. Rounds have 8 steps; figures are again percent above exact training. Empty cells were not run.

| | lion-lm | muon-lm | lstm-words | ratings | student |
| --- | --- | --- | --- | --- | --- |
| 2 pods, 4 bits, 2 late | 1.4 | 1.1 | 1.3 | 8.1 | 6.7 |
| 2 pods, 4 bits, 8 late | 3.0 | 5.4 | 1.6 | 11.7 | 6.9 |
| 2 pods, 1 bit, 2 late | 3.1 | 2.6 | 1.7 | 9.1 | 4.2 |
| 4 pods, 4 bits, 2 late | 4.1 | 5.3 | 3.4 | 32 | 13 |
| 8 pods, 4 bits, 2 late | | | | | 21 |

So only the language models, on two pods and with a quick crossing, stay within 2%.

**Time.** Live training, `benchmarks/step.py alone 1 1:8 --workers 4 --threads 2`: two pods, each a virtual machine with 8 AMD EPYC
cores, joined at 100 Mb/s with 200 ms for a round trip. Seconds a step for each seed, run in turn. `alone` is the slower machine's;
machines differed by up to a third.

| gradient; tokens a worker | `alone` | 1 bit | 1 bit, 8 local steps |
| --- | --- | --- | --- |
| 15 MB; 512 | 0.21, 0.22, 0.21 | 0.62, 0.58, 0.62 | 0.28, 0.50, 0.30 |
| 93 MB; 1,024 | 2.54, 2.70 | 3.88, 4.00 | 3.62, 3.59 |

That is 1.3 to 1.5 times compute alone, and once 2.3, where we had hoped for 1.1. In that run the lead's own pod took 1.6 times as long to compute as in the
others, and waited for nothing. The faster pod's own parts of the larger model's step come to 1.06 and 1.16 times its `alone`; we did not record
the slower pod's. Workers use every core here, so the sum inside the pod and the coding take their time from the compute. Summing a pod at
32, 16 or 8 bits made no difference over loopback; 16 is a guess for real links.

## A round

1. Each pod sends how far its weights are from the **agreed weights**, which are the same everywhere.
2. It takes H steps. Each is summed and voted on inside the pod alone, at 16 bits unless the rung is 32.
3. The lead commits the round as soon as the changes have crossed. At its next step, each pod moves toward
   where the mean of the pods was when they sent: all the way if crossings are quick, and [halfway](local-steps.md) if they take the whole round.
4. At the round's end, the agreed weights move by the mean change. Each pod counts by its share of the micro-batches.

A round in which no pod takes a step **settles** the job: all then hold the agreed weights. That happens at the end of
each epoch and of the job, and costs one crossing that nothing hides. Going back to H = 1 settles it too, and then
gives all workers the lead's optimizer state, at 16 bits unless the rung is 32. For Adam that is as many bytes as a gradient
in fp32. Small parts of `state` that were equal on all ranks at first go with it. Such rounds have `updates` in their
measurement, and replay and the simulator leave them out.

A worker holds three more copies of the trained weights. Step 3 depends on the network, so two runs from one seed differ.

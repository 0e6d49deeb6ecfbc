# A step of 375M values on separate machines

## The question

[On one machine](large-step-passes.md#375m-values-on-32-workers), 32 workers took 4.6 times their roofline, but they shared one memory bus and one kernel.
Only separate machines can say what the hop between a pod's machines costs, whether gateways that all sit on a pod's first machine are the limit, and how long
a step stalls when a machine loses power. Four machines of 8 cores are the fewest that hold 32 workers in two pods with such a hop.

A second question needs 256 workers with a core and a model each, which no one machine holds: whether such a job can switch among summed, mirrored and streamed
steps under load and faults, and end with equal weights.

## The roofline

This was fixed before the first run. `benchmarks/large_step_limits.py` measures each speed just before the job, on all hosts at once. The roofline is the longest of four times.

| limit | what is counted for each value | at what speed |
| --- | --- | --- |
| memory | on each worker, 12 bytes, or 24 for a mirrored step's two passes in fp32; on each machine, 52 summed, 60 mirrored and 80 streamed | a core's, while all add arrays |
| the spine | 10.5 bits if packed, which is the entropy; none if mirrored; the pin's bits if streamed | sealed TCP between the pods, both ways |
| a host's link | its even share of those, and the pod's sum: 16 bits, 32 if mirrored and 8 if streamed | plain TCP to its neighbour, both ways |
| processors | the passes over memory, and the processor time that plain TCP takes for the link's bytes | spread over all of a host's cores |

Packing, coding and the synthetic backward pass count only for their bytes.

The first probe of a link ran for 3 s under the kernel's default congestion control, and waited for its last connection. A mirrored step then beat its "roofline" by a third.
The probe now tunes its sockets as cotune does, and takes the best of 1, 2, 4 and 8 connections. That can only shorten a roofline.

## Where the time goes

All figures are live training with a synthetic backward pass and AdamW. The four virtual machines had 8 AMD EPYC cores and 31 GiB each, in two pods. Their network is tunnelled through
those cores, and carried 0.13 to 0.29 GB/s each way from one probe to the next. So the link is the limit in every kind, and nothing here shows what a link of 100 Gb/s would.

```sh
python benchmarks/large_step.py 16 --parts --millions 375 --workers 8 --steps 11 --kill -1 8 --hosts A B C D --place I    # or 32:mirror, or 0.35:split --warm-up 8
```

Each kind ran once at this size, for four or five timed steps. The job chose to pack by itself. The streamed steps leave out a pin's opening, in which it sends more bits.

| seconds | step | memory | processors | spine | a host's link | over the roofline | over that at the best link seen | peak GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| packed, before, on other machines | 12.4 | 0.72 | 1.77 | 1.28 | 4.35 | 2.85 | | 22.5 |
| packed | 5.84 | 0.61 | 1.57 | 1.09 | 4.38 | 1.33 | 1.7 | 29.4 after the fault |
| mirrored | 10.5 | 1.09 | 2.42 | 0 | 9.53 | 1.11 | 2.0 | 28.8 |
| streamed | 3.69 | 0.71 | 1.06 | 0.04 | 1.57 | 2.35 | 2.8 | 29.0 |

Each cell below is when half, 90% and the last of the 32 workers had ended a phase, in seconds from the step's start.

| phase | packed, before | packed | mirrored | streamed |
| --- | --- | --- | --- | --- |
| passes | 1.2, 2.1, 2.6 | 1.1, 1.4, 1.7 | 1.8, 2.4, 2.8 | 1.0, 1.3, 1.4 |
| sums in the pod | 3.7, 7.8, 9.1 | 3.2, 4.3, 4.7 | 5.0, 7.3, 8.1 | 1.7, 2.1, 2.4 |
| swap over the spine | 7.6, 10.9, 11.6 | 3.8, 4.6, 4.7 | | |
| result to the pod | 9.3, 11.5, 11.7 | 4.6, 5.3, 5.4 | 7.3, 10.0, 10.2 | 2.1, 2.4, 2.4 |
| vote | 11.8, 11.8, 11.8 | 5.4, 5.4, 5.4 | 10.2, 10.2, 10.2 | 2.3, 2.4, 2.4 |
| the pod's update, and coding | | | | 3.1, 3.2, 3.3 |
| the other pod's pieces | | | | 3.3, 3.3, 3.3 |
| update or landing, and hash | 12.2, 12.5, 12.6 | 5.7, 5.8, 5.8 | 10.6, 10.6, 10.6 | 3.7, 3.7, 3.7 |

| % of a worker's core, over whole steps | packed, before | packed | mirrored | streamed |
| --- | --- | --- | --- | --- |
| computing | 17 | 25 | 21 | 47 |
| sockets and sealing | 3 | 4 | 2 | 4 |
| other programs, such as the tunnel | 16 | 21 | 16 | 13 |
| disk | 0 | 0 | 0 | 0 |
| idle | 64 | 51 | 61 | 37 |

| seconds in which a worker did not run, waiting for | packed, before | packed | mirrored | streamed |
| --- | --- | --- | --- | --- |
| the hop between its pod's machines | 4.0 | 2.4 | 5.2 | 0.9 |
| the spine | 3.2 | 0.7 | 0 | 0.1 |
| the last worker's vote | 2.0 | 0.9 | 3.2 | 0.3 |
| its neighbours' shards of the update | 0.1 | 0.1 | 0.1 | 0.4 |

**Why the last were last.** Before, they were on the second pod's second machine, whose chunks took an extra hop through the first. That one's cores also lost twice as much time to the tunnel. Afterwards the
last in the summed and mirrored steps waited for the fourth machine, where other programs took 30% of the cores against 10 to 20% elsewhere. The tail after 90% is 0.1 s or less by the step's end.

## What each change gained

Old and new took turns on those machines, with 100M values. Seconds a step, on the first host:

| change | without it | with it |
| --- | --- | --- |
| gateways on every machine, each for that machine's own chunks; packed | 1.52, 1.96, 1.76 | 1.39, 1.33, 1.51 |
| a worker merges only its shard's outliers, and many are compressed by Zstandard; streamed | 1.70, 1.55, 1.62 | 1.06, 1.08, 1.47 |
| the same, as a worker's processor time | 1.07, 0.99, 1.02 | 0.56, 0.62, 0.63 |

So the gateways explain about a fifth of a step, and not all of the fall from 12.4 s, which was on other machines. A pod now has four gateways, or as many more as give each machine the same number.
Zstandard made a part of 60 outliers in rows 69% larger than deflate did, so it is used from 4,096. Receiving a result straight into the shared sum saves a pass, and was not timed by itself.

The hash was a suspect, and takes 20 to 40 ms. Packing takes 0.2 s of a worker's core, and saves a third of the spine's bytes. Between two single machines the job did not choose it, though it was 18% faster.

## Memory was the hard limit

Eight streaming workers of 375M values needed about 80 GB a machine, by a run of 50M. Each made four copies of the weights for its first step, and more in each new generation. The first step now
borrows the summed steps' copy, and a machine that has lost no worker keeps its weights and optimizer where they are. Three smaller leaks showed only in a job that switched kinds:

- A generation's last attempt kept the machine's sum until Python's collector ran. Collecting at each start took 0.25 s, so the attempt lets go of it.
- The streaming coder kept four copies of the weights through all later summed steps.
- A pool kept buffers of every size until its generation ended. It now drops those idle for three rounds. At 50M values a worker's own memory after five pins fell from 1,233 to 909 MB, in one run each.

## A machine loses power

The fourth machine lost power after the timed steps. In each of these runs, the 24 workers that were left ended with one hash of all weights, and no step was done again.

| | values | the step of the fault, s | the last steps, s | peak GiB |
| --- | --- | --- | --- | --- |
| packed | 375M | 15.6 | 6.1 | 29.4 |
| mirrored | 280M | 15.9 | 5.6 | 25.8 |
| streamed | 280M | 12.4 | 3.9 | 28.6 |

**At 375M values the streamed job then ran out of memory.** The lost machine's micro-batches go to its neighbour, and a second micro-batch takes each worker half a copy more. Mirroring was not tried at that size, as a smaller run put it at 35 GiB.

## What the gateways send

This is a pod's bytes from its first write to its last swap, over what sealed TCP carries on the same cores. The backward pass and the sums share those cores and that time. The floors are 0.7 and 0.35.

| | 16 bits | packed |
| --- | --- | --- |
| one machine a pod, 100M values, two runs; GB/s | 0.16, 0.14 | 0.13, 0.12 |
| that, over the 0.23 GB/s that the mended probe later found on like machines | about 0.65 | about 0.55 |
| two machines a pod, whose own sum takes most of their links | not run | 0.24 |
| loopback, two busy Xeon cores a pod, where TCP carries 3.0 GB/s; three runs | 0.17, 0.14, 0.16 | 0.04, 0.05, 0.05 |

**On a quick link both floors are missed.** There the sockets take 0.13 s of a worker's 0.68, which is 0.8 GB/s a core against TCP's 1.6, and the rest of the window is other work. Packing takes 8.5 ns a value and unpacking 5,
in numpy and Zstandard, which is why a job never chooses it on such a link. One native pass for each is the next step.

## A checkpoint

`python benchmarks/large_checkpoint.py --weights-gb 1.5 --parts save periodic --every 40`, once, on five cores of a busy Xeon: saving 4.5 GB took 8.0 s, or 2.0 plain writes. A periodic snapshot stalled training for 5.5 s, or **1.2 s for each GB**, where the floor is 0.3. Nothing was changed there.

## 256 workers

`benchmarks/large_switches.py` ran on 32 such machines in two pods, and three small ones held the controller and the store. The spine was capped at 4 Gb/s, of which UDP tenants were offered 2.4. An operator's pin changed the kind every ten steps.
One machine lost power while the job mirrored, one was paused for 15 s while it summed, and one had its workers killed while it streamed. All came back. A host of the controller and the store lost power too.

With 110M values, the machines ran out of memory at step 59 of 70. That led to the pool's change. With that change and 80M values, the job ended in 453 s, with a peak of 19.1 GiB. Sizes between were not tried.

| steps | kind | s a step | the longest, and why | distance from plain PyTorch, over the weights' move |
| --- | --- | --- | --- | --- |
| 3 to 10 | 16 bits | 7.3 | 10.8 | 0.11% |
| 11 to 20 | mirrored | 7.6 | 15.7, as a machine rejoined | 0.13% |
| 21 to 30 | 16 bits | 4.3 | 20.3, the pause | 0.14% |
| 31 to 40 | streamed | 3.6 | 12.0, as a machine rejoined | 0.65% |
| 41 to 50 | mirrored | 4.8 | 27.6, as the pods went back to one model | 1.21% |
| 51 to 60 | streamed | 3.8 | 8.1 | 1.51% |
| 61 to 70 | 16 bits | 4.7 | 27.6, the same | 2.08% |

All 256 workers ended with one hash of all weights. The history's check compared 17,786 rounds of workers, and found no violation. The replay covers 64 weights of each tensor.

## What stands in the way

- A streamed step's update, coding and landing take 1.3 s after the pod's sum, and overlap with nothing. Every worker still unpacks all outliers.
- A mirrored pod sums in fp32, and only in the last of its passes, so its link idles for about the first second.
- Leaving streaming stalls a wide job for over 20 s, and is its peak of memory. Each worker keeps its own copy of all pieces and outliers, and a heap that grows by a few hundred MB through such switches.

# Where the time goes

Larkspur's fleet has 3,968 workers, and had trained live with at most about 130. A PyTorch worker that is forked after its imports takes 47 MB of its own, and 3% of a core
while its micro-batches sleep. So the fleet needs 190 GB and over 100 busy cores, and one machine of 32 cores cannot hold it. We asked what takes the time at that size, and what breaks.

**The fleet takes 1.75 times its limit, and 2.12 times its compute.** A quarter of the workers' time goes to computing the other pod's micro-batches, because the spine has no room for their gradients.
With a burst of arrivals and faults in every job it took over 7.6 times its limit, and now takes 2.31 times.

## How it was run

`benchmarks/full_size.py` plans the fleet, runs it and prints these tables. `fleet.py --out` and `larkspur.py --out` print the same tables for theirs.

- It is live training on 63 virtual computers of 8 cores. All 40 jobs have their full workers, and Larkspur's arrivals, micro-batch times and tenants. Their terms are dealt as in the mixed fleet, and all may mirror.
- A *machine* is eight workers that share memory. The 496 machines are dealt among 62 computers, so that a job's are spread widely. One more computer holds the spine, the tenants, three controllers and three store nodes.
- **Gradients and the spine are divided by 500,** to 3 MB and 200 Mb/s. The model is a perceptron. Micro-batches are padded with sleep, and each job has 100 s of them. It saves every 100 s.
- Handshakes, votes and each rank's own part of a checkpoint do not shrink, so they weigh 500 times too much. Links inside a pod are not shaped. They are tunnels, which carry about 0.23 GB/s for a computer. A round trip over the spine takes 2 ms.

**The limit** of a job is its micro-batches, and those that it must repeat as the spine cannot carry them. All that tenants left during the run goes to the steps that save most time for a byte,
at the fewest bits and the largest batch that their terms allow. Updates and sums inside a pod count as free, and so does a larger batch. That bounds the mean over the jobs, and not each job.

The shares come from each step's own timers, and add up to the time from a job's arrival to its end. The last three rows are the kernel's counts.

## The table

This is one run of b7ce13de. The labels are the owners' terms: `batch` may grow its batch, `coded` has `min_bits=2.7`, and `target` has only a held-out target.

40 jobs of 3,968 workers in all took 387 s, where the limit is 320 s. Tenants left 42.9 Mb/s.

| jobs |  | mean seconds | compute | limit | over the limit |
| --- | --- | --- | --- | --- | --- |
| batch | 8 | 236.3 | 94.6 | 94.6 | 2.50 |
| coded | 6 | 184.8 | 100.0 | 100.0 | 1.85 |
| exact | 14 | 248.8 | 100.0 | 159.5 | 1.56 |
| target | 6 | 137.6 | 90.8 | 90.8 | 1.52 |
| tolerance | 6 | 160.1 | 100.0 | 100.0 | 1.60 |
| all | 40 | 206.7 | 97.5 | 118.4 | 1.75 |

| 496 machines: seconds from the job's arrival until | half | 90% | last | this phase alone: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| its script has loaded | 0.4 | 0.7 | 1.3 | 0.4 | 0.7 | 1.3 |
| the lead has gathered all workers | 1.0 | 1.5 | 2.0 | 0.6 | 1.2 | 1.6 |
| the controller has admitted the job | 1.0 | 1.5 | 2.0 | 0.0 | 0.0 | 0.0 |
| it holds the first state | 1.4 | 2.0 | 2.7 | 0.3 | 0.5 | 0.8 |
| first step | 2.6 | 3.7 | 4.5 | 1.1 | 1.7 | 1.8 |
| last step | 198.1 | 248.3 | 271.7 | 196.2 | 244.8 | 270.0 |
| the last checkpoint is acknowledged | 199.4 | 252.0 | 272.1 | 2.1 | 3.6 | 4.9 |
| its loop has ended | 199.4 | 252.0 | 272.2 | 0.0 | 0.1 | 0.2 |
| the same, from the run's start | 251.1 | 325.5 | 387.4 |  |  |  |

|  | count | typical | slowest 1% | slowest |
| --- | --- | --- | --- | --- |
| a mirrored step, in seconds | 9344 | 0.50 | 1.51 | 2.84 |
| a mirrored step, over its own micro-batches | 9344 | 2.41 | 3.44 | 11.61 |
| a streamed step, in seconds | 3424 | 0.42 | 0.98 | 3.27 |
| a streamed step, over its own micro-batches | 3424 | 1.40 | 2.48 | 5.44 |
| a summed step, in seconds | 1643 | 0.55 | 1.81 | 3.96 |
| a summed step, over its own micro-batches | 1643 | 1.56 | 4.82 | 8.94 |
| a save: from its step until it is acknowledged | 102 | 2.10 | 5.86 | 6.04 |
| a configuration: from its saving until every worker has made a step under it | 381 | 1.04 | 3.21 | 3.93 |
| the same, in steps | 381 | 2.00 | 4.00 | 5.00 |

| percent of workers' time, until 90% of machines had ended | all | batch | coded | exact | target | tolerance |
| --- | --- | --- | --- | --- | --- | --- |
| computing: its own micro-batches | 51.8 | 42.6 | 59.2 | 42.3 | 71.4 | 65.0 |
| computing: the other pods' micro-batches | 24.6 | 41.7 | 6.5 | 37.1 | 0.0 | 9.3 |
| computing: the update, and the script | 1.8 | 1.2 | 1.2 | 1.0 | 4.2 | 3.2 |
| computing: coding | 1.4 | 0.7 | 3.8 | 1.0 | 1.0 | 0.9 |
| sending: inside a pod, with the votes | 8.6 | 8.9 | 8.7 | 9.1 | 7.6 | 7.7 |
| sending: over the spine | 4.3 | 0.3 | 13.0 | 3.6 | 2.4 | 4.0 |
| waiting: for the other pods, with nothing to send | 1.2 | 1.2 | 0.2 | 0.9 | 2.0 | 2.4 |
| waiting: for the job's slowest worker | 4.2 | 2.4 | 5.4 | 3.2 | 7.8 | 4.6 |
| waiting: between steps, as in a regroup | 0.3 | 0.2 | 0.2 | 0.2 | 0.5 | 0.3 |
| waiting: to start | 0.7 | 0.5 | 0.6 | 0.6 | 1.0 | 1.1 |
| waiting: for the last checkpoint, and to leave | 1.1 | 0.3 | 1.3 | 1.0 | 2.1 | 1.6 |
| by the kernel, meanwhile: a worker runs on a core | 4.8 | 4.4 | 4.5 | 4.1 | 6.9 | 6.1 |
| by the kernel, meanwhile: one of its threads waits for a core | 1.9 | 1.6 | 1.8 | 1.4 | 2.9 | 2.6 |
| by the kernel, meanwhile: any process on its computer waits for a disk | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

| the last, and the worst | workers |  | arrived | ended | compute | over its limit | its slowest machine's processor time, over the usual | most seconds beyond compute |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| resnet-3 | 32 | exact | 120 | 387 | 100 | 1.34 | 1.12 | computing: the other pods' micro-batches 106; sending: inside a pod, with the votes 34; computing: the update, and the script 7 |
| conv-lm-7 | 32 | exact | 120 | 364 | 100 | 1.22 | 1.17 | computing: the other pods' micro-batches 104; sending: inside a pod, with the votes 23; computing: its own micro-batches 4 |
| lstm-words-5 | 64 | batch | 135 | 356 | 93 | 2.38 | 1.19 | computing: the other pods' micro-batches 87; sending: inside a pod, with the votes 20; waiting: for the job's slowest worker 5 |
| conv-lm-6 | 32 | exact | 105 | 350 | 100 | 1.22 | 1.14 | computing: the other pods' micro-batches 104; sending: inside a pod, with the votes 21; waiting: for the job's slowest worker 5 |
| lion-lm-9 | 128 | batch | 113 | 343 | 97 | 2.37 | 1.15 | computing: the other pods' micro-batches 90; sending: inside a pod, with the votes 19; computing: its own micro-batches 8 |
| resnet-1 | 32 | exact | 60 | 332 | 100 | 1.36 | 1.16 | computing: the other pods' micro-batches 106; sending: inside a pod, with the votes 29; waiting: for the other pods, with nothing to send 10 |
| clicks-5 | 64 | exact | 92 | 327 | 100 | 2.35 | 1.08 | computing: the other pods' micro-batches 103; sending: inside a pod, with the votes 17; waiting: for the job's slowest worker 4 |
| conv-lm-5 | 32 | batch | 90 | 325 | 94 | 2.50 | 1.03 | computing: the other pods' micro-batches 101; sending: inside a pod, with the votes 19; computing: its own micro-batches 6 |
| lion-lm-6 | 128 | batch | 77 | 321 | 97 | 2.52 | 1.20 | computing: the other pods' micro-batches 97; sending: inside a pod, with the votes 21; computing: its own micro-batches 8 |
| resnet-0 | 32 | batch | 30 | 283 | 93 | 2.73 | 1.20 | computing: the other pods' micro-batches 106; sending: inside a pod, with the votes 26; computing: its own micro-batches 13 |
| conv-lm-1 | 32 | batch | 30 | 274 | 94 | 2.59 | 1.12 | computing: the other pods' micro-batches 101; sending: inside a pod, with the votes 22; computing: its own micro-batches 7 |

**The last were last because they had more work.** They arrived late, and mirrored nearly every step, which doubles their compute. None met a fault, and none had a machine more than a fifth slower than its others.

No promise was broken, and tenants kept all their bytes. Exact jobs ended at the held-out loss of one process that trains on the whole batch, to four places. Coded ones were within 0.1% of it, and those with a tolerance within 0.7%.
The leader took 0.24 of a core, and each store node 0.07. At most 7% of the jobs moved together, with 0.05 reversals a job-minute. **`swing` was 0.80, where the aim is 0.25.** We did not trace that. Only a few jobs sent much at a time, and saves come in bursts.

## The first run

| | at 7ab0f6b4 | at b7ce13de |
| --- | --- | --- |
| mean seconds, and over the limit | 241, 2.09 | 207, 1.75 |
| when half, 90% and the last of the machines had ended | 286, 360, 408 | 251, 326, 387 |
| the share of the free spine that the fleet used | 0.38 | 0.70 |
| percent of the time: the other pod's micro-batches; sums inside a pod | 24.1; 12.2 | 24.6; 8.6 |
| waiting for the slowest worker; for the other pod | 6.2; 5.3 | 4.2; 1.2 |

The two ran on different computers, so the gain is not all the code's. In the first, one computer was overloaded: its workers spent three times the usual time on a core or in wait for one.
Eight jobs had a machine there, and waited for it. The spine's computer was crowded for a minute too, and its tenants sent 6% too little.

**The tuner counted on little more than a third of the free link.** We first suspected the sender, but transfers of 100 to 400 kB got 1.9 MB/s of the 3.7 that were free. Those of 10 to 30 kB got 0.39, as they mostly wait for
round trips and for a core, and they made up two thirds of the time that the tuner judged by. Fed the run's history again, it put the senders' share of the free link at 0.32 to 0.43. So coded jobs fled to mirroring and stayed.
Small crossings no longer overrule a monitor where jobs may leave the link (08ab68be).

## The hard cases

### A save stopped a job that sends no gradient

Our first rehearsal had five jobs at their full widths, on an eighth of the spine, with bytes divided by 1,000 and a save every 15 s. It took 13 times its limit, and no job finished. Mirrored steps took up to 55 s.

Each rank's own part of a checkpoint has 38 kB, nearly all of it the states of random generators. The other pod's parts cross the spine to the lead, and they went ahead of the next vote.
That is nothing beside 1.5 GB, but a wide job with a small model meets it, and so does any job on a flooded spine. While a job trains on, its parts now let other messages pass, and take turns with frames.
A regroup may now lose a periodic save whose parts are still crossing.

Coding a part against the same rank's last one saved only half, and against a neighbour's under a tenth, as the states are deflated already. That was not built.

### One lost worker ended mirroring

With `--faults`, all 40 jobs arrive at once, with 50 s of compute each. A worker of every job is killed at the same moment, then the lead of every job, and then the leader and a store node. Each comes back after 5 s.
The fleet collapsed, though no promise was broken. There were two causes.

1. **Pods of several machines mirrored only while their layouts were equal.** After a lost worker, and for good after a change of lead, every step sent the whole gradient at 32 bits. A pod of one machine never meets this, and ours had all been such.
   A mirrored sum now adds each machine's terms by themselves, and then the machines in a fixed order. So its bits depend neither on who adds nor on idle workers, and pods mirror if the smallest one's machines fit into the others'.
   A pod that has shrunk to under an eighth sums instead.
2. **The lead's pod committed the step in which the other had lost a worker.** That pod then fetched the whole state over the spine. The lead now waits for a pod that has reported trouble.

Under the flood that these made, heirs could not reach each other. The lead changed hands 149 times for 40 kills, and some pods trained alone.

| one run each, on different computers | at 8bea04c4 | at b7ce13de |
| --- | --- | --- |
| jobs that were stopped unfinished after 200 s | 34 | 0 |
| mean seconds over the limit | 7.64 or more | 2.31 |
| half, 90% and the last of the machines had ended | 277, 283, 283 | 144, 164, 167 |
| half, 90% and the last had made a first step | 8.8, 14.1, 14.6 | 6.3, 13.6, 14.8 |
| a lost worker, until the next step: typical and slowest | 56, 154 | 3.4, 17 |
| a lost lead | 40, 132 | 8.6, 11 |
| mirroring jobs whose other pod was left behind; of those, by a commit after the kill | 21 of 30; 13 | 10 of 29; 1 |
| percent of the time: between steps; sending over the spine | 35.5; 20.8 | 9.8; 8.5 |

Other changes came between those runs. Two of ours were timed alone on one computer, in turns, with an exact job of 32 workers in four machines. Every run ended at the same loss.

| seconds of live training | without | with |
| --- | --- | --- |
| parts that let votes pass: a save every 10 s, on 5 Mb/s | 81, 83, 75 | 55, 56, 56 |
| mirroring on unlike machines: the faults above, on 10 Mb/s | 88, 90, 89 | 58, 55, 55 |

## What stands in the way

The usual fleet is within twice its limit. These keep it from coming nearer, and the struck fleet from twice.

- **Mirroring doubles the compute: 24.6% of the time.** Exact jobs have no other way, and the spine is 70% used. Jobs whose batch may grow are furthest from the limit, at 2.5, as they mirror too.
  The limit counts a larger batch as free. The tuner expects four times the batch to need 1.3 to 2.8 times the samples, and we did not measure whether it is right.
- **Sums inside a pod: 8.6%.** A mirrored sum takes about 40 ms in a pod of 2 machines, 85 in one of 8, and 135 to 175 in one of 16. The bytes need about 25. These are tunnels' times, and say little about 1.5 GB on real links.
- **A new lead needs 5 s to gather 32 workers, and 8 s for 256,** when all 40 jobs lose theirs at once. The rest of the regroup takes 0.5 s. Each worker opens a new connection for every question about who leads.
  One job of 256 workers sent 3.2 MB each way for that, or 25 kB for each worker of the other pod, and a handshake has 1.4 kB. Meanwhile the fleet took about 4 of the 7 MB/s that were free on this small spine. The real one would not feel that.
  At 1,024 workers the heir needs 6 s of processor time, and a round 5.5 ms (`benchmarks/wide.py`). Its 1,535 handshakes take 1.33 ms each in OpenSSL alone, which is the whole aim of 2 s. Only a gathering by the tree can meet that, and it is not built.
- **A pod that lags and then loses a worker still fetches the state.** It took 14 s when ten did so at once. A lead that never runs ahead would spare that, for a round trip in every step. Faults are rare, so we kept running ahead.
- **Gathering waits for the slowest computer.** In the burst, the last machine loaded its script after 12 s, and half had after 2. The controller admitted every job within 0.1 s of its request.

# Where the time goes

## The question that needs more machines

Larkspur's fleet has 3,968 workers, and had trained live with at most about 130. A PyTorch worker that is forked after its imports takes 47 MB of its own, and 3% of a core
while its micro-batches sleep. So the whole fleet needs 190 GB and over 100 busy cores, in bursts, and one machine of 32 cores cannot hold it.

What takes the time at that size, and what breaks: admission, gathering, the lead's round, the controller, the store, or herding? `benchmarks/full_size.py` asks that.
We first run an eighth of the jobs at their full widths on eight computers, to see how many the whole fleet needs.

## The first table

Live training at 7ab0f6b4, once, on 63 virtual computers of 8 cores. All 40 jobs have their full workers, in 496 machines of eight, and Larkspur's arrivals, micro-batch times and tenants.
**Gradients and the spine are divided by 500,** to 3 MB and 200 Mb/s. Micro-batches are padded with sleep, and each job has 100 s of them.

The limit of a job is its micro-batches, and those that it must repeat as the spine cannot carry them: all that tenants left goes to the steps that save most time for a byte, at the fewest bits that their terms allow.

40 jobs of 3,968 workers in all took 408 s, where the limit is 320 s. Tenants left 51.7 Mb/s.

| jobs |  | mean seconds | compute | limit | over the limit |
| --- | --- | --- | --- | --- | --- |
| batch | 8 | 283.1 | 94.6 | 94.6 | 2.99 |
| coded | 6 | 231.5 | 100.0 | 100.0 | 2.32 |
| exact | 14 | 274.3 | 100.0 | 149.9 | 1.83 |
| target | 6 | 159.6 | 90.8 | 90.8 | 1.76 |
| tolerance | 6 | 195.9 | 100.0 | 100.0 | 1.96 |
| all | 40 | 240.7 | 97.6 | 115.0 | 2.09 |

| 496 machines: seconds from the job's arrival until | half | 90% | last | this phase alone: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| its script has loaded | 0.4 | 0.7 | 1.5 | 0.4 | 0.7 | 1.5 |
| the lead has gathered all workers | 1.3 | 2.0 | 2.5 | 0.8 | 1.5 | 2.2 |
| the controller has admitted the job | 1.4 | 2.0 | 2.5 | 0.0 | 0.1 | 0.3 |
| it holds the first state | 1.9 | 2.6 | 3.9 | 0.5 | 0.9 | 1.5 |
| first step | 4.0 | 5.4 | 7.3 | 1.8 | 3.9 | 5.0 |
| last step | 251.2 | 289.9 | 320.3 | 249.2 | 286.9 | 318.5 |
| the last checkpoint is acknowledged | 252.5 | 291.3 | 321.8 | 1.8 | 3.3 | 4.6 |
| its loop has ended | 252.5 | 291.3 | 322.1 | 0.0 | 0.1 | 0.4 |
| the same, from the run's start | 286.2 | 359.9 | 408.1 |  |  |  |

|  | count | typical | slowest 1% | slowest |
| --- | --- | --- | --- | --- |
| a mirrored step, in seconds | 9492 | 0.59 | 1.97 | 4.95 |
| a mirrored step, over its own micro-batches | 9492 | 2.61 | 4.53 | 20.74 |
| a streamed step, in seconds | 3412 | 0.51 | 1.32 | 6.26 |
| a streamed step, over its own micro-batches | 3412 | 1.60 | 3.45 | 20.86 |
| a summed step, in seconds | 1148 | 0.60 | 2.80 | 4.99 |
| a summed step, over its own micro-batches | 1148 | 1.84 | 7.27 | 14.06 |
| a save: from its step until it is acknowledged | 112 | 2.56 | 7.82 | 10.16 |
| a configuration: from its saving until every worker has made a step under it | 368 | 1.42 | 4.13 | 5.58 |
| the same, in steps | 368 | 2.00 | 5.00 | 6.00 |

| percent of workers' time, until 90% of machines had ended | all | batch | coded | exact | target | tolerance |
| --- | --- | --- | --- | --- | --- | --- |
| computing: its own micro-batches | 44.0 | 36.9 | 46.7 | 37.5 | 59.6 | 53.7 |
| computing: the other pods' micro-batches | 24.1 | 33.6 | 16.1 | 37.3 | 0.0 | 7.7 |
| computing: the update, and the script | 1.9 | 1.0 | 1.5 | 1.1 | 3.7 | 4.0 |
| computing: coding | 0.8 | 0.5 | 1.9 | 0.7 | 0.7 | 0.8 |
| sending: inside a pod, with the votes | 12.2 | 10.0 | 13.2 | 13.6 | 11.2 | 11.3 |
| sending: over the spine | 3.0 | 1.2 | 9.0 | 0.6 | 4.0 | 3.8 |
| waiting: for the other pods, with nothing to send | 5.3 | 12.2 | 1.5 | 3.1 | 6.1 | 5.7 |
| waiting: for the job's slowest worker | 6.2 | 3.6 | 8.0 | 4.5 | 9.7 | 9.2 |
| waiting: between steps, as in a regroup | 0.7 | 0.3 | 0.2 | 0.2 | 2.4 | 1.6 |
| waiting: to start | 0.8 | 0.6 | 0.8 | 0.7 | 1.2 | 1.0 |
| waiting: for the last checkpoint, and to leave | 0.9 | 0.2 | 1.2 | 0.8 | 1.4 | 1.3 |
| by the kernel, meanwhile: a worker runs on a core | 3.8 | 3.3 | 3.4 | 3.4 | 5.2 | 4.7 |
| by the kernel, meanwhile: one of its threads waits for a core | 1.7 | 1.4 | 1.6 | 1.3 | 2.5 | 2.5 |
| by the kernel, meanwhile: any process on its computer waits for a disk | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

| the last, and the worst | workers |  | arrived | ended | compute | over its limit | most seconds beyond compute |
| --- | --- | --- | --- | --- | --- | --- | --- |
| lion-lm-9 | 128 | batch | 113 | 408 | 97 | 3.05 | computing: the other pods' micro-batches 89; waiting: for the other pods, with nothing to send 52; sending: inside a pod, with the votes 26 |
| resnet-3 | 32 | exact | 120 | 401 | 100 | 1.41 | computing: the other pods' micro-batches 107; sending: inside a pod, with the votes 46; waiting: for the job's slowest worker 7 |
| lstm-words-5 | 64 | batch | 135 | 388 | 93 | 2.73 | computing: the other pods' micro-batches 96; sending: inside a pod, with the votes 36; waiting: for the other pods, with nothing to send 14 |
| lstm-words-2 | 64 | batch | 60 | 382 | 93 | 3.47 | computing: the other pods' micro-batches 90; sending: inside a pod, with the votes 51; waiting: for the job's slowest worker 39 |
| resnet-1 | 32 | exact | 60 | 381 | 100 | 1.61 | computing: the other pods' micro-batches 106; sending: inside a pod, with the votes 85; waiting: for the job's slowest worker 9 |
| conv-lm-7 | 32 | exact | 120 | 371 | 100 | 1.26 | computing: the other pods' micro-batches 103; sending: inside a pod, with the votes 22; waiting: for the other pods, with nothing to send 11 |
| conv-lm-6 | 32 | exact | 105 | 362 | 100 | 1.29 | computing: the other pods' micro-batches 103; sending: inside a pod, with the votes 24; waiting: for the other pods, with nothing to send 12 |
| clicks-5 | 64 | exact | 92 | 360 | 100 | 2.68 | computing: the other pods' micro-batches 103; sending: inside a pod, with the votes 36; waiting: for the job's slowest worker 14 |
| lion-lm-1 | 128 | batch | 17 | 337 | 97 | 3.30 | computing: the other pods' micro-batches 99; waiting: for the other pods, with nothing to send 58; computing: its own micro-batches 23 |
| conv-lm-1 | 32 | batch | 30 | 321 | 94 | 3.09 | computing: the other pods' micro-batches 119; computing: its own micro-batches 25; sending: inside a pod, with the votes 21 |

No promise was broken, and every job that may not round ended at DDP's held-out loss to four places.

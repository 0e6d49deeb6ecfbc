# The forty-job fleet

The brief's job is forty jobs on one spine, and it had run only in replay. `benchmarks/larkspur.py` trains them.
Its scenario, in `benchmarks/races/forty.py`, was committed (4f03bf26) before any contender had run on it.

## Choices

| question | choice | why |
| --- | --- | --- |
| which models | ten that have held-out targets and swept peers, four jobs of each | a peer that is not swept is a weak rival |
| heavy jobs | the largest model, on eight workers; the rest on two | 104 processes are about what 32 cores hold |
| padding | a constant sleep, to a micro-batch of 250 to 400 ms | sleeping up to a deadline would hide a contender's own processor time |
| arrivals | bursts of 16, 12 and 12, some 20 s apart; a job's time counts from its arrival | a slow start is then the contender's cost |
| tenants | six levels from 40 to 95%, 25 s each, with a spike of 2 to 4 s in each | a job meets most levels |
| what a job is told | `max_accumulation=16`, and its held-out target | cotune is never swept |
| peers | one worker a pod, with the pod's batch | it can only favour them |

## The first runs

Live training of the seen models, on a quiet machine of 32 cores, once each.

| | seconds | over compute | worst job over compute | worker-hours | tenants kept |
| --- | --- | --- | --- | --- | --- |
| compute alone, for DDP's batches | 136.7 | 1 | 1 | 4.14 | |
| 0.4.0 | 178.6 | 1.31 | 1.84 | 5.91 | 1.000 |
| swept DiLoCo | 121.5 or more | 0.89 | one job was stopped at 300 s | 3.73 | |

- DiLoCo beats compute alone. Its swept rate and outer momentum reach a mid-curve target in fewer batches than the owner's recipe does. So no
  speed of exchange can match it here: cotune needs the outer momentum, or to stop hiding progress from the script. That [was wrong](averaged-weights.md): streaming needed no more batches.
- 0.4.0 filled the 32 cores for 14% of its run, with 6,900 processor seconds against DiLoCo's 2,800. The padding does not hide all of our cost.
- A run takes 5 to 7 minutes with its start, and about 4 core-hours.

In the simulator, 0.4.0's best fixed settings were 0.125 bits split (118.5 s) and, on the scarce spine, 0.0625 bits split (141.6 s).

## Where the time went

Live training of the seen models at seed 1, on a quiet machine of 32 cores, once each. "Before" is the tuner of 0.4.0 with the bounded coder and today's streaming. "After" adds the
[averaged weights](averaged-weights.md), a cheaper step, and [sending what fits](sending-what-fits.md) without its last two changes. Parts are percentages of the padded micro-batches that a job ran.

| | seconds | batches over DDP's | start | compute and stragglers | update | spine | changes of setting, a job | reversals a job-minute | worker-hours |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| usual, before | 156.7 | 0.94 | 0 | 114 | 9 | 5 | 2 | 0.12 | 5.44 |
| usual, after, with the leader killed twice | 122.0 | 0.75 | 0 | 111 | 9 | 3 | 0 | 0 | 3.85 |
| scarce, before; seven jobs stopped at 380 s | 234.9 | 1.08 | 1 | 109 | 5 | 45 | 7 | 0.76 | 8.08 |
| scarce, after; two stopped at 330 s | 161.2 | 0.90 | 1 | 111 | 8 | 17 | 3 | 0.37 | 5.19 |
| scarce, `fixed:0.25:1:split`; one stopped at 330 s | 157.2 | 0.82 | 1 | 110 | 8 | 27 | 0 | 0 | 5.07 |

- On the usual spine, processor time is now nearly all that is left. About 2 points of the update are evaluation, which the times leave out.
- Before, the first jobs of a burst thought the link their own, and opened at up to 8 bits. Two such stays lasted 51 s. A job that averages now opens streaming.
- On the scarce spine `joint` lost 2.5% to the fixed setting, and most on the models that it moved to a larger batch: `resnet` needed 1.50 times DDP's batches, against 1.04.
  A batch has been charged more since, but that has not run live.
- No more than 11% of jobs moved together, no promise was broken, and tenants kept all their bytes. No setting failed after the change, so these runs say nothing of returns to one.

## The simulator beside it

The corpus has other rates and targets than the race, so the ten models were recorded anew, at seven settings each, for about 2.5 core-hours. Other bits are interpolated, and
no accumulation above 4 or coded rung is offered. The compute's crowding and the hardware's speeds came from the parts of the first live run, so these are of later runs.

| seconds | live training | simulated | ratio |
| --- | --- | --- | --- |
| usual, `joint` | 122.0 | 126, before all recordings were made | 1.03 |
| scarce, `joint` | 161.2 or more | 150.6 | 0.93 or less |
| scarce, `fixed:0.25:1:split` | 157.2 or more | 148.9 | 0.95 or less |

The simulator has too little waiting on the scarce spine: it leaves out headers, votes and buffers. It also gives the tuner the held-out loss, where a job reports its training loss.

## The unseen models

Live training at cb4e5a7e and seed 100, once each, with the constants fixed beforehand. [The figures](../docs/figures.md#the-forty-job-fleet) have the times. Parts are as above.

| | batches over DDP's | compute and stragglers | update | spine | the heavy jobs' spine |
| --- | --- | --- | --- | --- | --- |
| usual, `joint` | 0.74 | 105 | 8 | 2 | 3 |
| usual, `fixed:0.125:1:split` | 0.75 | 106 | 8 | 1 | 1 |
| scarce, `joint` | 0.80 | 107 | 8 | 30 | 47 |
| scarce, `precision-only` | 0.79 | 105 | 7 | 27 | 38 |
| scarce, `fixed:0.125:1:split` | 0.83 | 108 | 8 | 17 | 20 |

- `joint` and `precision-only` took the same settings, so they differ only in priorities, and `joint` took 4% longer. Senders had only just [begun to hold priorities](priorities.md) on such a link.
  The heavy jobs lost, and the light ones gained nothing. In the simulator priorities are level. [They turned out not to be the cause](scarce-fleet.md).
- Waits on the scarce spine are far above the 7 to 9% of the simulator and of live replay on the seen models. [One cause was found later](bugs/real-workers-never-sent-their-fewest-bits.md). This spine is smaller, at 39 Mb/s, and at a load of 95%
  forty jobs' votes, headers and fewest bits would about fill what is free. Only fewer exchanges would then help.
- A lower ceiling is better on a scarce spine, and the tuner does not find it, as it plans for the fewest bits. The simulator had shown 1 to 2% of this, with the recordings' bits scaled
  by 0.4 for the new coder. Opening at 0.125 bits won back only 0.4% there, and was not taken.
- The worst job under `joint` took 1.45 times as long as under the fixed setting on the scarce spine, and 1.01 on the usual one.
- No setting failed, so the two failovers say nothing of a return to one.

## Not done

Each run was made once. `accumulation-only`, DDP, DiLoCo and 0.4.0 have not run on the unseen models, nor has any contender with a round trip or a shared queue.
Four of the ten have no recordings, so name fixed settings in place of `best-fixed`. The seen models' recordings are older than the streaming of matrices as factors, which costs them about 3% more batches at
1/16 bit than at 0.25, where the recordings have 10%.

# Training alone through an outage

**Problem.** With the whole spine down, every job across pods stood still, though with `mirror=True` its lead's pod has all that a step needs.
A mirroring lead took two more steps and then waited. The pods gave each other up after 3 to 4 s, and both asked a controller that was not there.
When the spine came back, the first to be heard won, and in one of three jobs that was not the lead's pod.

## Options

| option | outcome |
| --- | --- |
| the mirrored round's window has no end | Not built. It does nothing for a job that is summing at the cut, which most are on a free link. The lead would also have to keep a generation that it ends after 4 s, before it can know that no controller is left |
| every pod trains on, and they compare afterwards | Not built. Pods at different paces need a transfer anyway, and each could stop or skip by itself |
| the pod begins a generation, which the ledger records afterwards | Not built. Its steps would run under an entry that is not saved, and the other side may be given the same number |
| **the pod regroups under the number and versions that it has** | Chosen. It is the usual roll call, opening and elastic step, so the rounds hardly change |

To the controller, the lead is between generations and holds ever later steps, which it already knew how to await or overrule.
So the pod takes no snapshot, sends no gradient, and reports no version as run. It must have all of its workers, at the last step that was decided.

**The contract** replaces the judges' allowance of 16 steps: steps of the lead's pod alone count once a generation carries them, and another side that is given a generation first wins.
The explorer checks that such steps are given up only while no leader hears of them, that they end within 5 s of one being in reach, and that their own generation never saves them.

## What a job may do under promise 3

| at the cut it | it then | why |
| --- | --- | --- |
| mirrors on even pods | makes the very same passes | The weights equal an unbroken run's, bit for bit, with dropout and BatchNorm too |
| mirrors on uneven pods, or sums | shares the absent ranks' micro-batches out, as after any loss | The version and the batch stay. Its precision and rate are for what crosses the spine, and nothing does. The weights are equal to rounding, but for random numbers |
| streams | waits | Each pod holds a part of the state. To drop one, or to step exactly, would be a change that nobody has saved |
| is twinned, or needs all its ranks | waits | It cannot make the others' passes |

**A summed step had to give up its one trip.** There another pod can commit a step that the lead's never got, and the lead's would then take that step again under the same stamp.
With `mirror=True` only the lead now commits. That costs [one more crossing](one-trip.md#what-it-gains) in each summed step: nothing on loopback, and 36 to 64 ms at a round trip of 100 ms.
Those figures are the earlier ones, and the tuner's first guess at such a step still leaves the crossing out. To tell the two steps apart in the history would have cost nothing, but the checker would have had to accept two results of one round.

## A lone pod that has exited

A lone pod was pre-empted at step 93, and restarted 5 s after the spine returned. Its doors were vacant, so the other pod went on from step 36, though promise 3 said that it would wait.

To wait there too takes out one line, and would keep such a stash if its pod returned to the same machines within 120 s. But it would also idle the job for that long whenever the lead's pod died in an outage.
A stash is not confirmed as saved, its steps can be computed again, and no other launch waits for one. So we first wrote the exception into the promise. Nothing gave leave to narrow it, so that is undone, and this is an open bug.
A firewall that rejects calls looks the same from afar, so it too costs the lone steps. The pod that returns takes the job's state, even if its stash has a later step.

Both are fixed since: such a pod [is awaited](who-holds-later-steps.md) unless there is proof that it has gone.

## Wrong guesses

- **That the lead's pod would be heard first.** The other side's request is already waiting, so ten minutes of steps hung on a race. That side now says how long it was cut off, and waits as long, up to 120 s. If it had a leader all along, it waits no longer than before.
- **That the pod should ask at once when a leader is back.** A job that had ended alone was then saved and closed before the others found it, and they failed for lack of the last weights. They now get 10 s, in which the pod trains on.
- **That no checkpoint may be of a step that one pod took.** A snapshot outlives its generation, so the next may rightly acknowledge one. The new judge failed four of 1,500 schedules for that, and was corrected.

## Figures

This is live training by `benchmarks/outage.py down --seconds 600`, on three cores. Two jobs have 2+2 workers and micro-batches of 125 ms of sleep, and each of three pods has a replica and two store nodes.
The limit is stock DDP in one pod with the same batch, which ran beside them. Before, such jobs took two steps or none in an outage of 40 s.

| | pinned to mirror | summing at the cut |
| --- | --- | --- |
| pace over DDP's, on quiet cores | 0.956 | 0.963 |
| the same in an earlier run, beside the explorer | 0.929 | 0.941 |
| steps done again; breaches | 0; 0 | 0; 0 |
| final weights, in both runs | an unbroken run's, bit for bit | equal on all ranks |

Where the first job's time went, in the quiet run. The two workers of a pod were within 0.02 s of each other wherever we timed both, so there is no tail.

| phase | ends after | it waited for |
| --- | --- | --- |
| from the cut: the other pod is given up | 3.6 s | five unanswered pings |
| the pod regroups; its first step ends | 7.3; 7.5 s | the leader's silence. It was in this pod, so it spoke until its lease ran out, and 4.5 s followed. In another run it was elsewhere, and the wait ended 3.6 s sooner |
| 2,231 steps alone: the typical one, and the slowest 1% | 267; 286 ms | 259 ms of passes, 4.4 of summing in the pod, 4.4 of update and 0.7 for the slower worker. No disk and no spine. DDP's took 259 and 276 ms |
| from the heal: a leader is elected | 6.4 s | the ledger. The pod trained on meanwhile. It took 1.1 s in the earlier run |
| a generation with all ranks begins | 7.0 s | the step under way |
| the other pod has the state | 8.8 s | the spine. Two jobs' 2 MB need 1.6 s at 20 Mb/s, and took 1.8 s, for which both stood still |
| all have taken a step; a checkpoint is acknowledged | 9.1; 9.9 s | the passes; the store |

So 1.2% of the pace goes to noticing the cut, and 3.1% to what a step costs over DDP's.

**In the explorer,** 6 of 1,800 schedules with `--mirrors --outages` failed as they were first run, and one of 100 with `--rests` too. One showed a true bug, which is fixed: a late copy of an old request used up the other side's wait.
In one the judge did not know that a lone pod had gone on from a displaced worker's step. Two left a signal's step only in a stash, one crawled past its deadline, and one had no word in `status` while all were cut off from the leader. Those four are still open.
So is seed 14019, in which a second save began behind a lone pod that had just come back. The other side had won by then, but the judge asks for more.
On the last build, 300 fresh schedules with outages passed. Of the 1,500 with `--mirrors` from seed 2000, five failed where eight had: each leaves a signal's step only in a stash, after several faults or a very slow upload.

**The audit,** with seed 6202 for 150 s on three cores, found no breach in 1,076 rounds and 99 faults. It **failed,** as only 60 rounds streamed, so that eleven promises' edits of the record found nothing to spoil or went unnoticed. No step there was lost alone, so only its own tests have tried that rule.

## A flooded spine

A job asked for a checkpoint every 10 s, and got none in 70 s. Pods already brought their own copies, but not of the first shard, which may differ by rank, nor of any under 1 MB.
The first shard has all that a script passes in `shared`. Each periodic snapshot now brings every shard to both pods. If the first does differ, its copy crosses 5 s later than it would have. A job's last save keeps the old rule, so that no end waits for that.

This is live training on three pods, with links of 20 Mb/s, on which a bursty sender offers 105% downwards. Each job has 2 MB in `shared`. Old and new ran in turns, three times each, for 70 s.

| seconds between acknowledged checkpoints | before | after: mean | after: the longest |
| --- | --- | --- | --- |
| pinned to mirror, 2+2 workers | none in 75 | 11.2, 11.1, 11.1 | 15.3, 14.4, 15.2 |
| `mirror=True`, 1+1 | none in 73 | 10.6, 10.6, 10.5 | 12.7, 12.7, 12.6 |
| no option, 1+1 | none in 70 | 11.9, 13.4, 17.1 | 23.6, 31.6, 35.0 |

The longest is always the first, as the flood begins. The job with no option took 46 to 49 steps, and 61 to 64 on the older build, which differs in much else. We did not find out why.

**What still stands in the way.** The ranks' own parts cross twice, to the lead and to the other pod's store. Each has 19 kB, nearly all of it generators' states that are deflated already, so deflating it against the one before saved only 5%.
And under the testbed's own flood, which is smooth and fills both directions, nothing helps: `benchmarks/outage.py flooded` gave no checkpoint, and 3 to 11% of the pace. Of 120 packets of each size, these shares crossed it:

| tenants offer | 60 bytes | 400 | 1,400 |
| --- | --- | --- | --- |
| 95% | 1.00 | 1.00 | 0.98 |
| 100% | 1.00 | 0.90 | 0.23 |
| 105% | 0.99 | 0.79 | 0.33 |

TCP does not move at such a loss. Every message of a vote, a save and the ledger would have to fit a small packet. That was not tried.

## Sending the state while the job trains

A replacement stalls its job [for about 5 s](outages.md#a-kill-every-minute) at 1.5 GB of gradient, and a pod that returns does so for one crossing of the state. We found no design that is both right and small.

| option | why not |
| --- | --- |
| send it, and then what has changed, as when a virtual machine moves | Every step changes every byte |
| send it, and then each step's sum | The newcomer must make those updates with no passes. Between two commits a script runs code of its own, on schedulers, averages and anything in `shared`, and the contract never replays a script's past. Each sum is also a third of the state, so the last one still stalls the job |
| a returning pod computes the steps that it missed | It is no quicker than the lead's, and so never catches up |
| the others compute their next step meanwhile | It hides one step's passes at most, and the opening's vote must come first |

# Pods that rest

**Problem.** A mirrored step runs on as many lanes as the smallest pod has workers, and needs every pod to get the same bits. On pods of 3+1 it takes four
micro-batches' time, and on unlike processors it cannot run at all. An owner who used only the largest pod would be twice as quick.

## Options

| option | why it was or was not taken |
| --- | --- |
| The other pods stay in the round, with no micro-batches | Their scripts would run on with stale weights, and evaluate or save those. To keep them current, the gradient must cross |
| The roster leaves them out, as it does a worker on probation | The rest would have to be a quorum, which one pod of four is not |
| **All gather, and only one pod is started** | Taken. The ledger sees a whole group ask, so its rules stand. The step is the summed one, which is right whoever takes part. So a job that cannot regroup just now, as with no controller, is only slow |
| The largest pod computes, wherever rank 0 is | The manual's scripts evaluate and report on rank 0. A job whose rank 0 rested would never reach its target. So rank 0's pod computes. A lead elsewhere keeps its own pod awake until rank 0 can take over |

Every rank opens a launch's first generation, so that all know the heirs. All are also in its last, and fetch the state by the relay. The resting pod then writes its own copy of the last
checkpoint, so the state crosses once.

## Wrong guesses

- **That rest could share mirroring's keyword, and its default.** A model that tested it broke it at once. A resting rank runs none of its loop, so a variable that the loop sets is unbound after it, and a `stop` there is never made.
  The awake ranks' counters and running means move with every pass. A buffer that is registered in a forward pass fails the last transfer. None of this can be seen from outside, so rest has its own keyword.
- **That the resting ranks were like any that had missed a generation.** Those wait for ever if the others could be a quorum, so the explorer found a job that never went on after its computing pod died.
  They now say which generation they rested in, and may ask for the next. The controller still makes them wait for the steps of a pod that lives. A build without that wait is caught with two lineages.
- **That a request could name every gathered rank's door.** A vacant door proves a generation over only if that rank was in it. So it names only those that are sure to work.
- **That a resting rank could leave at once on a signal,** as it holds nothing. The save then waited for it. It now answers the roll call first.
- **That a resting rank should always be slow to take the lead.** Its offer of its steps then lapsed, and a relaunch began behind them. It now holds back once, for 2 s.

A `break` has no good answer. The ranks that leave may have no step to give, and the resting ones would wait for them, or train on past the break. So those exit with status 0, and never run on with stale weights.

## What the explorer still finds

Of 1,800 random schedules with `rests=True`, seeds 1000 to 1899 and 2000 to 2899, four had the resting ranks begin a generation while a rank that computed still lived. Three had a firewall that rejects, whose refusal looks like a dead rank's door.
In one of those the controller could not hear that rank either, and its steps were done again. The others were about to go back anyway, or lost one step. The ledger fenced the old generation each time, and no result was wrong.
To trust no refusal would make every real loss of the pod cost the 120 s for which a silent holder is awaited. 
So a refusal from afar now needs a second witness: the leader has seen the lead's connection close, or knows its generation to be over. Ranks that rested also wait for a pod that has diverged, whose copy is later than the checkpoint.
Seeds 1127, 1682 and 2211 pass by those two changes, and 2535 and 2760 had stopped failing before them. Of 450 further schedules one failed, seed 2432: the pod was found alive with one step, which may always be done again.
Three of 900 passed their deadline, as a random policy kept a crawling pod at work.

Two judges were changed for rest. A generation may have no rank of the one before, if that one rested and all of its ranks are dead. And a resting rank's old step need not be saved for a second launch, if the awake ranks trained on from it.

## Figures

Live training: `benchmarks/fleet.py --models flow-policy --jobs 1 --seed 59`, 500 steps on the congested spine of about 215 Mb/s. The whole cluster had three cores of a busy machine, which costs cotune more than it does DDP,
as it has more processes. Each cell has every run, made in turns with DDP's. All ended at the same held-out loss, to five digits.

| seconds | pods | opening | steps | end | steps over one pod's | all three over one pod's |
| --- | --- | --- | --- | --- | --- | --- |
| stock DDP in the largest pod | 3+1 | | 29.8, 30.8, 25.8, 28.6 | | | |
| rest, as the tuner chose | 3+1 | 0.4 to 0.6 | 38.9, 49.3, 37.8, 37.0 | 4.8, 6.5, 5.1, 5.7 | 1.31, 1.60, 1.47, 1.29 | 1.48, 1.83, 1.68, 1.51 |
| mirror | 3+1 | 0.4 | 61.2, 66.7 | 0.3 | 2.05, 2.17 | 2.08, 2.19 |
| stock DDP in one pod | 1+1 | | 27.2, 24.8 | | | |
| rest | 1+1 | 0.3 to 0.4 | 31.7, 29.6 | 4.9, 6.6 | 1.17, 1.19 | 1.36, 1.47 |
| mirror | 1+1 | 0.3 to 0.4 | 38.2, 42.7 | 0.8, 0.3 | 1.40, 1.72 | 1.45, 1.75 |

**The aim was 1.10 on pods of 3+1, and it is missed** for two reasons.

- Four micro-batches take three workers two turns, where DDP cuts the batch in three and takes four thirds. To cut a micro-batch changes BatchNorm and any loss across samples, so it is not done.
  `resize_batches=True` has the trial that could allow it, but deals only among all ranks.
- The end is one crossing of the state: 24 MB, at what the tenants leave. The last save adds 0.3 s to that. No design that ends with a checkpoint in two pods sends less.

On even pods rest was no slower here, but mirroring's two workers shared the cores with the cluster, so these runs do not settle that. The tuner prefers mirroring there, as it survives a pod's loss and returns for free.
With pods whose sums differed, a live job mirrored three steps, and then rested.

A return stalls the job for the same crossing. Sending the state while the job trains was not tried. The returning pod would then also need every step since.

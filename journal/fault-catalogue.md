# What each fault does

This is each fault, what a job does about it and how long that takes, as of 0.6.0. [The manual](../docs/workers.md) has what a script's owner must know.

## Faults

| what happens | what the job does |
| --- | --- |
| a worker or the lead is killed | goes on without it if it has a quorum, and does one step again. If it had a `state` of its own, or its data did, or it was a streaming pod's last worker, the job goes back to its checkpoint |
| its machine falls silent, or is cut off | the same after about 4 s. Only one side of a partition trains |
| it is paused, or too busy to answer | the same after about 8 s. A worker that wakes asks before it applies a step |
| some workers cannot reach some others, even one way | [the largest set that can](fault-catalogue.md#partial-failures) trains on after about 5 s, if it is a quorum |
| a worker is lost again and again, or its link flaps | takes it back only once it has stayed in touch for 15 s, and twice as long each further time, up to 15 minutes. One that alone holds a streaming pod's state is taken back at once |
| a script hangs in a micro-batch | sets it aside after 20 s and ten times the usual micro-batches' time, until it comes out. A script that is busy between steps, as in an evaluation, is waited for |
| on a capped link, workers in two pods fall silent, or in one that uploads over the spine | waits 7 s more, until they must have stopped sending |
| a streaming pod has not landed the last step | fetches that step's pieces from a worker that has |
| an [extra worker](../docs/workers.md#more-workers-and-fewer) comes, or is given back | takes it in as a replacement; or saves, as for any signal, and goes on without it |
| it is replaced | trains on while the new process starts and readies its memory, then stands still for [some seconds](../docs/figures.md#lost-and-slow-workers) while that takes the state from its pod. With rank 0 away, it first asks the ledger for the worker group, within 8 s in a job of up to 40 workers. If its saved `state` has to be read from the store, it joins once that is done; the job waits for that only if it lacks a quorum |
| a second process wants a silent worker's rank | gives it that. If the job would have to go back without the old one, it waits for up to a minute, or two for a rank with `state`, and gives the rank back |
| a new process fails, or the controller refuses it | trains on, or waits for another. A second launch that is refused, or fails before its first step, ends only itself |
| the job ends while it is cut off | once back, it learns that from the ledger. So does one that has never been in the job. If that may belong to a relaunch, it gives the other ranks a minute; or 30 minutes, if the job had failed before it started |
| it is 1.4 times slower for 5 s | [gives others](../docs/workers.md#a-slow-worker) its micro-batches; or, if allowed, its samples, or shrinks the batch |
| any gets a signal | [saves its last step](../docs/workers.md#signals), in the store or on the workers' disks. Too few to train wait 10 s for the rest. A rank that is still fetching the state is left out: at once if it is new, else after a fifth of the grace |
| all workers are killed | [goes back](fault-catalogue.md#going-back) to the last checkpoint |
| a second launch starts, or all ranks start anew beside an old process | the earlier one saves its last step, as for a signal, and stands by. It ends with an error once the other has taken a step, or after 120 s; it trains on if that one ends first, even under a new lead. If both have one `MASTER_ADDR` and port, any new process ends it. If both were waiting to start, the later one is kept |
| a trial is undone, or the loss is not finite in 4 steps in a row (25 with a loss scaler or a raised batch) | goes back to a copy in memory, or else the checkpoint, under another setting unless it was at its owner's |
| one setting diverges 4 times from one checkpoint, or any does with no controller | fails |
| the store is full | logs an error, and trains on. Its last checkpoint waits 30 minutes for room |
| its key is refused for three times `checkpoint_every`, or one rank refuses something | saves or stashes its last step, and fails on all ranks |
| its workers' weights differ | fails on all ranks, and saves nothing. But a replacement whose update differs from that of the workers before it, as on another kind of processor, ends only itself |
| a new process has another `WORLD_SIZE`, model, goal, batch, `accumulation` or `max_grad_norm` | refuses it. If it is rank 0 and the others are too few to train, it counts as a second launch |
| a rank that it needs, or the store, is away for 30 minutes | saves or stashes its last step, and fails |

All workers stop at one step: each casts no further vote, and keeps its links open until all have applied the last step that all voted for. Past a second or so, they wait only for a step that some rank has begun to apply, [for as long as the others are in touch](bugs/a-live-rank-was-left-a-step-behind.md). A job with `state` waits up to two fifths of the grace.
Its ranks also apply a step only once all know that all can, which adds two passes over the vote tree to each step. One that a cut catches in the second pass waits to hear whether another has applied it: for a minute, or three fifths of its grace.
Until its next generation, a script's own collectives get only 4 kB/s.

A save for a second launch waits for the script and the upload, however long they take. Faults may hinder it for two minutes.
A launch that has failed has two minutes to save, or `COTUNE_GRACE` under a new lead if the error was its lead's. If that fails, or a
failing job hears no leader for 10 s, or a later launch has begun without it, each machine stashes the step.

The copy in memory is taken before each trial, and every 30 s or more away from the owner's setting. Each pod holds one,
spread over its workers; a worker's part beyond 32 MB waits in a temporary file.

An upload goes on through new generations, under their grants, as long as each goes on from its step. It is begun again if the job goes
back, or loses its lead or a worker whose shard was not yet stored. Each such loss of a worker halves the number that upload
the next snapshot, and those that have stayed longest do.

A checkpoint is published only after three more healthy steps, outside any trial, and not within three steps of [a spike](../docs/steps.md#what-became-of-a-step). One that is saved on a signal, or
for a second launch, waits only for the last of these, for up to a fifth of the grace: if a divergence shows later, fork an earlier one. No snapshot is kept whose shards do not fit together,
whose weights hold a new NaN, or whose last update has made them infinite or a million times larger; the log says why. A shard is named `checkpoints-v1/GENERATION/STEP/HASH`
in its job's bucket, so it is never overwritten. Beside the shards, the leader [files a copy](restoring-the-ledger.md)
of the job's record, for which the lead's news of a checkpoint waits up to 2 s. It deletes only what that record shows to be
superseded, and only if the record's newest checkpoint is there. A record says which *life* of its name it is of: each fork begins
a new one, which is filed before the first shard is copied. So a deletion that is repeated, as after a failover or a restore, spares
a later job of the name.

### Partial failures

A link has an **outage** once the kernel has repeated a packet, and heard nothing from the other machine for a second. A busy or paused process cannot cause one, since its kernel answers for it.
A worker is dropped when outages have cut it off, and its machine has acknowledged no ping, for two more seconds. That time grows by half a step, up to 3 s. On a flooded link it grows by up to 30 s more:
to twenty round trips, and by 2 s for each outage that has ended by itself of late. Outages show only on Linux; elsewhere a silent machine takes as long as a paused worker.

A process that still closes [empty connections](outages.md), which pass a full queue, is kept for up to two minutes. A link of the exchange that cannot be made again for 30 s still counts as a cut.

After an outage the lead pings all workers for a while. A minority that has had three, and has cost more time than its absence would, is set aside. So is a worker that is
[far slower](../docs/workers.md#a-slow-worker) in its update too. A lead that is such a worker gives way. Neither rule takes a pod's last worker from a job that may stream, and those workers are taken back for the job's end.

When a link stays down, the lead [surveys all machines](partial-failures.md#cuts), keeps the largest set with no cut inside it, and sets the rest aside. While pods stream, a quorum that keeps them all comes first. It asks again at least every 20 s, and takes them back once they reach everybody.
If a larger set would leave out the lead itself, the lead gives way. A streaming pod is first waited for, for up to a minute, since losing it means going back.
A worker that is still set aside by a cut or a hang when the job ends raises an error, as it lacks the final weights.

Nobody is set aside unless the rest are a quorum, so never under the trainers or with `state`. Such a job reads `stalled`, and `status` and `explain` name the ranks.

Each lead tells every replica whether it hears a leader. A standby takes the leader's place if that would gain more jobs than it loses. One job's word counts only if there is no
other job. A leader that is merely swamped gets 30 s, and a standby waits ever longer between takeovers.

The states of a worker, of its script's thread and of its lead, and the events that may follow each, are tables in `worker/core/life.py`.

### Going back

Each lead tells the leader the latest step that its workers could save, even if they are too few to train. The ledger also
holds the addresses of up to four of each generation's workers. A worker group that would start behind that generation's steps waits:

| the steps' holders | the worker group waits |
| --- | --- |
| have a lead that the leader hears | until they go on, or have saved |
| answer at their addresses, but no leader hears them | until they have saved, for which a new launch passes their reports on; up to 120 s |
| are silent, and the worker group is of their launch | until they have been silent for 120 s |
| are silent, and the worker group is a new launch | until they have been silent for as long as their steps took: 8 to 120 s |
| are gone, as their machines show | 120 s, if it was still fetching the state from them. Else not at all; in a job of over four workers, until 8 s after the last report |

A worker group that holds the step before the last does not wait, as one pod can always have applied a step alone. That is, unless a generation has begun
without any of it, whose steps the leader may not have heard of. Any steps that are given up, and that the leader knows of, are named, with the reason, in the workers' logs and by `cotune explain`.

## Signals

On SIGTERM, SIGHUP, SIGQUIT or Ctrl-C to any rank, the job saves its last step within `COTUNE_GRACE`, and the signal then takes its course. A second Ctrl-C does not wait.
After a spike the job first trains on, for up to a fifth of the grace. The save waits for each rank to ask for its next step:

| a rank that is busy | is waited for | and then |
| --- | --- | --- |
| in [`evaluate`](../docs/steps.md#evaluating), or a trainer's evaluation | a tenth of the grace | all ranks save their snapshots, and the relaunch evaluates again |
| after [`step_done()`](../docs/steps.md#when-a-step-is-whole) | until 4 s before the grace ends, and a second less for each 25 MB of state; at least half of it | all ranks save their snapshots |
| in a later step, unless an `evaluate` came just before it | two fifths of the grace | the job raises `SystemExit` or `KeyboardInterrupt` there, and saves the step before. If the script has its own handler, or stays in native code, the save takes any snapshot at half of the grace |
| otherwise, with no snapshot | half of the grace, if other ranks can save the step; else all of it | it gives only its random generators, as of its last commit |

The others can save the step if one of them is done with it, in every pod that streams, and if the job has neither `state` nor a trainer.

If the store has not taken the step in a fifth of the grace (up to half, while an upload of over 500 MB advances), each machine also **stashes** it under `COTUNE_STASH`. In a container, make that folder a volume. A rank that has a snapshot stashes that.
The next launch resumes from a stash if any one worker finds it. With `state`, every rank must find its own, and so must every streaming pod. `export` and `fork` do not see a stash, and it is deleted once the job is past it. A signal still costs steps if:

- the loss or the weights have gone bad, or a trial is already to be undone;
- work after a commit outlasts the grace, or a step does in native code or under your own handler, with no snapshot before it;
- neither the store nor the stash can be written in time, or the step is only stashed and the next launch is on other machines;
- the job has `state`, and a cut that began within a round trip of a step's end has left some ranks a step ahead of others, and lasts for three fifths of the grace;
- the step is [on only one pod's store nodes](../docs/store.md#a-signal-and-a-slow-spine), and that pod is lost.

## Streaming pods

A piece never changes, and a worker keeps it until all must have it. So a broken link costs a resend and no step. An aborted step is
redone with the batch that it had, even if a new version names another. Its samples may then go to other pods, so a pod that has updated for it
first takes that update out of its weights and its optimizer's state. While a worker is absent, the samples of an extra micro-batch are left to the next step.

Each pod alone holds its distance and its optimizer's state. The job keeps both, or goes back to a checkpoint, so the weights hold each sample once, but for each [settling's rounding](rules-in-0.6.md#settling).
Only a write to the weights by your script or optimizer replaces a distance. The log says so, and `job.progress.dropped_distances` and `cotune explain` count it.

| what happens | what it costs |
| --- | --- |
| a worker is killed | no step, as the others in its pod hold the same state. But the job goes back if only other pods have finished a settling, and the worker is replaced at once |
| a fault lets a step land in some pods only | no step, as the others fetch that step's pieces |
| a pod is paused or cut off | the job waits for up to 60 s, or half of `checkpoint_every` if that is less. It then goes back, and trains on without the pod |
| a pod's last worker is killed | the steps since the checkpoint. If its machine does not close its connection in good order, a firewall could be to blame. The job then first waits as long, unless the worker is replaced on its machine or shared the lead's |
| the job is pre-empted | no step. If a script is busy, the pods save their snapshots, and settle as those are loaded. If they cannot save in time, each [stashes](../docs/workers.md#signals) its own state, and the job goes on once each pod has its stash, or still has the step in memory. The others wait 120 s for it to be started again. A pod that a fault had left a step or a settling behind then catches up. But a job with `state` whose pods are a step apart goes back to the checkpoint |
| a trial is undone, or the job diverges | the steps since the copy. Each pod goes back to its own, and nothing crosses the spine unless the next setting sums |

The pods settle before a checkpoint, and each adds its optimizer's state to it. One that is made of snapshots has their distances instead, which a load or `cotune export` adds to the weights. If the same pods stream on, each takes its own back. Otherwise they all take the mean of a stock optimizer's states, or one pod's state of any other optimizer.

`job.export` writes the weights that the script sees, and a `pod-*.shard` file for each pod, with its distance and optimizer. A resume needs all of them.

## A slow worker

One that has been 1.4 times slower than the others, in five steps at least a second apart, gives them some or all of its micro-batches. One that has none is tried again after two minutes,
and twice as late each time that it is still slow. For one that is three times slower, two steps will do if they are 2.5 s apart. If its update is slow too, or it is slow to wake, it is
[set aside](fault-catalogue.md#partial-failures) for those minutes. Where micro-batches are too few to share out, as at accumulation 1 with a worker under twice as slow, all wait for it. With `resize_batches=True` it then gives them some of its samples. The step has the same samples, and no micro-batch grows by more than a third,
rounded up. While the job streams, samples stay in their pod.

Sizes change only after a **trial**. Each worker that would be affected forks, and the copy runs the body of your loop on some samples: as
one batch, and as two. It has no dropout, cannot open a file or socket, or change a file or shared memory, and ends at its first error. Loss, count and gradient
must add up to within rounding, and no buffer may change. A mean with a constant count passes too, and is then weighted by its size.

| | |
| --- | --- |
| passes | a loss for each sample or token, with dropout or without |
| fails, so all wait for the slow worker | BatchNorm; a contrastive or balancing loss; a mean over tokens with no count; a fixed shape; other random draws; mostly, bf16 |
| is never tried | a stream, a list, your own batch sampler or `sharded=True`; a job that lacks a worker; any system but Linux |

A trial takes a few steps' time, needs a step's memory in the copy too, and is repeated every 256 steps. It sees one
batch, so leave the option off if your loop needs the size only now and then, or if runs must repeat to the bit.

## A rank that goes wrong

A faulty machine can give gradients that are finite and wrong. A rank's gradient is an **outlier** if, for its count, it is 30 times the usual largest one, larger than
was ever usual, and ten times further beyond its peers than the largest usually is. The rank logs that, and nothing is saved until three steps have passed without one.

After 12 outliers with no such pause, or two at the job's end, the job fails. The error, `cotune status` and `cotune explain` name the rank. Replace its machine and
launch again: the job resumes from before the fault. If you mean one rank's gradient to spike and stay there, raise `outlier_factor`.

A shorter spike trains as under DDP, and so does a spike on all ranks. A rank that is beyond the others from the job's first steps is taken to have other data.

## Keeping to the grant

(`send-rate`) A job never sends over the spine faster than its ceiling for longer than one control interval. That counts
gradients, votes, checkpoints, reports, headers and retransmissions, of all its launches together. The check allows a quarter of an
interval's bytes, or four packets.

| traffic | how it keeps to the ceiling |
| --- | --- |
| gradients, votes and states for new workers | the gateways pace them. All other pods may send to one at once, so each one's gradients and votes get an equal part of the ceiling there |
| checkpoints, up and down | the same, unless [the cluster file](../docs/cluster.md) shows that the store is in the worker's pod or on its own network. Store nodes pace [their own traffic](../docs/store.md#what-crosses-the-spine) |
| a gateway's roll calls, pings and reports | they leave at once, and its other traffic waits until they are paid for. A backlog of reports, as for a new leader, goes in pieces that wait |
| those of the other workers | the gateways leave 1 kB/s of the ceiling for each |
| a gateway that its job has dropped | they leave 4 kB/s more. In all they leave at most half of the ceiling |
| the script's `torch.distributed` calls | the gateways pace them. If none of a pod's takes part, up to 4 kB goes at that 1 kB/s, and more is refused |
| an earlier launch that has fallen silent | the ceiling includes [its half](../docs/runbook.md#stranded-capacity), and is never cut to that or below |

A grant is booked on every capped link that the job uses, the store's included, for as long as a launch may be sending at it.
Only a lead's goodbye frees its whole grant. Silence or a closed connection frees only [the half](../docs/runbook.md#stranded-capacity) that a cut-off launch gives up.
A cut frees nothing until a round has committed, or a generation has begun, under it.

Gateways that cannot finish their round keep their last grant for about 2 s after they notice, and then send 4 kB/s. One that loses its
connection to the lead does so at once, and so does one that wakes from a pause, until the lead has answered it. A new generation waits for any that may still be sending.

## Stranded capacity

A launch that is cut off trains on at half its ceiling, and looks just like one that was killed. So that half stays booked on each link
that it used, even if the job is launched again or ends. The other half is freed after 120 s of silence, or 6 to 10 s after its connection closes.
A relaunch's ceiling includes the stranded amount, and it uses what is left of that ceiling, up to half.
`status` names the job and the amount (`links[].stranded` with `--json`).

The half is freed when the launch or any surviving worker is heard again, or any job that runs on one of its machines finds a worker gone. Jobs try that every 10 s, and the leader knows four machines of each. A refused
call to any other machine proves nothing, as a firewall may refuse it too.

Each such launch strands its own half, so a job that is killed three times, and moved each time, has an eighth until those machines are used again. **If you know that a launch is dead, run `cotune release JOB`.** A launcher that kills jobs can do that itself. A job that was `out-of-reach` then reads `failed`, or `stopped` if its last step is saved.
`cancel` and `delete` free the half too. A launch that lives after all then sends beyond the cap until a controller hears it.

## A signal and a slow spine

A pre-empted job cannot wait long for a copy to cross. If a shard of its last step has not crossed in 2 s, or no other pod can be reached, it goes to a second machine of its own pod instead.
The ledger then lists the step as **unacknowledged**, which `cotune explain` shows, and the workers exit. The store nodes copy it across at their own pace, and the leader then acknowledges it.

A relaunch in any pod starts from that step at once. If the leader asks every store node for 10 s while that launch waits, and some shard stays out of reach, as when its pod is lost, the launch starts from the last acknowledged checkpoint and logs the steps that it gives up.
A launch that was already reading the step then fails after 15 s, and the next one goes back.
`export` and `fork` take the newest acknowledged checkpoint. Periodic checkpoints and a job's last one always wait for both pods.

## The store under load

Each node has one queue for all jobs. A save for a signal goes first, then restores, then other saves, and third copies last. Within each kind, the job that came first
goes first. A node that is short of processor time also admits its callers one at a time. Overload therefore makes checkpoints later, and stops none.

A transfer tries another node when its own has been silent for a second, or has crawled for two. It keeps whichever would finish sooner. The same holds for the endpoints of your own S3 service,
though one that has been sent all of an upload gets 5 s to commit it.

A worker copies its shards into a buffer that it keeps, and uploads them behind the next steps. Allow for its share of the state in memory, or twice that where two pods
each bring a copy.

A job saves every `checkpoint_every` seconds until a fault has made it go back to a checkpoint and lose steps. After that it may save sooner: every √(2 × *C* × *M*) seconds, where *C* is how long its last snapshot took and *M* is
its training time for each such restore. That is never less than 30 s, or ten times *C*.

## Restoring

One worker of each pod downloads the checkpoint, and it passes from there down a tree of the pod's machines. Workers that share a machine map one copy, and each checks its hashes.
An optimizer's moments stay where they have arrived, unless a worker needs a copy of its own to update. Weights are copied into the model once all shards have been checked.

Pods that ask one node for a shard at the same moment share one read of its disk. The node uses about 200 MB of memory for that.

## Losing nodes

Any node may stop at any time, and all may lose power. One machine at a time may also lose its disk, or return with an old one. So may a whole pod, if two or more nodes are outside
each pod. Wait until `cotune status` shows every node as `serving`, with nothing beside it, before losing another.

The others notice a missing node within 3 s, and copy whatever is left on only one of them. Every read checks a hash, and each node reads all its files again in 1% of its time.
A bad copy is replaced.

| `cotune status` | meaning |
| --- | --- |
| `starting`, catching up | the others are replacing whatever its disk may have lost |
| `waiting` | it reaches no other store node, and answers nobody |
| its objects lack their second copy | they are being copied, or no suitable node has room |
| its disk may be old | it restarted while another node was away. New jobs and tickets wait for that one, or for `cotune override store:N`. Others resume if their checkpoint is within reach |
| cannot finish healing | no node has a whole copy of the named object. Fork an earlier checkpoint |
| `failing`, its disk is full | uploads go to the others. With no two that have room, nothing more is saved and nothing is lost |
| `failing`, it cannot write, or its disk hangs | an upload has just failed there, or its trial write of every 3 s has failed or hung for 15 s. While those trials fail, the others treat the node as down, and you can override it or drain it with `--lost` |

A checkpoint is reported as lost only once every node that could hold it has said that it does not.

## Under the trainers

A launch with the same ticket goes on from the cluster's checkpoint, which is restored before `on_train_begin` or
`on_fit_start`.

| | Hugging Face | Lightning |
| --- | --- | --- |
| it also holds | the `TrainerState`, each `ExportableState`, and the completions that TRL will train on again. At another size those are made anew | all of Lightning's own checkpoint, each rank's loader, if that has a `state_dict`, its sums for the epoch's metrics, up to 128 KiB, and its lists of the epoch's step outputs, up to 256 KiB |
| in mid-epoch, as under the stock trainer | `on_epoch_begin` comes again | `on_train_epoch_start` does not |

- **A stop is a pause**: the next launch trains on. Only a run that has reached its target, or that the library's early stopping has ended, stays
  ended, unless you ask to resume it.
- **`resume_from_checkpoint` and `ckpt_path`** start a new job, or count as usual if they are of the step at which the script
  stopped it. Otherwise the cluster's checkpoint outranks them. With `resume_from_checkpoint`, callbacks' state is
  restored only under `restore_callback_states_from_checkpoint`.
- **At another size**, `global_step`, `max_steps`, Lightning's `estimated_stepping_batches` and every interval in steps go on counting the first launch's batches.
  A whole-number `val_check_interval` is scaled to match. A figure over all ranks counts each earlier rank's sums once.
- **A signal** to any rank is passed on to all, and takes its course once the job is saved. Under Lightning, SIGTERM raises
  `SIGTERMException`.
- **A rank's death** reaches the others as SIGTERM. They save and exit with an error, for your launcher to start all again. Under Lightning they hold a copy of its metrics' sums.
- **Lists of step outputs** begin empty on all ranks, as under stock, after a death or a resize, or if too large. So let `on_train_epoch_end` allow for that.
- **A Lightning metric that was too large to save** computes NaN until it is reset. Early stopping and plateau schedulers pass over that epoch's end.
- **Under Lightning, a dataset, collate function or transform with a `set_epoch`** is refused at the start, as a relaunch in mid-epoch would not run the hook that calls it. Give it
  [a `state_dict`](../docs/data.md), or pass `cotune={"data_order": "epoch"}`. The job then calls `set_epoch(current_epoch)` itself, after your hooks.
- `eval_on_start` evaluates at each launch. At a relaunch it uses up none of an early stop's patience.
- The processes of a loader with `persistent_workers` draw on after a relaunch. A checkpoint has room for about 700 of them on each rank.
- Lightning calls `on_save_checkpoint` for the cluster's checkpoints too, before each validation, and before and after each epoch's end; and the `state_dict` of a data
  module or your own callback before each step. If you also have an `on_load_checkpoint`, the former must work after any step. Lightning asks
  for the training loader before it restores them.

### Saves and hooks

The trainer takes [a snapshot](../docs/steps.md#evaluating) before an evaluation, a hook that ends an epoch, and Hugging Face's `on_step_end` or save. If a signal or an exception cuts one of those short, all ranks save their first snapshot since the step.
The next launch does again all that followed it, so each hook counts once in the saved state, but may log or write twice. Lightning replaces a checkpoint that it had written, if PyTorch can read that with `weights_only`.

A signal waits for any other hook, and for a step, for up to `COTUNE_GRACE`. No relaunch can repeat Lightning's `on_train_batch_end` or Hugging Face's `on_log`. If yours may raise or take longer, call `trainer.job.step_done()` in it first.

So an average may be swapped in to evaluate. Keep it in a Lightning callback's state, or name it in `shared`.

An aborted step's changes are taken back in `state`, `shared`, Lightning callbacks' state and lists of step outputs, the parameters and the optimizer. The first three are copied before each step.
Parameters and the optimizer's state are copied only once a step has been seen to change them. If that very step is aborted, the launch fails unsaved, and the next goes on from
a checkpoint. Frozen parameters are spared that, up to 256 MiB more than is trained. While the job streams, a write to trained parameters or moments is not taken back.

## What differs

Hooks see what they would under the stock trainer, but for the following.

- `global_step`, `max_steps` and every interval count your own batches. If a step is larger than yours,
  a log, evaluation, save or stop inside it comes at its end. So does Lightning's validation while the job
  [streams](../docs/streaming.md), and a trainer's own checkpoint then holds rank 0's pod's optimizer state.
- While the job streams, `on_optimizer_step` comes after the scheduler's step, when the model holds the agreed weights. So it
  does in `on_step_begin`, and in a step's first `on_train_batch_start`. Hooks in between see their pod's own weights and gradients, so an
  average of the weights that is kept in `on_before_zero_grad` differs a little by pod. One in `on_train_batch_end` does not.
- Gradients are `None` until the step's last backward pass has been exchanged. The count of input tokens moves once a
  step.
- A step whose gradient is not finite counts, but leaves the weights alone. So does one with no label, if the loss is divided by
  `num_items_in_batch`. An aborted step's batches are heard of twice, but for the last one's end.
- Under Lightning, a stream that ends before its `__len__` is validated there. If it ends inside a step, that is an error, as stock would add the gradient to the next epoch's. `data_order="any"` allows a short step.
- A slow worker keeps its micro-batches, and the others wait for it, as under DDP.
- Evaluation and logging use the trainer's own process group, so `quorum` is 1. Inside a training step, make no
  collective call such as `log(..., sync_dist=True)`.
- `num_items_in_batch` is this worker's count times the workers. The job then weighs each token as the true count would.
  A backward pass that runs Python code, as under re-entrant checkpointing, first waits for the other workers' counts.
- Some random numbers are others than under the stock trainer, though as good. Under Hugging Face that is so with a streamed dataset, and where a sampler, or a dataset or collator with
  no loader process, draws from a global generator: `group_by_length`, say, or masking. Under Lightning it is so for a hook before the first batch.
- What Lightning's `on_train_epoch_start` tells the dataset counts in every epoch. The stock trainer opens the loader before that hook in the first epoch of each launch, and so [may miss it there](bugs/lightnings-relaunch-told-the-data-too-little.md).
- Only Hugging Face's `report_to` and Lightning's `logger` get cotune's metrics. Other callbacks, and `log_history`, see nothing new.

### The trainers' rarer refusals

These are beside [the manual's](../docs/trainers.md#what-is-refused).

- Both refuse more workers than the trainer knows of. A hook that changes the recipe is an error before the next step.
- Under Hugging Face, `should_epoch_stop` between micro-batches is refused. So is a subclass's own `num_items_in_batch`, if it calls `accelerator.gather` but is not the sum of that: return that sum.
- Under Lightning, `backward`, `optimizer_step` and `optimizer_zero_grad` may not be overridden in a strategy or plugin either. A strategy may not set DDP's `init_sync`, `process_group`, `device_mesh` or `mixed_precision`. A -1 from `on_train_batch_start`, or a batch that is `None`, is an error when it comes.

## Under Accelerate

The checkpoint also holds the modules' modes, the random generators and the places of the prepared loaders. A script that does not call `resume()` is warned at its first launch. When its relaunch is refused the checkpoint stays, and further objects may then be registered, after the others.

- An epoch of 100 batches is `islice(loader, 100 - first)`. Only the training loader's end cuts a step short.
- A prepared loader that is read beside the training one, as by `zip`, goes on by itself.
- A script sees each batch once. Each worker keeps its gradient until the next step, and sends it again if this one is aborted.
- After a resize in mid-epoch, the rest of that epoch is filled for the new number of workers, or cut short with `drop_last`.
- Random numbers differ from stock's if the dataset draws from a global generator with no loader process.
- A relaunch does not ask for `after_break` if the last epoch that was cut short ended at the same batch.
- An adapter may be merged before `end_training()`.

| the folder given to `load_state` is | the job |
| --- | --- |
| of its checkpoint's step, or later | goes on from the folder |
| earlier, and the count is in a registered object | loads its checkpoint, with that count. It is refused if the script then skips no batch, or as many as the folder would, since that could be another epoch |
| earlier, and the count is taken from its name | is refused. In mid-epoch it first saves its checkpoint as a folder to resume from: `step_37` beside `step_30` |
| written by stock, and the job is new | begins with its state, and counts from 0 |

| also refused | instead |
| --- | --- |
| training on after preparing a copy that only evaluates, in the loop | leave it unprepared |
| two trainings in one script | give each a launch of its own |
| a resize that splits a second loader's batch, or changes its shuffle | resize once its reading has ended |
| another global batch, with a scheduler that is stepped for each micro-batch and keeps its length | fit its length to the new number of steps |
| stepping for each micro-batch with no `accumulate` block | |
| `sync_with_dataloader=False` if a step would span two epochs, or a `break` before an epoch's first update | |

## Restores and revocation

After a restore, the leader takes up the store's copy of a job's record before it launches, exports, forks or collects that job, even one that the backup never knew. If a wrong backup of 0.3.0 or earlier is restored, no checkpoint is deleted, so the right one can still be.

A `cancel` is filed in the store too. While that is away the job still stops, but the command fails, as a restore could undo it. `delete` needs the store only for a job that has not run since a restore.

The store can hold a later step than any record if the leader could not reach it when the job last saved, or if 0.2.0 or earlier wrote the checkpoints. `export` and `fork` say that such a snapshot may never have been acknowledged, and only `cotune delete` removes it.

A store node deletes for a ticket only on a fresh word that it is not revoked: from most replicas, or from store nodes in every pod with at most one silent. A put at the S3 port needs that word too. A node that was cut off still takes a worker's uploads, as it must take a signal's save. The store keeps each revocation, and a replica on an empty disk honours no ticket until the store or another replica has told it.

`rotate` is refused unless every node's host says that the node has stopped. It learns of added store nodes from its own host's disks. A `cotune ticket` that fails or is cut short can always be repeated.

## Replicas and upgrades

The ledger has a checksum, and a copy that fails it gives way to the others. A lost machine's name may stop resolving. If a replaced machine comes back, its nodes stay out and log `replaced`. An override holds until the node answers again, and until then no wait or majority counts that node.

A node that has run before starts on a full disk and waits for room, but a new one ends with an error. If the freshest replica has no room to restart the ledger, make room or override it. One whose disk takes no write counts as missing.

A release refuses nodes and workers that are too old by name, and store nodes delete nothing for an older leader. From 0.4.0 or earlier, the store nodes first work out whether the checkpoints will fit on two of them. Forks still take no room if the file system has hard links, but each checkpoint of a mostly frozen model now takes its full size. So that the earlier release can be started again, upgraded replicas do not lead until the move has begun, or no store node has answered for their first 30 s.

## Workers that join

A worker that brings the job onto a link with a `fleet_cap` joins once other jobs have made room there, and that room is free again when it leaves. When a worker is given back, the job stands still until it has saved its last step. `torchrun --nnodes MIN:MAX` relaunches 30 s after a needed node has left. A resting rank counts towards the quorum, and costs no step if it is lost.

A rank that has missed steps takes the `shared` objects from another. A replacement gets new generators unless the checkpoint is of the job's last step, but those that were alike on all ranks stay so. A killed worker of a sharded job costs its whole pod's generators. If a job goes back before its first checkpoint, any rank that began it gives the opening weights again. Once the others would be a quorum, it takes that checkpoint at once.

A relaunch reads `waiting-for-copy` until the earlier workers stop or are found gone, or for at most 13.5 s after they were last heard. A launch that fails before its first step leaves the job's outcome as it was. A job reads `stalled` after no step for 10 s and three steps' time, and `out-of-reach` once its lead has been silent for 15 s or has closed its connection with no goodbye.

Under Kubernetes, the example Job fails once a rank has failed over 20 times, not counting evictions and SIGTERM. The Slurm script waits out any `GraceTime`, as Slurm 22.05 would not requeue a job that ends sooner.

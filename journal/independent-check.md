# Checking the promises from outside

**Problem.** `cotune check` reads events that the product writes about itself, and was written beside it. A
wrong assumption that both share would pass. So `benchmarks/audit` takes the promises from the docs, and has
clients and a judge of its own.

```sh
python -m benchmarks.audit run /tmp/audit    # as root, with nft and etcdctl; 6 to 9 minutes
```

## Options

| question | chosen | rejected |
| --- | --- | --- |
| is an update the right sum? | each sample's gradient is a fixed pattern of 1 and -1, and the sum is read off the weights | comparing workers' hashes, since all may be wrong alike |
| which contributions made a round? | each loss has a random part, so the mean loss names them | the product's stamps |
| what was saved, and when? | `etcdctl` on each member twice a second; a read that lacks an entry bounds its saving from below | one watcher, which only lags |
| bytes sent | nftables counters by group ID | the pacer's own count |
| who strikes? | each host derives the same schedule from the seed | a driver, which partitions would cut off too |

Each of the 24 checks must also catch a spoiled copy of the record, or the run fails.

## Runs on 0.1.0

Live training of tiny models: six jobs, 17 workers, three pods, three controllers and three stores.

| where | faults | rounds | result |
| --- | --- | --- | --- |
| one machine, seed 1 | 99 | 3,925 | a stale answer (1). Grants never bound, so the cap was halved |
| the same, with nothing fixed | 98 | 2,661 | passed: the stale answer depends on timing |
| the same, with (1) fixed and the leader also cut from its peers alone | 104 | 3,383 | a woken worker was not refused (3) |
| the same, with (2) and (3) fixed | 103 | 4,028 | only the false alarm about spares |
| the same, with that corrected | 104 | 3,866 | passed |
| ten machines, seed 2 | 283, and 18 power cuts or partitions | 7,817 | the store stalled (2), and one job never started |
| the same, with (1) to (3) fixed | 324, and the same 18 | 9,236 | passed |
| ten machines, seed 3, with a controller and a store destroyed and replaced | | 0 | no job started (6) |
| one machine, seed 1, at commit 01a174c | 103 | 4,364 | passed |
| one machine, after the last fix (`e06fadd`) | 103 | 4,083 | passed |

No run had a mixed round, a wrong sum, a repeated sample, a lost entry or checkpoint, or a rate over its grant.

## What it found

1. **A deposed leader answered reads for up to 3 s.** `status` said "frozen" after `unfreeze` had been
   acknowledged, and `export` could have taken an old checkpoint for the newest. Writes were fenced, but reads
   were not. The leader now proves its seat before each answer.
2. **Two store nodes stayed closed for over three minutes after the last fault.** Each repair that Garage is
   asked for queues a whole comparison, and retries asked ten times a second while a peer was dying. A
   comparison takes 1 s on loopback, which hid it, and 17 s between machines. Retries now wait for the last one.
   The same run left a bucket half made, so a fork failed. All kept checkpoints read back after a restart.
3. **A replaced worker that woke under a new lead was never refused.** It waited until the job ended.
4. **A job that diverged below 16 bits tried all 27 lower settings first.** It repeated none, so no promise was
   broken. It now takes 5.
5. **Dropping out-of-order grants had weakened `cotune check`:** it passed a gateway that went back to a
   higher grant. It now drops only a replaced generation's events.
6. **A new store kept a layout that had not been applied,** in one of three new clusters on separate machines. It
   showed `serving`, but never issued a ticket. The supervisor asked Garage for the version and then copied a file
   that still held the one before. Reading the version from the file itself cured that cluster.

## Where the audit was wrong

- It held the roll call to a grant of zero before a job's first generation. That now gets 4 kB a window.
- It called a version skipped that had run just before a restart, which then carried it over as pending.
- It took a spare process, kept waiting because the holder woke in time, for a woken one that was not refused.

## The second check, for 0.2.0

Eleven jobs with 30 workers now also meet outages of 13 to 18 s, pods split while both sides reach the controller, SIGTERM,
a second launch, a revoked ticket, and two full stores followed by the third's lost disk. Pauses and partitions are made
with signals and nftables; power cuts and new machines come from outside. It is live training of a linear model, under `joint`.

| new question | how it is judged |
| --- | --- |
| who was in a round, if ranks may be absent? | the mean loss and the count of samples name the contributions |
| does each sample count once? | a round takes the samples that follow those already in its weights |
| and under local steps, where a script sees no rounds? | gradients do not depend on the weights, so each restore, export and end must be the sum of a known set of samples |
| was a committed step done again? | only after a divergence, a trial or a second launch, or if all that held it were lost |
| did only one side go on? | no round ran without a process between two of its own steps |
| no harm | the ledger's settings against the owner's options and the operator's pins |

| where | commit | faults | rounds; local steps | result |
| --- | --- | --- | --- | --- |
| ten machines, seed 2; and seed 3 with power cuts | before `0189337` | | | jobs never came back (7) |
| ten machines, seed 2 | `725e53f` | 181 | 1,913; 1,207 | (8) |
| ten machines, seed 3, a store replaced | `725e53f` | | | (8), and twice 28 to 39 kB over a grant. A slip started one replica twice; the second was refused |
| one machine, seeds 4 to 8; 6 to 8 cut short by a slip | `725e53f` | | | (8), (9), (10) |
| ten machines, seed 2; a replica, a store and a pod's machine replaced | `b4e51ad` | 181 | 1,341; 2,501 | no breach. One alarm: a job ended without the two ranks whose machine was being replaced, as it may |
| ten machines, seed 3; five power cuts on one, then one on all, after some jobs had ended | `b4e51ad` | 236 | 2,356; 2,326 | no breach. Eight alarms: the hosts launched five ended jobs again, and those took two more steps |
| one machine, seed 4 | `b4e51ad` | 154 | 1,150; 2,105 | passed |
| one machine, seed 8 | `b4e51ad` | 166 | 1,241; 2,017 | (8), which ended that launch; 5 kB over a grant; one step done again, whose one live holder had been replaced |
| one machine, seeds 4 and 8 | `d22ebd6` | | 1,735 rounds | neither (8) nor (9). Two new alarms: the first two of those that remain |

Each of the ten machines had one or two cores. Their runs have yet to be repeated with the fixes of (8) to (10), and no live run has had
that of (10). Every check caught its spoiled copy in the ten-machine runs of `b4e51ad`.

Beside it, on `b4e51ad` unless named:

- **10,240 workers** (live replay, six machines of 8 cores, `cotune run scenarios/live/full-size.toml --workers-per-process 1
  --scale 300 --machines ...`): all 40 jobs reached their target, in 199 s (geometric mean; worst 257 s), with no breach. The next
  configuration was saved 1.3 s after the leader was killed. A killed worker held its job for 2.7 s and its return for 5.4 s, with
  no step done again. `largest_move` was 0.325. On `ce40823`, with other recordings, it passed too.
- **The explorer** (simulated, seeds 0 to 8,999), also with the fix of (9): six breaches. In 668 and 2095 a pre-emption during
  a partition saves a step that is one behind. In 2612, 5246, 6248 and 6730 workers of a replaced generation, cut off, send beside the
  new one for 0.8 s. Seeds 1504, 1753, 2831, 6254, 6388 and 8747, which once breached, pass.
- **`live_faults.py scenarios/live/faults-training.toml --seeds 1`** (live training): 80 faults on `deep-lm`, and no breach.
- **400 jobs for 40 minutes** on `b157afd`, on 4 cores (`benchmarks/control_plane.py --jobs 400 --pods 20 --minutes 40`, with real
  leads that stand for their workers). The leader and its etcd member had 403, 415, 426 and 428 MB at each ten minutes, and at most 428.
  Open files stayed at 443.

### What it found

7. **A dead job waited for ever to start again.** On a capped link, a job that dies while no replica leads waits out a lease
   of 120 s, and each new leader began that afresh. Four of ten jobs never came back. The silence is now saved.
8. **A job returned to a setting that had diverged,** in four runs of seven. It tried lower rungs or a larger batch first, and
   the controller's rule on bad micro-batches cut that batch back. Rungs at or below one that diverged are now barred.
9. **Seven committed steps were done again.** The losing side of a partition and one new process made a quorum, and evicted
   a live worker that held later steps. A crew that is behind and not whole now waits 15 s for them.
10. **An upload left in one burst after a cut:** 87 kB in 0.25 s, at a grant of 67 kB/s. aiohttp and asyncio's TLS held what the
    pacer had let through. A stalled upload now takes 32 kB from the pacer, and took 80.

These remain:

- After `stop(reached_target=True)`, a rank that was cut off as the job ended read `job.outcome` as `missed`. The ledger was right.
- All ranks were started anew while one old process lived on, and the job went back 182 steps to its checkpoint. A second launch
  takes no state from the first.
- That lease still costs a job two minutes of a leader's time, and under these faults over five minutes in all. Several jobs
  stood still for most of each run, which also thins the evidence. A relaunch at the old lead's address could prove it dead.
- A lead that is cut off just after a commit may be the only one to hear it, and the others do that step again.
- SIGTERM in a trial saves the step before the trial: 45 steps back, once.
- With two stores full, `cotune revoke` says that it is unconfirmed until there is room.
- A new process that reaches a lead which is being fenced fails with that lead's error, and must be started again.

### Where the audit was wrong this time

Each of these was changed after a run had shown it, and the judge now also excuses the errors and the one step listed above.

- It gave jobs 90 s to end, less than that lease. They now get 210.
- It allowed 4 kB a window before a job's first grant. TLS handshakes take about 2.4 kB a rank, so that is now for each rank.
- It counted bytes that its own firewall then dropped, which TCP retries at once.
- It held 4-bit local steps to 10% of the sum. The codec alone gives 6 to 10.5% on the 64 weights that are read; the limit is 15%.
- It added up the ceilings of jobs whose lease had lapsed, and took the empty steps that end local steps for a divergence.
- It expected a job to end on samples that it had gone back from, and a pin's local steps even from a crew in one pod.

## The third check, for streaming

Seven of the eleven jobs now stream, five by a pin, and one more may by default. A round is a step again, so they get every check
that summed jobs do: versions, samples, restarts, grants and pins. The checks of local steps are gone. These are new:

| promise | how it is judged |
| --- | --- |
| one model between steps | all ranks' digests before and after a step, aborted ones too; and within a step, those of a pod |
| each sample counts once | the script reads its pod's own weights during a step. Their mean, by shares of the batch, must move by the step's mean gradient to within 0.001, at any bits and landing |
| pieces really land | a pod stays within 4 + 3 / bits steps' worth of the agreed weights, in mean square |
| no pod's work is dropped | only with a lost gateway or pod, or on going back to a saved state |
| checkpoints and the end | a pod's own weights to the bit, or the settled mean; never the agreed weights. The end must be settled |

Comparing the agreed weights with the true sum was rejected: at 0.5 bits they lag by several steps, which would hide a lost sample.

Live training on four cores of a busy machine, which thins the evidence. Workers now run at a lower priority than nodes.

| run | faults | rounds; streamed | result |
| --- | --- | --- | --- |
| seed 1, 300 s, on `4c0fe00` | 214 | 1,169; 902 | (11); two signals whose saves outlasted the grace, before the stash; 1.3% over a grant in one window |
| the same with (11) fixed, and the stash | 201 | 939; 724 | (12). One alarm: a job was revoked before it had started, and so was never listed |
| seed 2, 200 s, on `6b285cc` | 133 | 1,039; 818 | (12); a job's ranks all failed with "another lead has begun", after ranks were replaced; a job ended as the disks were full, and raised |

11. **A step ran under two batches.** A streamed step was aborted after its pods had updated, and the next generation began with a
    pending version at twice the accumulation. The pods kept their updates, so half of the step's samples never counted; going down
    would have counted some twice. The step is now redone with the batch that it had. The explorer had missed it, and now checks.
12. **A job restarted at a setting that had just diverged.** Its bad steps spanned 8 bits at two accumulations, and the smaller batch
    was excused as a retreat that inherits bad weights. But no step had updated them. A retreat is now judged against the last that did.

The next runs had 8 cores to themselves, or ten machines. Each came after the fixes that the earlier ones called for.

| run | faults | rounds; streamed | result |
| --- | --- | --- | --- |
| seeds 11 and 12, on 4 cores | 130 in the second | 1,755; 1,369 | (16), and an alarm |
| seeds 41 to 43, 200 s | 411 | 18,020; 15,393 | (14) again, (17), and alarms |
| ten machines, seed 51, 300 s | 205 | 10,452; 9,277 | (14) again, (17), and alarms |
| ten machines, seed 52; three power cuts, and a store replaced | 200 | 5,976; 4,007 | (18), and two alarms |
| seed 61, 200 s | 138 | 6,222; 5,244 | one alarm, and one spoiler that missed. With those corrected, the record passes |
| seed 71, 200 s, on 4 cores of a full machine | 132 | 1,077; 724 | no breach. Grants hardly bound, and two more spoilers missed, which now strike at several steps |

13. **An upload passed a small grant by 1.3%.** Streaming was only the occasion. Each 16 kB was paid for and then written at once, which at
    50 kB/s is a third of an interval. Uploads now go by the pacer's quantum, and wait for acknowledgements.
14. **A new rank 0 and a spare process passed for a second launch.** They evicted the healthy lead, and then joined it and failed with it.
    A process that has not trained now looks for another lead. That alone still lost steps, so a new lead also keeps a spare waiting for 5 s.
15. **A job that ended while the store was full failed.** Its last checkpoint now waits for room.
16. **A script's state was saved a step behind.** 3 s after a signal the script was interrupted wherever it was, though it still stepped, and
    so between a commit and its own count. Those seconds now count from when it last left the job.
17. **A settling dropped a tenth of the squared distance,** not a fiftieth, where many distances were exactly zero. Their masks took half
    of its bits, and now come on top.
18. **A gateway passed its grant by 1.5% as one of two peers was cut off.** A connection was charged for retransmissions only when it next
    wrote, and with large packets they are many bytes. Every write now first charges for all connections.

The alarms were the audit's own mistakes. Whoever made the fixes above also made these changes to it:

- Samples that a state already holds, after a fault in a streamed step, add no gradient when the step is done again. The judge now
  then accepted any such set that pods had really begun, which was too lax; see the fourth check.
- A pod may be lost before it begins the step in which the others keep their updates.
- A job that stands still between two generations is not counted against the cap, as its share may be free.
- A job that is revoked before it starts is never listed.
- Steps are lost to a second launch if all their live holders were ousted. It had looked only at the first holder.
- Spoilers edit a contribution that was summed, not one that may have been aborted. A rank that had ended is not launched after a power cut.

It also checks now that a script's own count of steps comes back with the rest. One loss remains: if all ranks are started anew while
one old process lives, they take no state from it. That cost 203 steps once.

## The fourth check, on `e5d86d8`

It was made by a model that wrote none of the code, after the last change to `src`.

### The changes to the judge, reviewed

| change | verdict |
| --- | --- |
| any begun samples may be spent | **too lax.** It passed an older record in which four samples were in a checkpoint and then counted again. The set is now read off the weights. After a lost gateway or a second settling it cannot be, and any begun set still passes: under 2% of the rounds of seeds 91 and 94 |
| a pod lost before it began the step | now only if the step was aborted. That pod's samples of the step are counted as seen and add no gradient, which the docs allow as what it "had not landed" |
| a job between generations is not held to the cap | now only until its new generation is saved |
| a job revoked before it starts is never listed | sound |
| a second launch ousts all live holders | within promise 4, but it is lost work: 67 and 161 steps below |
| `cotune check` follows a state through several generations | sound: it must still descend from the checkpoint |
| spoilers strike at several steps | the checks are the same, but one caught edit is now proof enough |

The tuner marks every decision as resting on evidence, so neither judge could fault its bits. The audit now refuses that mark from
a finite schedule. A twelfth job has three pods of one worker and a `late` landing, and half of each micro-batch's time is in its backward
pass. In a trial with a counter added, about 85% of its votes left early.

### Runs

The audits are live training on ten machines of one or two cores, for 300 s. Each also had a second copy of a job.

| run | faults; from outside | rounds; streamed | result |
| --- | --- | --- | --- |
| seed 91 | 188; three power cuts and a store replaced. A controller's replacement and two more cuts came after the jobs | 10,307; 9,126 | **failed:** (19), and the last cut struck the reading back |
| seed 94 | 183; a controller replaced, three power cuts, and one on all ten. Two full stores, then the third's disk lost | 5,591; 4,964 | **failed:** (20), (21), (22) |
| seed 93 | 189; a store replaced while the other two filled, three power cuts, and one on all ten | 8,093; 7,255 | passed, once a missed spoiler had led to a stricter check |
| one machine, 54 times a kill and then SIGTERM to the rest | 108 | 9,243; 8,077 | no breach, once the client logged early votes |

No run had a mixed round, a wrong sum, an unsaved or skipped version, a restart behind a checkpoint, or a rate over its grant.

19. **An acknowledged checkpoint was lost with two of the three stores' disks,** which is outside the promises. The replacement took 87 s, not
    55, and overlapped the audit's own wipe. The third store had been paused during the upload, and did not get its copy in the 75 s
    that followed, 30 of them calm. The job stopped, and did not go back to an older step.
    *Cause:* in that run the third store was still catching up after a restart when its peer went; that was not reproduced. A gap beside it was:
    a store healed only when Garage reported a peer as back, and Garage may never report a pause. After one of a minute, on loopback, it still
    lacked rows 100 s later in 3 runs of 3, and called itself healed. *Cure:* each store compares its row counts with the others' every 5 s, and
    heals if it lags twice running. It then had everything in 4, 4 and 21 s, and 2,534 uploads in a minute raised no false alarm. Counts cannot
    show two stores that missed equally many rows; those wait for Garage's own pass. A read that finds no whole copy now says so, and to fork.
20. **A job opened at a setting that had diverged.** Its retreat was saved, but its workers died before a step ran under it. At the relaunch
    that version was dropped, as its grant no longer fitted, and the tuner went on "from where it was": the last confirmed setting.
    The ledger's memory of the failure was whole. `e5d86d8` has this fault.
21. **A store that starts on a full disk dies with a traceback,** as it cannot write its process ID. It came back once there was room.
    *Cause:* the lock's file was emptied first, and another writer took the freed block. *Cure:* the ID is written over the last. On a full
    tmpfs, a store and a replica that had run before started, the store to wait for room, and a new node failed with one line.
22. **One job never got its ticket,** even 100 s after the last fault, though a later job and a fork got theirs. Two hosts were asking for it
    while stores were killed and wiped. The audit kept no error text, as it now does, so the cause below fits the record but is not proved by it.
    *Cause:* Garage's `CreateBucket` names the bucket and then opens it to the key, in separate writes. We meant to finish that, but Garage 2.2 lists
    for a key only the buckets that it may use. So we saw none, asked for another, and were told "Local alias already exists" for ever. It needs no second
    issuer: killing the stores during admissions left 3 jobs of 15 so. *Cure:* open first and name last, each by a call that may be repeated, and if the name
    is taken, finish the bucket that has it. Nothing is deleted or renamed. The same kills then left none of 21, and two issuers with kills and pauses none of 29.
    `fork` shared the fault, as it issues a ticket. `revoke` and `rotate` write nothing to Garage.

The audit was wrong four times, and was changed after the run that showed it. Nobody else has reviewed these changes.

- It dated a power cut by the host's boot, after the survivors had gone on. It now takes the host's last record.
- A late landing leaves the agreed weights as they were, so it took an abandoned run of a step for the present one.
- Its client logged a contribution after the backward pass, and so missed one whose worker voted early and was killed.
- It let an abandoned run of the last step excuse an end that was not settled.

Beside it, in live replay:

- **10,240 workers** on nine machines of 8 cores (`cotune run scenarios/live/full-size.toml --workers-per-process 1 --scale 300 --machines ...`),
  with the spine now 85 to 100% full so that jobs stream: 73% of 4,653 steps did. All 40 jobs reached their target, in 243 s (geometric mean; worst 352 s),
  with no breach and no repeated bad trial. A configuration was saved 0.55 s after the leader was killed. A killed worker held its job
  for 2.8 s and its return for 5.3 s. Five jobs that went back to one model stood still for up to 22 s. `largest_move` was 0.225.
- **400 jobs, for the first 49 minutes of an hour,** on 6 cores (`benchmarks/control_plane.py --jobs 400 --pods 20 --minutes 60 --faults 3`). The leader and its
  etcd had at most 453, 472, 482, 487 and 494 MB at each ten minutes. **That is not flat:** the last 20 minutes added 0.6 MB each, mostly in Python. Open files stayed at about 450.
- **The soak, for its first 54 minutes,** on 8 cores (`benchmarks/live_soak.py`), with some jobs streaming and 132 of 162 ended. By sixths, the largest controller had 98, 103, 108, 110,
  110 and 113 MB, etcd 24 to 35, and Garage 687 and then 649. It judges its history only at its end, which is not recorded here.

## Not covered

- Below 1 bit the sum itself is not checked, only that all ranks agree and that each contributed once. At 2
  and 1 bits the check is loose, because feedback delays part of a gradient.
- A rate may exceed its grant unseen by up to about 30%, as few windows are wholly bound.
- The sixth promise's limits on loss and time, and whether a claim of evidence or a trial is justified.
- That a job which is cut off halves its rate; that no step is saved after its loss went bad, or stashed without need; a falling learning rate.
- Under streaming: the optimizer's state, as the jobs use plain SGD; models of several shards; and the bytes that a setting sends.
- Jobs of over four workers, link monitors, other tenants, herding, clock skew, five replicas, a replica's full disk, torchrun,
  `override`, `restore`, `rotate`, and training on from a fork.
- Between machines the stores seldom finish comparing before the next fault, so few of their disks were lost there.

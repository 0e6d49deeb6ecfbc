# The record check of 0.6

A model that wrote none of the product recorded what scripts and commands sent and got back while nodes failed, and judged those records against the promises. It then fixed the one wrong answer that it found.

**No run mixed a round, reverted a configuration, passed a grant or lost an acknowledged checkpoint.** One run found an export that lacked its last steps. The audit failed at its new seed, and [four faults are open](#still-open).

## What is promised

| source | promise | since 0.5.1 |
| --- | --- | --- |
| [promises](../docs/promises.md) 1 to 3 | one version in each round; saved first, and never reverted or skipped; delayed, never guessed | the same |
| 4 | no start behind an acknowledged checkpoint; a signal saves the last step | narrower: a busy script is not interrupted, and gives only its snapshot, if it has one |
| 5 | within the grant | stricter, at a price: only a goodbye frees a whole grant, so a killed launch strands half |
| 6 | no harm by default | narrower: a job that ends only at a held-out target sends what fits, with no word from its owner |
| [the contract](../docs/contract.md) | stock PyTorch's steps at 32 bits, the same on all workers; a relaunch equals an unbroken run | narrower: nothing after `step_done()` is saved, and a rank that a signal finds drawing may draw otherwise. New: `evaluate` is repeated |
| the project's aims | a failover keeps what was learned; controllers do not herd | the same; not checked here |

## The method

All runs but the explorer's are live training, on four cores of a machine whose load was up to 2.5 times its cores. Every seed was fixed before its run. Every node and worker had a network namespace, behind a router that counted bytes.

The load and its judge of 16 checks share no code with cotune, and are not in the repository. A sample's gradient is a small whole number, so a summed update must equal plain PyTorch's, and a tally in the weights must hold each sample once.
Four or five jobs run at a time, each with a fault 3 to 10 s after its last: kills, signals, exits, pauses, hangs, cuts and second launches. Meanwhile the leader and store nodes are killed, paused, cut off, wiped or rolled back, and an operator pins, exports and forks.

For `evaluate` we added one load and one check. The function overwrites the weights for a while, and counts at its start and its end. Each step must find every due evaluation done once, and whole. The check was not tried on a spoiled record.

## Every run

| seed | commit | load | faults | updates | result |
| --- | --- | --- | --- | --- | --- |
| 60101 | c1560ec6 | streamed | | | void: a native module was stale. It was rebuilt, and the seed run again |
| 60101 | c1560ec6 | streamed | 75 | 2,927 | 10 pods' momenta (1) |
| 60107 | c1560ec6 | `evaluate`, slow steps | 86 | 1,495 | **an export miscounted samples** (2); 7 steps done again (3); 1 step (4) |
| 60102 | c1560ec6 | `step_done()`, handlers | 84 | 4,521 | 6 momenta (1) |
| 60104 | cd586549 | the audit | 212 | 2,727 | **failed:** the later of two launches was ended (5), and two spoilers were not caught (6) |
| 60103 | bb47ba7b | summed, coded and streamed | 80 | 2,952 | 8 momenta (1); a standstill of 123 s (7) |
| 60105 | bb47ba7b | full grants, and launches beside a cut-off one, by a second rig | 13 | 1,255 | passed. Its operator had no job to pin, and so forked none either |
| 60106 | bb47ba7b | 44 short jobs | 79 | 2,895 | passed |
| 60108 | 836d95ab | `evaluate`, slow steps | 86 | 1,848 | 1 step done again (4); a replacement lingered (8) |
| 60198 | 352df6e7 | streamed | 62 | 3,105 | 12 momenta (1) |
| 60197 | 352df6e7 | `evaluate`, slow steps | 63 | 1,060 | passed |
| 60199 | 352df6e7 | summed, coded and streamed | 76 | 2,893 | passed |

| the explorer's first seed | commit | schedules | breaches |
| --- | --- | --- | --- |
| 6010000 | cd586549 | 150 | none |
| 6011000 `--rank-state` | cd586549 | 150 | none |
| 6012000 `--patient` | cd586549 | 150 | 6012063 (9) |
| 6013000 `--grows` | cd586549 | 100 | none |
| 6014000 `--machines` | cd586549 | 100 | 6014081 leaves only a stash, after pauses and a slow store. No step is lost to it |
| 6020000 `--patient` | 836d95ab | 150 | 6020009 leaves only a stash, after cuts, as it does on 0.5.1 |
| 6021000 `--rank-state` | 836d95ab | 150 | none |

## The breaches

1. **The check is out of date.** It wants each pod's momentum to hold only its own gradient, and pods now share outliers. We left it as it is. Under Adam, in each of those updates, the pods' mean still equalled the whole batch's gradient. Our first test of that weighted short steps wrongly, and it cannot judge a step in which a pod has no sample.
2. **Fixed.** A streaming job's checkpoint from snapshots is not settled. A load adds the pods' distances, but `cotune export` did not, so its model lacked 10 of 800 samples at 1 bit. A fork was right. The header now names the weights, and the export adds the distances.
   We could have called the agreed weights the export, as `job.export` does. Then one step would export differently according to where a signal fell.
3. A cut at a step's end left the ranks of a job with `state` a step apart, and a signal followed. That is [known](bugs/pods-can-stash-different-steps.md). The cut outlasted the signal by only 2.5 s, of a grace of 10.
4. A rank with `state` exited in its launch's first three steps, which saves nothing. That is documented.
5. Two launches waited together. The later one was given a generation, and the earlier one's request then evicted it. No step was lost. With the replicas paused, the later launch lost in 3 of 5 jobs, and in 1 of 5 on 0.5.1.
6. The job `coded` took about 120 steps, and never left 32 bits. So this run says little of coded sums.
7. A job began at a ceiling of 100 kB/s, which cannot rise until a round commits. Its state then took about 9 s to send, and [each fault began that anew](bugs/a-states-transfer-began-anew.md). It went on 11 s after the last fault.
8. Rank 0 was pre-empted in the last evaluation, and its replacement started a second before the others finished without it. It was still waiting for them after 38 s, though the ledger read `finished`. A new rank 0 waits for others to call it, and none does. A script for this showed it once on main, and once on 0.5.1.
9. Each of a lead's first three steps met an evaluation of 80 s. It took that for a usual step, so `status` gave no reason for the next one.

## Still open

[Breach 3](bugs/pods-can-stash-different-steps.md), if the cut lasts for three fifths of the grace. Two seeds still leave only a stash, and lose no step. In 6014081, a paused worker wakes to a job that has failed without it.
In 6020009, the process that finds a pod's stash names a pod that does not exist. The save was given up at once for that, as in `--rank-state` seed 9 once the draws had moved. It now waits for that rank to be started again, but here nothing ends the process in time. To turn it away would also end one that has really moved.

Breach 5 is fixed. Clocks may disagree, so a waiting lead reports its age, and the lead that it would evict compares that with its own. The younger one stays, and has the other refused once it has committed a round. Until then the other waits, in case it dies.
We first thought that the ledger must keep the age. But both leads repeat their word, so a failover loses nothing. A delay only makes the asker seem younger, which gives the old outcome. So does a launch that has changed its lead.
Breach 8 was a wait of about 70 s. That process first asked the ledger after the end, so it took itself for a relaunch, whose other ranks get a minute. The leader now says how long ago it wrote the end, and a process whose session is older waits for 10 s.
One whose session begins after the end still cannot be told from a relaunch. The age of its process would not do, as one script may launch a job twice.
Breach 9 is fixed too: a usual step no longer includes the evaluation before it.

Not checked: harm to the loss, herding, the learning of bad settings (none diverged), skewed clocks, trainers, sharded models, retention and upgrades. Few of the router's windows were near a grant: 237 at over 80% of it.

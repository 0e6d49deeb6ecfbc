# The last outside check of 0.5

A model that wrote none of the product recorded what training scripts and commands sent and got back while nodes failed, and judged those records against the promises.
All runs are live training, on five to eight cores of one overloaded machine. The scripts were throwaway ones, and are not in the repository.

**In the last runs, no fault gave wrong weights, mixed a round, reverted a configuration, passed a grant or lost an acknowledged checkpoint.** Seven of those 18 runs broke another check. [Three bugs that were found](#still-open) are still open.

## The method

Every machine had a network namespace, behind one router. A cluster had three replicas, and two store nodes in each of two to four pods. Links were token buckets, whose speed was drawn anew every 10 to 30 s, so that the packing of 16-bit sums switched.

Each sample's gradient was an outer product of small whole numbers, scaled by powers of two. That gives two tests which need nothing of cotune:

- Every partial sum is exact in bfloat16. At 16 or 32 bits, each rank's weights and AdamW's moments must therefore equal plain PyTorch's to the bit, after every step.
- Under SGD, a regression of a tensor on those products tells how often it holds each sample. Streamed and coded jobs must be within half a sample of the right count, for every sample and tensor.

Workers, leads, pods and whole jobs were killed, signalled, paused or cut off, singly and in pairs. Links were split, cut one way, flapped, reset, or made to lose 8% of their packets. Meanwhile the leader or a store node was killed, paused, cut off or wiped.
Store nodes were also rolled back, a pod's were wiped together, and all nodes were killed at once. One job ended at the start of each run, and its checkpoint had to outlast all of that.

## The promises

| promise | check | spoiled record that it caught |
| --- | --- | --- |
| One version in each round | all ranks have one version, setting, packing and hash of the weights; a streaming pod's have one optimizer | a rank's bits, packing or weights |
| All take the same steps, as stock PyTorch would; a resume equals an unbroken run; packing changes no bit | equality with plain PyTorch, for each shard under FSDP2 | all ranks' moments alike |
| An aborted step has the same data, and the others load an absent rank's | each step takes the samples that are due | a sample taken twice |
| Streamed weights hold each sample once | the regression, on exports and at the end | one more sample's gradient |
| A saved configuration is never reverted | no entry changes, and no later read lacks one | an entry changed; one removed |
| None is used unsaved, or skipped | each round's version is the ledger's, was logged before it, and follows the last | a skip; a late save |
| Without a controller, workers train on and guess nothing | rounds go on through an outage, under no new version | a new version |
| No restart is behind an acknowledged checkpoint; the store outlasts a lost disk or pod; a drain loses nothing | starts and exports against the ledger; every kept checkpoint exports with the right weights | a start from step 0; a wrong export; a failed one |
| A signal or a lost worker costs no applied step | a job goes back only if all holders of the step, or of a streaming pod's state, were killed, or a sharded job could not save | a step done again |
| Within the grant | the router's count is never over 1.125 of the ceiling in two intervals running | half as many bytes again |
| No harm by default | a job runs only the settings that its options allow | a step at 1.4 bits |
| A job ends alike on all ranks, saved | no error, no stall of 200 s, and the last step exports | another last step |

All 18 spoiled records were caught on run 7102. Each other run caught 15 to 17. The three that some missed need a job under SGD, rounds during an outage, or a full grant.

An earlier outside checker has 15 checks of its own. It adds five replicas, torchrun, second launches, forks, the fleet's cap, and the promise that a setting which diverged is not tried again after a failover.

## The last runs

They ran at `229b8965`, whose source is that of `10204ef8`. Seeds 7101 to 7116 and the judges were fixed beforehand. Seeds 7117 to 7120 were added to aim at the store.

| seed | jobs | faults on jobs | on nodes | steps | result |
| --- | --- | --- | --- | --- | --- |
| 7101 | no option; three pods with a sparse table and infinite gradients; an operator's pins | 45 | 7 | 889 | **one step done again** |
| 7102 | `min_bits=2.7` under AdamW and SGD; full grants | 40 | 8 | 636 | held |
| 7103 | 4.3M values in shared memory, summed and streamed | 32 | 9 | 462 | **one step done again; six workers died as they loaded** |
| 7104 | FSDP2, under `Session` and `Job` | 36 | 8 | 459 | held |
| 7105 | a checkpoint every 3 s | 65 | 14 | 562 | held |
| 7106 | streaming, with every landing, and switches to sums | 77 | 9 | 1,738 | held |
| 7107 | 32 workers, summed | 17 | 9 | 275 | held |
| 7108 | 32 workers, streamed on four pods | 15 | 7 | 238 | held |
| 7109 | streaming, with faults during recoveries | 74 | 10 | 2,038 | held |
| 7110 | short steps, with faults during recoveries | 63 | 8 | 3,101 | held |
| 7111 | averaged weights | 40 | 9 | 689 | held |
| 7117 | store nodes struck in uploads, restores and drains | 65 | 19 | 550 | held |
| 7118 | the same | 66 | 21 | 803 | **one job stalled** |
| 7119 | the same | 30 | 15 | 220 | **both jobs stalled** |
| 7120 | the same, with tickets issued again | 47 | 15 | 373 | held |

In all, 25,064 states equalled plain PyTorch's, 828 checkpoints were acknowledged, and 716 exports were read. Of the aimed faults, 21 met an upload, 22 a restore and 24 a drain; the first two were told by a node's traffic.
The SGD job of 7102 mostly ran at 5 bits, so at 2.7 little but the ranks' agreement was checked.

| seed | the earlier checker's jobs | faults | steps | result |
| --- | --- | --- | --- | --- |
| 7112 | seven kinds | 88 | 2,755 | **one step done again; two standstills.** It caught 19 of 20 spoiled records; the other needs two reads of one job's ledger, and had one |
| 7113 | shuffled data | 73 | 5,243 | **one step done again** |
| 7114 | full grants | 38 | 1,210 | **one standstill** |

The breaches have these causes:

- **Each step that was done again** had been applied in one pod alone, just as a cut came. That is [a known issue](bugs/one-pod-can-apply-a-last-step-alone.md).
- **The dead workers** are the second open bug below.
- **The stalls of 7118 and 7119 were the rig's fault.** It drained every node that the tickets named, which the manual warns against. Every kept checkpoint still exported with the right weights. The rig of 7120 issues new tickets, and nobody else has checked that change.
- **The standstills** lasted 68, 112 and 172 s, and each met further faults. In the second, torchrun's workers were killed again before they had started. In the third, a streaming job's state was crossing at 0.29 MB/s of a grant of 0.3, and began anew after each fault. It had not arrived when the run ended.
  The first was a restore on four pods that was struck twice. None gave up a step.

The worst of 235 regressions was 0.36 of a sample off. Before `e7cf500f`, which settles on a grid of one step, the worst that was read had been 0.11.

## Packing

| test | cases | result |
| --- | --- | --- |
| the coder on two or three pods, with masks, outliers, denormals, negative zeros and values that are not finite | 2,964, and 540 at the end | the same bits as unpacked |
| the collective on one to five pods, with sparse rows, aborts and switches | 190 rounds, and 385 at the end | the same bits |
| small real models, pinned at 16 bits for 24 steps, at 10 to 200 Mb/s | 7 pairs, at `a9140893` | the same weights; packed steps were 8 to 28% shorter |
| the same with no pin | 3 pairs | 60 and 25% shorter, and once 12% longer |

Each pair ran once, on busy cores, so those times are rough. These four tests had no spoiled control.

## Still open

- **A job on three pods with a sparse table [can stay at 32 bits](bugs/packing-can-leave-a-job-at-32-bits.md) on a slow link.** No check saw that; the counts of 7101 did. Three runs with no fault (seeds 30 to 32) did not isolate packing as the cause.
  In two, one of them with packing off, the job never left 32 bits.
- **A forked worker [can die as it loads a large state](bugs/a-forked-worker-can-die-as-it-loads.md).** A small script failed in 3 of 60 forks, and in none of 120 whose child first called `torch.set_num_threads`.
- **In a job's first streamed epoch, a short last step weighs samples by pod.** Of 17 samples, one had half of the step's weight. By the code, so it is in every epoch whose counts differ from those of the epoch before.

Two smaller things remain. Pods keep their usual shares, so by the code, while one of eight streaming workers is away, samples weigh 1.17 in its pod and 0.875 in the other. And if the gradient of rank 0's pod is not finite, a streamed step changes no buffer, though it is applied. The manual does not say that.

## Found and fixed

| what was found | fixed by |
| --- | --- |
| A streaming job whose pod was cut off twice gave up all steps since its checkpoint, just as the pod came back | `a45f6f29` |
| A restarted lead did not wait for a streaming pod | `269d3092` |
| Every epoch's short last step weighed samples by pod | `d2fe9c69`, in part |
| That fix counted samples twice, if a pod had been away at the end of the epoch before | `2ffd24c2` |
| On a link that drops, `explain` gave up to 1.5 times the bytes that were sent. Its bits for a value did not say that unpacked steps were left out | `e2346095`; the bytes were not compared again |

## Earlier runs

They followed the trunk from `965b4a78` to `424270dd`, and the rig changed between them.

| seeds | result |
| --- | --- |
| 1 to 6, 10 to 13, 15, 20, 22, 23, 25 to 27 | held |
| 7 | void, as the source was updated under it |
| 8, 9 | the pod that was cut off twice |
| 14, 18 | the restarted lead |
| 16 | the judge was wrong: a sharded job's workers are meant to exit when one is lost |
| 17 | the judge was wrong: the last worker that held a pod's state had been killed |
| the earlier checker's 1 and 2 | many breaches, from its age. Seed 2 also showed the short last step |
| its 19 | the samples that were counted twice |
| its 21 | the buffers after a gradient that was not finite |
| its 24 | one step done again, and torchrun's workers killed before they had started. It caught all 20 spoiled records |

The earlier checker needed three changes, each to follow the manual. Its jobs keep their count in `shared`, as one with `state` goes back when a rank is killed. Buffers may differ by rank after a step.
A streaming job may go back once a pod is dead, or silent for half of `checkpoint_every`. Nobody else has checked those changes, or the two to the new judge.

## Not tried

- Real power cuts, skewed clocks, full disks, several machines, and links with delay.
- Tenants, herding, and the limits on final loss and on time in the promise of no harm.
- Your own S3 service, backups, upgrades, resizing, extra workers, ZeRO, the trainers, and jobs of over 32 workers.
- A rank's `state` and slow workers were only touched by the earlier checker, and a rank that goes wrong not at all.

The check of lost steps excuses a streaming pod whose only living worker was a step behind, which hid one case of the restarted lead. That a save came first is judged by log times, to 0.2 s.

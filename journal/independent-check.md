# Checking the promises from outside

**Problem.** `cotune check` reads events that the product writes about itself, and was written beside it. A
wrong assumption that both share would pass. So a model that had written none of the product listed the
promises from the docs, and built its own clients and judge in `benchmarks/audit`.

```sh
python -m benchmarks.audit run /tmp/audit    # as root, with nft and etcdctl; about 4 minutes
```

## Options

| question | chosen | rejected |
| --- | --- | --- |
| is an update the right sum? | each sample's gradient is a fixed pattern of 1 and -1, and the sum is read off the weights | comparing workers' hashes, since all may be wrong alike |
| which contributions made a round? | each loss has a random part, so the mean loss names them | the product's stamps |
| what was saved, and when? | `etcdctl` on each member twice a second; a read that lacks an entry bounds its saving from below | one watcher, which only lags |
| bytes sent | nftables counters by group ID | the pacer's own count |
| who strikes? | each host derives the same schedule from the seed | a driver, which partitions would cut off too |

Each of the 16 checks must also catch a spoiled copy of the record, in every run.

## Runs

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

## Not covered

- Below 1 bit the sum itself is not checked, only that all ranks agree and that each contributed once. At 2
  and 1 bits the check is loose, because feedback delays part of a gradient.
- A rate may exceed its grant unseen by up to about 30%, as few windows are wholly bound.
- Jobs of over four workers, link monitors, other tenants, herding, clock skew, full disks, five replicas,
  `override`, `restore`, and training on from a fork.
- Between machines the stores seldom finish comparing before the next fault, so few of their disks were lost there.
- A machine replaced under load. The two that were replaced rejoined, but no job was running (6).

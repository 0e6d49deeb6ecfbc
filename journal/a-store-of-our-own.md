# A store of our own

Saving 4.5 GB took 49 s, eleven times a plain write, and four jobs at once finished nothing. Garage held everything on exactly three nodes, and its
replication ignored the spine. [Trusting it](checkpoint-store.md) had taken about 3,000 lines.

All figures are live. Unless they say otherwise, they are single runs on four cores and one disk that other work also used.

## The choice

Ten shards of 96 MB at once. A plain write and fsync ran at 445 to 835 MB/s.

| store | save, MB/s | processor s a GB | why not |
| --- | --- | --- | --- |
| Garage as it was | 59 | 53 | |
| Garage alone: no TLS, proxy, proof or MD5 of ours | 173 | 22 | twice the floor of 10, with all of our part gone |
| SeaweedFS 4.18, no TLS: three copies; two | 169; 506 | 18; 5.6 | see below |
| MinIO, one process with four folders, no TLS | 480 | 5.0 | archived upstream |
| bare Python threads with TLS: three copies; two | 304; 412 | 8.3; 5.3 | it has no healing |

SeaweedFS 4.18, which conda-forge has, cannot keep an acknowledgement through a power cut. In `store_replicate.go` the `fsync` flag reaches only the local write,
`volume_write.go` syncs the data file and not its index, and the filer's `leveldb2_store.go` writes without syncing. Its main branch has since mended the first two.
Debian's Ceph, GlusterFS, MooseFS and Swift were not run: each is a system for the operator to install and keep, which `cotune up` could not fetch.

Any of them would still have needed our gate for tickets, our proof, our queue and our pacer, each a pass over the bytes. Our objects never change and carry their hash in
their names, which removes most of a general store. The nodes, their client and the two commands are 3,350 lines, 430 of them the migration. So the code did not shrink.

## The design

| question | answer | what was rejected |
| --- | --- | --- |
| where is the index? | in the files' names | a database. Garage's rows had no checksum, and needed much of that code |
| who places copies? | the caller, by rendezvous hashing, on whichever nodes answer | fixed owners, which a hung node stalls and a new node must rebalance |
| who repairs? | each holder, for its own objects | the node that lost its disk, which cannot know what it had |
| when is a list whole? | when no two nodes that could hold an object are both absent or unhealed | a majority, which means nothing with two copies among many nodes |
| how does a deletion stay? | a tombstone for that upload's random stamp | times, as clocks may disagree, and a key can be written again |
| when may a copy go? | after two others have read theirs again. A node vouches for none that it is giving up | trusting the last news: two draining nodes would leave it to each other |

## What each change gave

| change | before | after |
| --- | --- | --- |
| the new nodes, with sealed 1 MB records and direct writes | 53 processor s a GB | 3.9 to 4.7 |
| huge pages under direct I/O, as a request then needs fewer segments (two runs) | writes 0.9 to 1.3 GB/s, reads 1.4 to 1.6 | 2.5 and 2.6 |
| that; parallel downloads; and no copy of the starting state when resuming | restore of 4.5 GB in 19 to 21 s | 11.5 s, but 19 s again in two runs with the cores more crowded |
| each pod brings its own copy | 100 MB would cross a spine capped at 200 kb/s for an hour | only the headers cross |
| copies yield, on 100 Mb/s that a tenant fills to 80% | with their floor set far too high, it kept 88% | it keeps 100%, and they get 17 Mb/s |
| trials of another node, with one of three flooded | 160 MB in 1.6 s with no flood | 4.1 s |

The reused buffer and the moments that stay in place were not timed by themselves. A rank's copy of 0.75 GB takes 0.16 processor seconds, and the check of its weights 0.12 more.

## What went wrong

- A job's quantum is capped at 2 MB, and was then split between its pods. Every grant therefore looked small, and all transfers ran one at a time. A signal's save of 4.5 GB missed its grace.
- The stash began after 5 s, and slowed the upload that would have made it needless. It now waits while shards are being stored.
- A power-cut test found a deletion that had returned while both holders were down, and so had deleted nothing.
- A node threw away its damaged copy because two others were said to hold the object, when theirs were damaged too.
- Counting a divergence as a fault brought checkpoints forward, and each one reset the limit on repeated divergences.

## On a quiet machine

4.5 GB on 32 cores, live. A plain write and fsync took 1.9 s. Its disk reads and writes about 5.5 GB/s past the page cache. Each row is on top of the last that was kept.

| | save, s | processor s a GB | restore, s | SIGTERM, s | stall for 2.25 GB, s |
| --- | --- | --- | --- | --- | --- |
| df64477f, one run; the save was the first use of the machine's memory | 8.0 | 6.7 | 6.5; 7.3 | 7.1 | 1.24 |
| a cheaper search for extreme weights; the copy and the check on four threads; six downloads at once. One run | 5.1 | 4.5 | 5.0 | | 1.26 |
| not kept: uploads not held to the last round's rate. One run | 5.2 | 4.8 | 4.7 | | |
| not kept: that, and the page cache, so that a shard is read from the disk once. One run | 5.6 | 5.3 | 5.0 | | |
| records of 2 MB, sealed and opened on other threads. Three runs | 5.2 to 5.4 | 5.6 to 6.0 | 4.8 to 5.1 | 6.0 to 6.8 | 0.39, 0.48, 1.58 |

The three middle rows had a sampling profiler on. The second row's changes were not timed apart, except the search: the infinity norm takes 0.95 s a GB, and `aminmax` 0.12.

In the profile, each worker's event loop was busy throughout a restore, two thirds of it in opening records, and the nodes' loops in sealing them. We expected threads to halve a restore.
**They gave saves and restores nothing,** and cost a quarter more processor time. They are kept for the stall, as an upload no longer runs on the loop that moves gradients.
That rests on two runs of three. On two crowded cores they made restores about a quarter slower, so such a machine does not use them.

## What bounds a restore

A timeline of one restore of 4.5 GB into two pods, at ec25240f, on a quiet machine of 32 cores. Its warming of memory was cut short, and no plain write was timed beside it.

| phase | s |
| --- | --- |
| making the job, and the roll call | 0.50 |
| downloads, 9 GB in all | 3.53 |
| copying the weights in, and checking them | 0.30 |
| three hashes of the weights, on one thread | 0.27 |
| all of it | 4.76 |

One core there seals or opens 3.7 GB/s, touches 7 to 9 GB/s of new huge pages, and hashes 46 GB/s from its cache. Four threads do 2 to 3.7 times as much. The whole restore
used 22 processor seconds, or under five cores. So the cores would allow a download in under a second.

We blamed the event loop, which took part in every 2 MB. A thread now moves up to 16 MB for each visit, waits inside one socket call, and is paid for in batches.
**That guess was wrong: the table above already has that change, and it gave nothing.** It is kept because the relay now uses the same code. Single runs:

| downloads at once, over all workers | GB/s |
| --- | --- |
| 6, in one process with no PyTorch, into memory that is new or used | 1.9 to 2.0 |
| 6, in two workers | 2.0 |
| 12 | 2.5 |
| 12, with no pacer and no credits | 2.5 |
| 24 | 2.8 |
| 12 and 24, with pieces of 16 MB; the machine was then slower in all things | 1.8 and 2.1 |

The rate follows the number of downloads, and not the number of callers, the credits or the page faults. So the bound is on the nodes' side. We infer that it is their one virtual disk,
which both pods read in full. That machine's disk was not timed, and the 5.5 GB/s above may have been another host's. A like disk gave 3.3 and 3.7 GB/s to 6 and 12 direct readers, and 1.2 to 2.3 through the page cache.

So restores of one object at one moment now share its pieces in the node's memory. Each still hashes all that it sends, and a check or a copy always reads the disk.
We expected about 3 s. **Three runs on a quiet machine took 5.85, 4.16 and 4.22 s,** so the disk was not the only bound.
Their saves took 7.5, 6.9 and 6.4 s, against 5.2 to 5.4 before. The old build was not run beside them, so either the host or these changes may be the cause.

In the timeline's run, two snapshots held the job for 0.48 and 0.44 s, of which 0.27 s went on the check of the weights and its wait for the script. The steps after them were 1.3 and 0.8 s longer than usual, or 0.59 and 0.36 s a GB.
So the stall is not the first use of the buffer, as we had thought. About half of it comes after the copy, while the upload runs beside the step.

## One thread from the disk to the socket

We timed 72b5225c and b338edd3 in turns, with a tracer on, and read the disk's counters. The host was at times busy, and plain writes took 2.1 to 11 s, so only seconds are given.

| three runs | save, s | restore, s | a restore's reads, GB | its disk was busy, s | the cores' wait for the host, s |
| --- | --- | --- | --- | --- | --- |
| 72b5225c | 5.4, 6.6, 6.5 | 5.2, 7.0, 5.9 | 9.0 | 2.3 to 2.6 | 0, 22, 15 |
| b338edd3 | 7.8, 7.1, 6.6 | 5.1, 4.7, 5.0 | 4.5 | 1.3 to 1.5 | 64, 76, 1 |

The old build also saved in 6.5 s, so the host explains much of what had looked like a regression. The new one was never faster, though, so a smaller one is likely.
Shared reads worked, and the disk was idle for more than half of the downloads. A node spent 18 ms on each piece of 4 MB: 5 to read and hash it, 4.6 to seal it, 3.4 to send it, and 5 between threads.
The whole restore used about five of 32 cores. That kernel is booted to pack tasks on to few cores, which may be why hand-overs cost so much; we did not prove it.

| on b338edd3, one run each | restore, s | save, s |
| --- | --- | --- |
| not kept: reading one piece ahead, on another thread | 4.6 | |
| not kept: 400 shared pieces for 48 | 5.2 | |
| not kept: reading ahead and writing behind; 12 downloads at once; uploads not held to the last round's rate | 5.1, and it read 7.5 GB | 5.4 |
| the same with 6 downloads and 400 pieces, and the worker sends both copies | 4.5 | 4.8, and it read nothing |

Three changes were kept:

- The disk's thread now also seals and sends, or receives and opens, for 50 ms at a time. It leaves the rest to the event loop when the network or the credit falls behind. A transfer that yields to tenants stays on the loop.
- A worker treats nodes on its own machine as it does those of its pod, if its grant is 4 GB/s or more. It sends both copies, unpaced. **This helps only a cluster on one machine,** such as the benchmark's.
- A snapshot and an opening each hash the weights once less. One hash took 0.09 s.

They were timed only together, on a host that made the cores wait 0.4 s for each second that they ran. A save took 6.3 s, or 2.9 plain writes. Two restores took 3.3 and 4.4 s, or 1.5 and 2.0.
Two more runs were planned, and did not fit in the time. The disk alone needs 2.6 s for a save and 1.4 s for a restore, to which the roll call and loading add about 1 s.

The syncs are as they were. To check that, three nodes each had ext4 on a loop device. We killed them all during uploads, copied the images without the dirty pages, and started from the copies.
After twelve such cuts, all 112 acknowledged objects had two whole copies. With `fsync` disabled, none of 3 had. A burst of 40 jobs of 0.1 GB, on four nodes and three busy cores, saved in 4.9 to 7.7 s.

## The stall

A rank copies 2.25 GB, so the aim allows 0.68 s. Checking the weights holds the job for 0.06 to 0.12 s, and copying into a new buffer for 0.4 to 0.5 s, or about half that into a used one.
That leaves a tenth of a step for the upload, which takes 26 processor seconds on the same machine.

We tried uploading a periodic snapshot one shard at a time (1502fd79). On the busy host, three snapshots stalled the job for 2.5, 3.1 and 3.6 s, and later steps were slow too. Four at a time was not run beside it.
A signal just after a snapshot was due took 15.0 s to be saved, and another took 6.0 s. We infer that the first went on with the slow upload of the same step, which we had wrongly thought rare. It was reverted.

Copying beside the next backward pass would hide the hold. It was not built: a script may write to the moments then, nothing hashes those, and the checkpoint would be torn.

## A streaming job of 0.4.0

Under 0.4.0, two jobs of four workers streamed at 0.35 bits in two pods. One was killed after a periodic checkpoint, and one got SIGTERM. We started copies of that cluster under both releases, with the old tickets and no stashes.
Both resumed from the same steps, with the same checksums of the weights and moments on every rank. Their training losses ended within 0.5% of each other.

## A collapse under overload

Forty replayed jobs of eight workers, on four full cores, had 17 checkpoints acknowledged and then none for 12 minutes. The nodes logged that the others had fallen silent.

To repeat it, we held three nodes to 3% of a core each, by stop and continue signals, and had 320 callers put 625 kB each at once. Handshakes and the queue's heartbeats made each turn of a node's loop slow.
Callers took that for silence and tried other nodes, with more handshakes. The peers' polls timed out and closed their connections, and new ones waited behind all callers. A node that reaches no other refuses all work, and each refusal cost another handshake.

| one run each | saved after 30 s | after 120 s | all 320 | refusals |
| --- | --- | --- | --- | --- |
| before | 0 | 0 | none in 270 s | 2,260 |
| after | 31 | 139 | in 202 s | 33 |

The three changes were not timed apart. After a slow turn a node accepts one caller a turn, and passes over those that have hung up. A heartbeat that is late puts the next one off by ten times as long.
A silent peer is still missed after 3 s, but its poll waits for 20 s. The forty jobs have not been run again.

## What is left

- The stall misses its floor. The save and the restore have yet to be timed three times on a quiet host.
- Callers still dial about 17 times for each put to a starved store, though most of those calls now cost the node little.
- Threads in a worker's uploads alone may keep the shorter stall at less cost. That has not been timed.
- Weights still arrive in new memory and are then copied, for 0.15 s. Moments stay where they arrive.
- The burst on eight machines has not been run again.
- Every node follows every other, and knows the ID of every object. More than eight nodes have not been run.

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

## What is left

- **The floors for a restore (2) and a signal (15 s) were not shown.** The best runs gave 2.4 and 18.5 s. Two workers and three nodes need 45 processor seconds for the
  save and its stash, and 25 for a restore, so crowded cores decide the result. A cold start alone takes 8 to 10 s.
- What only one pod holds must cross the spine before the workers may exit. The ledger could list it as unacknowledged once two machines of that pod have it, and a relaunch could use that.
- Every node follows every other, and knows the ID of every object. More than eight nodes have not been run.

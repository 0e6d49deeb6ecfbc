# Trusting Garage with checkpoints

Garage has since been [replaced](a-store-of-our-own.md). Each of these was found by running real nodes, and changed the design.

## A full disk lost an acknowledged shard

On three 300 MiB disks, the fifteenth 21 MB shard was acknowledged and could then be read from no node: its last
block was cut short on all three. The likely cause is that the error of a buffered last write is never looked at.

| option | why not, or cost |
| --- | --- |
| stop writes near a reserve of free space | another program can fill the reserve between two checks |
| write a canary after the shard | failed uploads free their space, so the canary can pass |
| read the whole shard back | doubles a checkpoint's bytes over the spine |
| read the last byte of each block (0.1.0) | Garage checks a block's hash on any read. One small request for each 8 MB |

One request at a time, the probes ran at 102 MB/s of shard, half the speed of the upload. Eight at a time run at
640 MB/s. The same experiment now ends with "the store's disk is full", and every acknowledged shard can be read.

That proved one good copy, not two. With two disks full, 0.5 MB shards were acknowledged as empty files on both, and
the third disk's loss took the checkpoint. Garage's `src/block/manager.rs` shows why no S3 request can do better:

- A write is `write_all`, `sync_all` and a rename, with no flush between them to report a failed last write.
- A read moves on to the next node when a copy is bad, so it succeeds through any endpoint.
- Writes and repairs skip a block whose file exists, so an empty file is never replaced, and healing calls it done.

| option | why not, or cost |
| --- | --- |
| read back through two endpoints | each may be served by the same third node |
| Garage's `GetBlockInfo` or `ListBlockErrors` | they read its tables, never the file |
| the controller checks before it records the manifest | it would wait for disks, and a fork needs the same check |
| **each supervisor hashes and syncs its own files** | jobs must reach one more port, and we depend on how Garage names its files, which a test pins |

The proof replaces the read-back. In three alternating runs on a busy machine (`--shards 4`), uploads ran at 122 to
212 MB/s before and 173 to 192 after; one shard alone, at 98 to 154 and 101 to 145. Any cost is within that noise.

The supervisor removes a damaged file, so that Garage fetches the block again. A block that no node has is reported
only if a whole object needs it, since an upload that was cut short leaves such blocks too.

## Faults that come faster than checkpoints

The timer began again with each generation, so faults under ten minutes apart prevented all progress. Carrying the
timer over fails in another way: with a fault every five minutes it fires just after a restart, and saves nothing
new. It would also need a clock that outlives the lead. Instead the wait halves with each generation since the newest
checkpoint, a count that the ledger already has. The waits sum to under twice `checkpoint_every`.

## Power cuts

`strace` shows that LMDB writes a commit's root page after its `fdatasync`, so the newest commit is not durable
until the next. Each shard is therefore followed by an empty object that nobody needs.

Cutting the power of real machines left Garage's `cluster_layout` file empty, because it is never synced. Had that
hit all three at once, the store would not have come back. The supervisor keeps a synced copy, and installs it at
every start.

## Healing

- Garage's table repair only logs a warning when it fails, so the supervisor judges it by row counts.
- Counts then matched only after exactly 20 s. The repair leaves out the table of global bucket names, and we were
  waiting for Garage's own first pass. Buckets are now named in the key's row, which is repaired.
- The first version saw each resync worker idle once and concluded that all blocks were there. They were idle
  because the repair had not yet listed anything. It now waits for the listing to end.
- A full comparison takes 256 round trips in series: about 1 s on loopback, and 17 s between tunnelled machines. With
  a power cut every half minute, the store hardly ever served. A node that lacks no rows and no blocks now serves at
  once, and the comparison follows in the background.
- Tickets waited for that full comparison, lest a node that had forgotten a job made it a second bucket. With a fault
  every ten seconds none ever ended, and no job got a ticket for ten minutes. Keys and buckets are one partition each,
  so they are now shared first, and tickets wait only for that.
- A call to a peer that had just restarted hung for 9 s, until Garage next wrote to the dead connection. Asking again
  after 0.5 s is that write.
- Each launch of a table repair queues one more full comparison. We retried ten times a second while a peer was
  dying, so after 75 faults on separate machines one node had minutes of them queued, and the two that waited for it
  stayed closed though they lacked nothing. A launch now waits for the last, a failure backs off, and catching up ends
  as soon as the row counts agree. The independent check found this.

## Pacing

obstore's own sockets would bypass the job's grant, and a multipart upload's smallest part, 5 MB, is too large a
burst. So the body goes through our socket in 16 kB pieces. That also lets a
transfer end on silence instead of duration, which a low grant needs. Joining a list of pieces made a download 25%
slower than obstore's, and 16 at once ran at 130 MB/s. Writing into one buffer took that to 294 to 415 MB/s; those
runs were not interleaved, and uploads, which did not change, were also half again as fast in the later ones.

obstore then only signed, listed and deleted, but it took its endpoint, session token and proxy from the user's
environment, and the time from the worker's clock. AWS's standalone signer needs Python 3.12, and botocore is a large
dependency for one function, so `signing.py` does it in twenty lines, tested against Garage.

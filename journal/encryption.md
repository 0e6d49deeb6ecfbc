# Encrypting the spine

**The problem.** After a handshake of our own, frames carried only an unkeyed hash, and control messages and
checkpoints were readable. No ticket could be revoked, and the secret could not change.

## Bulk data

One core, 1 MB writes, in memory:

| option | GB/s, seal; open | gives up the interpreter |
| --- | --- | --- |
| `ssl` records over memory buffers | 2.4; 2.6 | once for each 16 kB read |
| `cryptography`'s AES-256-GCM, under keys sent inside TLS (chosen) | 17.7; 16.0 | once for each record, of up to 2 MB |
| the kernel's TLS | not tried: this kernel lacks it, and Python 3.11 cannot turn it on | |

So TLS opens every connection and carries all small messages, and only the record's framing is ours: a length, with the
record's number as nonce. The first version sealed 256 kB records on the event loop, and summed 128 MB in 162 to 172 ms.
Larger records, sealed on the sending thread, gave 157 to 161.

## Handshakes

The first version took 6.8 ms of CPU for both ends. I blamed certificate parsing, but resuming sessions (6.5 to 6.8), another
kind of certificate (6.7) and leaving out the caller's (6.3 to 6.5) changed nothing. It was X25519 on Debian's OpenSSL 3.0:
agreeing keys on P-256 takes 1.7 ms.

Both runs of `scenarios/live/full-size.toml` (live replay, one each) were **before** that change:

- On six machines of 8 cores, one process for each worker, all 10,240 had started 66 s in; the last job arrives at 59 s.
  A new leader followed a kill in 0.5 s, and the job that lost a worker went on. It was stopped at about 200 s.
- On one machine of 8 cores and 32 GB, only 4 of 40 jobs started: handshakes timed out for want of CPU, and memory ran
  out. Unencrypted, 28 had started when that run was stopped at 47 s, using 25 GB. This has not been run again.

## Checkpoints

Sealing each shard would leave S3's names, lists and deletes open to change, and its key would have to outlive a change
of secret. So the store's supervisor ends TLS, and signs for the job that the certificate names. Tickets then hold no S3
key, shards on disk are as they were, and so is the proof of two copies.

## Revoking

A store node must refuse a job while the ledger is down, so the revoked names are a set that every node saves and merges.
A name is revoked for good, and `fork` carries on. Numbered tickets would allow a new one under the same name, but a
node with an old disk could then issue a revoked one.

## The cost

Live, on one AMD EPYC machine of 8 cores over loopback, where nothing hides the cipher. Before and after alternated, three
runs each; two pods, 4 workers.

| | before | after |
| --- | --- | --- |
| `benchmarks/allreduce.py`, fp32, 1 MB, ms | 3.5; 4.2; 3.8 | 4.6; 3.0; 4.5 |
| 16 MB | 29; 33; 32 | 32; 29; 34 |
| 128 MB (gloo, unencrypted: 87 to 99) | 135; 151; 141 | 157; 158; 161 |
| its CPU for 32 rounds, s | 33.2; 34.8; 33.8 | 36.1; 36.2; 37.2 |
| 128 MB at 8 bits, ms | 154; 145; 150 | 176; 147; 159 |
| `benchmarks/step.py 32 --workers 4 --width 512 --layers 6 --tokens 512`, live training, s a step | 1.86; 1.86; 1.82 | 1.75; 1.88; 1.77 |
| `benchmarks.checkpoints --shards 8`, saving, MB/s | 173; 200; 182 | 151; 173; 165 |
| reading, MB/s | 187; 212; 198 | 148; 143; 175 |
| its CPU, s | 41; 37; 38 | 50; 46; 43 |

fp32 over loopback was about 1.5 times gloo's time, and is now about 1.65. A worker needs about 15 MB more.

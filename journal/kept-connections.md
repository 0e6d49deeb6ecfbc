# Keeping connections between generations

One lost worker made a job dial every connection again, and TLS handshakes were over half of what that cost.

| option | why, or why not |
| --- | --- |
| a cheaper handshake of our own inside pods | new cryptography. Not built |
| one port for a worker's whole life | a fresh port is what keeps two groups with one generation number apart. Not built |
| trying the old connection, with a timeout | a replaced but paused process would cost that timeout. Not built |
| **the callee names its new port on the old connection** | the caller reuses it only if that is the port that it was told to dial |

Connections over the spine are still closed, as their sockets may hold bytes of a grant that has ended.

`python benchmarks/wide.py --workers 256`, live, with toy workers on four busy cores:

| a lost worker | handshakes | wall, s | the lead's processor, s |
| --- | --- | --- | --- |
| before, three losses | about 3,000 | 4.3 to 4.7 | 0.53 to 0.63 |
| after, nine of fifteen losses | 200 to 260 | 1.1 to 1.4 | 0.24 to 0.28 |
| after, the other six | the same, for the exchange | 9.3 to 11.6 | 0.62 to 0.74 |

The slow ones first looked like a timeout, but the cores were busy, after the exchange's links were up. A profile of a run with such a
recovery showed mostly TLS handshakes. The likely cause is a pod that is a step behind, whose workers open a connection for each shard
that they fetch. That was [confirmed later](wide-jobs-and-bursts.md). Before the change, the one lost lead took 14 s too.

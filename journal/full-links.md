# Live workers on full links

With no fault injected, a worker was dropped 70 s into the final settling of a 110M model, on a 16 Mb/s spine with 12.8 Mb/s of
UDP. Its last `commit` then returned as usual, with unsettled weights.

## What was wrong

Live replay with `cotune run --scale 1`, on overloaded cores: a 16 Mb/s spine, one 32-bit step of 40 MB, and about 60 s of
unprotected UDP. Each cell is one run, and counts the times that the lead lost a live worker.

| UDP, buffer, workers | before | with 1 to 3 | with 4 too |
| --- | --- | --- | --- |
| 80%, 10 ms or 1 s, 8 | 0 | | |
| 100%, 200 ms, 8 | 2 | 0 | 0 |
| 110%, 10 ms, 8 | 0 | 0 | 0 |
| 110%, 200 ms, 8 | 2 | 2 | 0 |
| 110%, 200 ms, 2 | 1 | 0 | 0 |
| 110%, 1 s, 8 | 4 | 4 | 3 |
| 110%, 1 s, 2 | | 1 | 1 |

A queue that UDP keeps full drops most large packets, and each connection moves about 1 kB/s.

1. Only a whole record counted as hearing a peer, so links broke while their packets arrived. Now any packet with data counts. A
   few bytes in order do not, or heartbeats would keep up a link whose record has a damaged length. Acknowledgements do not, as a
   paused worker's kernel sends them.
2. After one break, four unanswered pings dropped any worker until the next commit, however long the transfer. Now workers tell
   each other which links are down, and one to which a chain of links leads is not silent. The pings are still counted, so a
   worker that is really lost goes as soon as its last link has. Its gateways also no longer fall to 4 kB/s on a late answer,
   which broke the other links.
3. Channels backed off without limit. They are now tuned like the exchange's sockets.
4. A wrong guess was that this would do. Retries of at most 1 s make Linux give a connection up after 15 s of them, which the
   first three changes exposed. `TCP_USER_TIMEOUT` puts that back.

1 to 3 were not measured apart, except in the explorer, where 2 alone decides whether stalled channels cost a worker.

A settling of 160 MB of weights through 40 s of 100% UDP lost two workers before, and none after. With the lead paused at 80%, the
others' next step came after 16.0 s before and 13.1 s after, once each.

A state of 24 MB, handed over the spine through 40 s of 100% UDP, lost no worker either way. But its socket backed off too: it
arrived at 65, 68 and 91 s, and at 66 s twice once that socket was tuned.

## What is left

- At 110% with 1 s buffers, a round trip takes 2.8 s. Once all links over the spine are down, no ping is answered within 2.4 s.
- Protected tenants at 110% let nothing through. That is a partition.
- At 100% and over, links still break now and then, and the transfer starts again.

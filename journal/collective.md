# The collective

## Shape

One copy of the gradient must cross the spine for each pod, no worker may be a hot spot, and chunks
must leave while the backward pass still runs. Each chunk therefore has its own two-level tree in each
pod, rotating from chunk to chunk, and its own task. Each of a pod's 128 workers moves
2 x 127/128 gradients, the least that any all-reduce can.

- **Codecs on the owners, not the gateways.** Four gateways would need 0.22 s to code 1.5 GB at 5 GB/s;
  64 owners need 0.014 s. Gateways only relay.
- **With two pods, payloads are swapped.** That is as many bytes as reducing and sending back, with
  one hop and one quantisation fewer.
- **fp32 inside a pod.** bf16 there, or passing the encoded payloads down the tree, would halve the
  bytes. But every worker would then code the whole gradient: 0.3 s, to save 0.12 s. That took the link's speed for the
  sockets', and was wrong: see [inside a pod](inside-a-pod.md).
- **One connection for data and votes.** Frames are cut into records, so a vote or a cut of the grant
  passes at once. Whole frames would hold it for a minute at the lowest grants.

## Catching up with gloo

Live, loopback, 4 workers, 128 MB in fp32, median seconds, on a shared 32-core machine
(`benchmarks/allreduce.py`):

| step | one pod | two pods |
| --- | --- | --- |
| first version | 0.24 | 0.38 |
| writes grow with the window; sums made in place | 0.21 | 0.25 |
| the kernel's round trip for large writes | 0.19 | 0.19 |
| a second thread copies large writes into the kernel | 0.13 | 0.17 |
| gloo | 0.13 | 0.13 |

I expected Python or checksums to be the cost. Checksums take 10%; two thirds is the kernel's copying,
which gloo spreads over two threads. Socket buffers from 256 kB to 4 MB, and writes from 256 kB to
2 MB, changed nothing. Reusing payload memory removed 2,800 page faults from a 26 MB round.

With two pods a gap of about 1.5 times is left on a quiet machine. I blamed the pacing, wrongly:
with it removed altogether, 128 MB took 0.25 to 0.29 s, against 0.24 to 0.28 s with it. Larger writes,
no restart of the window, a lower threshold for the second thread and no pause between codec calls
were each within the noise too. The likely cause, not confirmed, is memory traffic: both pods add both
payloads, and a chunk is out of the cache by the time that it has passed three stages.

Beside a thread that runs pure Python, each system call waits 5 ms for the interpreter, and a 12 MB
round took 0.98 s instead of 0.024 s. A switch interval of 0.2 ms brought it to 0.09 s.

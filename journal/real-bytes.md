# A step of 375M values on separate machines

## The question

[On one machine](large-step-passes.md#375m-values-on-32-workers), 32 workers took 4.6 times their roofline, but they shared one memory bus and one kernel.
Only separate machines can say what the hop between a pod's machines costs, whether gateways that all sit on a pod's first machine are the limit, and how long
a step stalls when a machine loses power. Four machines of 8 cores are the fewest that hold 32 workers in two pods with such a hop.

A second question needs 256 workers with a core and a model each, which no one machine holds: whether such a job can switch among summed, mirrored and streamed
steps under load and faults, and end with equal weights.

## The roofline

This was fixed before the first run. `benchmarks/large_step_limits.py` measures each speed just before the job, on all hosts at once. The roofline is the longest of four times.

| limit | what is counted for each value | at what speed |
| --- | --- | --- |
| memory | on each worker, 12 bytes, or 24 for a mirrored step's two passes in fp32; on each machine, 52 summed, 60 mirrored and 80 streamed | a core's, while all add arrays |
| the spine | 10.5 bits if packed, which is the entropy; none if mirrored; the pin's bits if streamed | sealed TCP between the pods, both ways |
| a host's link | its even share of those, and the pod's sum: 16 bits, 32 if mirrored and 8 if streamed | plain TCP to its neighbour, both ways |
| processors | the passes over memory, and the processor time that plain TCP takes for the link's bytes | spread over all of a host's cores |

Packing, coding and the synthetic backward pass count only for their bytes.

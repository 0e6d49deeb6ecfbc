# A streamed job ran out of memory at a fault, and at a change of kind

Ids: K52. State: fixed at 30M values. The runs of 375M and 110M values were not repeated.

A model met it on separate machines: [one job](../real-bytes.md#a-machine-loses-power) after a machine was lost, and another as its pods united.

These are the peaks of a machine with four workers, in copies of 30M weights under Adam, one run each. They count the workers' own memory and their open segments, and about 6 of them are not for the model.
The manual's figure for that machine is 31.5: its share, and DDP's memory for each worker. "Before" already has the mean at uniting.

| | before | after | cause |
| --- | --- | --- | --- |
| a steady step | 18 to 19 | 18 to 19 | |
| the script writes to the weights | 51 | 29 | each worker left the machine's group, and held weights, optimizer and both their backups until the pods united. It now shares the written weights again, if all wrote the same |
| the pods unite | 36 | 29 | a worker that had mapped a shard sent it on as bytes, so the machine held each three times. The old weights and optimizer were also kept through the load |
| a neighbour dies in an update; three workers are left | 33 | 28 | each backed its optimizer up, though the machine's copy was intact. A worker now takes 5 more copies, for 7 |
| two workers stand in for a lost machine | +1 | +0 | a second micro-batch was added up in fp32. Up to eight are now added in bfloat16, in a streamed step at an accumulation of 1 |

The mean at uniting takes two copies on one worker, which it gives up as it writes the shards. That is before the peak, which comes in the first summed step.

A stand-in's gradient is now rounded once for each micro-batch. Its additions go through PyTorch, as the native pass cannot add into bfloat16. That was not timed.

Tests: `tests/pytorch/test_peak_memory.py`, and `test_a_machine_holds_a_shard_once_and_no_worker_sees_anothers_writes` in `tests/worker/test_checkpoint_traffic.py`.

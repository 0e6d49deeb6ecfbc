# A script's own random numbers, order and buffers

## The problem

The first release made resumes repeatable by seeding PyTorch again before every read and every
micro-batch, from the job's seed, the position and the rank. That overrode the script. Two seeds gave one
shuffle. Weighted samplers seeded by rank drew the same batches on both workers. A stream that shuffled
by a shared seed and then took its rank's part lost samples. An optimizer that rounds at random moved
the workers' weights apart. Buffers travelled as fp32 in the tally, so only small floating-point ones did.

## Options

| option | equals stock DDP | resumes exactly | why not |
| --- | --- | --- | --- |
| seed again, but from the script's seed | no | yes | the script's draws are still not its own, and no comparison with DDP is possible once there is dropout |
| leave the generators alone, and read and drop batches on a resume | yes | not with persistent loader processes, nor where the order shares a generator with dropout | a resume also loads up to an epoch |
| leave them alone, and save them by rank | yes | yes | chosen |

The first two were ruled out by reasoning, and not built.

## What the choice needed

- **The order is replayed** from the generators as they were when the epoch opened. A stream that draws
  for each sample shares its generator with dropout, so the state is also noted wherever the script had moved
  it between two reads. That is 3 kB a read. After 128 of them the order takes a generator of its own for the
  rest of the epoch: it then still resumes exactly, but no longer draws DDP's very numbers.
- **Loader processes report their generators** with each batch, so nothing is loaded again.
- **Dealt batches need one order**, though the ranks' seeds may differ or drift. Rank 0's generators travel
  with the verdict of each epoch's last step. Changed buffers travel the same way, as bytes.
- **A position counts samples** of the epoch's order, whoever took them. Any batch size or number of
  workers can go on from it, where the order can be cut anew.

## What is not equal

A step must know whether it ends the epoch, so the next batch's indices, or a stream's next batch, are read
before the update. If that read draws from a generator that the script also draws from between steps, the
two get each other's numbers. Reading later would need an empty round at the end of every epoch.

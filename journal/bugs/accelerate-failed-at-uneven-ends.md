# Under Accelerate, uneven ends failed a job or hung it

Ids: library2/5, the rest of clients2/9, and three leads. State: fixed.

A model found these, testing from outside.

| how it showed | cause | fix |
| --- | --- | --- |
| A job that was resized in mid-epoch failed at that epoch's end, at every launch | the epoch was filled for rounds that begin at its start, so a worker had no last batch | it is filled for rounds that begin at the checkpoint, and `gather_for_metrics` drops just those rows |
| One rank's `sys.exit` failed the job unsaved | its empty round met the others' real step, and that raised inside the update | the step is aborted, and the error comes between steps, where the last one is saved |
| If the others were in a collective, all waited for gloo's timeout | the rank that left waited for them with its group open | it tells them how many collectives it has made, and any further one fails. Destroying its group was tried first, but closes nothing while any object holds it |
| After a `break` at the top of the loop, or between micro-batches, `end_training` saved a model that the script had loaded since, and later random numbers. The test of the last fix found it | the copy lapsed with the empty round that dropped the open step | it outlasts that round |
| With `max_steps`, `while count < N` spun for ever after a resume | the count had missed the past steps | 100,000 empty readings after the job's end raise an error, which names `register_variables` |
| `skip_first_batches` led to an error about `backward` | its loader was not the job's | skipping none gives the job's loader, and any more [now works too](connectors-refused-what-was-promised.md) |
| So did training a second model | the job had only the first | its optimizer is refused by name |

Cost: a resized epoch may repeat up to one batch for each worker, as any filled epoch does. The time was not measured.

Tests: `tests/pytorch/test_accelerate_exits.py`, and the last of `test_accelerate_variables.py`. Those of the endless loop and of skipping none were seen to fail with their fixes taken out.

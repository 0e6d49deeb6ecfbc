# A first write to a buffer is shared a step late

Ids: N3. State: fixed, but for a job that is streaming.

The lead's buffers are broadcast before a step only once some rank has changed one outside a normalisation layer. If the first such change is a write between steps
whose result differs by rank, the next step runs on each rank's own value, where DDP would use rank 0's. All later steps are right.

To broadcast always would make every model with a constant buffer wait for the lead in each step. So the tally now carries a hash of what each rank had written. If those
differ, all ranks abort the step, turn the broadcast on, and do it again.

A streaming pod has updated before it hears of the others, so there the step stands, and the rank names the buffer in its log.

Tests: `test_a_first_write_gives_way_to_rank_0s_as_under_ddp`, `test_a_first_write_that_differs_by_rank_is_named`.

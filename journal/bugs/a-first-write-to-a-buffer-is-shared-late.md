# A first write to a buffer is shared a step late

Ids: N3. State: open.

The lead's buffers are broadcast before a step only once some rank has changed one outside a normalisation layer. If the first such change is a write between steps
whose result differs by rank, the next step runs on each rank's own value, where DDP would use rank 0's. All later steps are right.

Ending it would make every model with a constant buffer wait for the lead in each step. [The journal](../buffers.md) has the options.

A rank that took such a step now says so, with the buffer's name.

Test: `test_a_first_write_that_differs_by_rank_is_named`.

# All ranks' keepsakes did not fit in one message

State: fixed.

A model found it by reading the fix in [keepsakes never left the lead's machine](keepsakes-never-left-the-leads-machine.md). An heir put every rank's keepsake in its answer to a new lead,
and a generation that only saves sent the lead those of all absent ranks in one `Start`. One keepsake measured 11,508 bytes.

The report put the limit at 1 MiB, and so at about 90 ranks. That is the exchange's limit; these messages use a channel, which takes 16 MiB. So at 256 workers it
took keepsakes of 65 kB. The first fix had the heirs offer one batch each, and did more harm than the bug: a job that lost the heir of any batch went back to its checkpoint.

Now no message grows with the job. A lead that lacks keepsakes asks for them by rank, in batches of 300 kB, from any worker that holds the last step, and
turns to the next if that one is lost or has none. Those of absent ranks never leave the lead's process.

Cost: a round trip for each batch, when a new process leads. No job of 256 real workers was run.

Tests: `tests/lab/explorer/test_rank_backups.py`, with 24 workers and a smaller limit; `test_a_batch_is_small_but_never_empty`.

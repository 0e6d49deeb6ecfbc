# Three runs that never ended

Ids: K43. State: open.

A model met these in benchmarks and the audit, and none was explained at the time.

- A job never got its ticket. Commit 7d19435 fixed a cause that fits, a half-made bucket.
- A tuned job under torchrun, with a kill a minute, did not reach its target in twice the usual time. It was not run again.
- The benchmark with 110M weights timed out three times. It was not run again.

No cause is known for the last two, so no test shows them.

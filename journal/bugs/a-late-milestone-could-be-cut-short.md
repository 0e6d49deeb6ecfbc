# A rate that is first written at a late milestone could be cut short

Ids: K18. State: fixed.

A model noted it in a review. With `max_accumulation`, a larger batch leaves fewer updates, so a script that counts them might never reach its milestone.

It had been [fixed before this round](../whose-batch.md): a job with a budget takes another batch only if it holds the schedule. A script that gives the job a schedule, and also writes a rate by its own
count, is still seen only at its first write. That now includes a write inside the optimizer's step.

Test: `test_a_script_that_keeps_its_rate_to_itself_may_write_it_at_a_late_milestone`.

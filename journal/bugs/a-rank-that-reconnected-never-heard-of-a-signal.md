# A rank that reconnected never heard of another's signal

Ids: K41, in part. State: this cause is fixed.

A model found it in the explorer's schedule 6941024. The lead told of a signal once, to those that were connected. A rank that came back later, with its script in an evaluation, did not know that the save had a deadline, and never gave its snapshot.
The lead now tells such a rank as it answers a roll call, with the signal's age.
It first told every rank that connected. That moved the delays of seeds 4600595 and 20 `--grows`, which then left only a stash. Telling only those that need it moved them back, and mended nothing, so both are kept as recorded schedules.

**What failed.** Workers also told a new lead how old their signals were, so that its waits would not begin anew. Under five sets of delays, that changed the outcome of only 2 runs of 120, one each way. It was left out.

The other schedules that leave only a stash are open. In those that were traced, leads are lost one after another, and each save needs a new generation.

Test: `test_a_recorded_schedule_breaks_no_promise[6941024]`.

# A job with a tolerance streamed before it had seen that it could

Ids: K6, K4, u-numerics/1, v-numerics/1 and 2. State: fixed for a `tolerance`. A pin, or `min_bits` alone, still has the harm.

Models found these, testing from outside with `tolerance=0.02`. A tagger ended 10 and 23% high on two and four pods. Rare classes cost 7% before a check acted, and 7.7% where it missed them. `student` ended 2.9% high.

Each check looked for one known cause, and only once the job was streaming. `student`'s rise from 1.0% came with [the match's new units](a-switch-changed-the-length-of-adams-steps.md), as [runs on each side of that commit](streaming-costs-some-models-two-percent.md) show.

The job now sums until [rehearsals](../rehearsals.md) pass, and goes back if a later one fails. The lead's verdict travels with each step's report, and the tuner keeps it in the job's memory.

A model that tested this fix found that it made one case worse. With `min_bits=0.5` too, a job that might not stream fell to the bold form, and ended 25% high. Beside a tolerance, `min_bits` now opens only the safe rungs.

It found two ways past the rehearsals too. A new stage opened under the last one's pending version, which streamed. That version now gets an empty round.
And at a flat rate, coding lifted the level at which noise holds the loss, by 3 to 5%. No sample foretells that, but the pods' own loss shows it five times over, so a job now goes back once its loss has clearly risen.
That recipe and five variants then ended at most 1.9% high, on two and four emulated pods at one seed. A loss that still falls can hide such a rise, and a relaunch forgets the level.

Cost: such jobs send 16 bits, packed, for much or all of their run. That page has the counts. A rehearsed step's vote has 4 kB more for each pod, or 2 kB while streaming. Its time was not measured.

Tests: `tests/pytorch/test_rehearsals.py` and `test_streaming_harm.py`.

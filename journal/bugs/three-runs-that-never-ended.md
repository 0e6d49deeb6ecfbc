# Three runs that never ended

Ids: K43. State: open.

A model met these in benchmarks and the audit, and none was explained at the time. None has recurred.

- A job never got its ticket. Commit 7d19435 fixed a cause that fits, a half-made bucket.
- The benchmark with 110M weights timed out three times. It has [since run to its end](../large-step.md), after live workers had stopped being [dropped on full links](../full-links.md).
- A tuned job under torchrun, with a kill a minute, did not reach its target in twice the usual time. Two later runs of that benchmark did, in [1.16](../earlier-runs.md) and
  [1.42](../earlier-runs.md#lost-workers-before-050) of it. A further try, on three overloaded cores, made too few steps even with no fault, and so shows nothing.

We then tried to bring the last about in the simulator: a tuned job of four workers, three of them killed each minute and back after 18 s, as under torchrun. Over four recordings and
five seeds each, it took 1.39 to 1.53 of its calm time, and never missed. The simulator replays losses, so it cannot show what a restart does to a real optimizer. The failed run's history was not kept.

Two more live tries, on four overloaded cores, made too few steps to give a curve. So it is neither explained nor shown to be gone.
The benchmark now also prints both jobs' steps and the longest standstill, so another miss will show whether the job stood still or only needed more steps.

No test shows it. One marked as expected to fail would pass every time, and tell nothing.

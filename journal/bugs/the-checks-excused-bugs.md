# The checks excused bugs

Ids: K49, K50, K51, K52, K53. State: fixed, but one of K53's long runs has not been made.

A model found these by reading the checks' history. The audit, the explorer and `cotune check` had each been given an excuse after a failing run, and four tests a looser limit.

| | now |
| --- | --- |
| K49, the audit | no excuse for a second launch, a trial, one bad batch, a healed cut, spent samples or one pod's weights. It still excuses [a last step that one pod applied alone](one-pod-can-apply-a-last-step-alone.md) |
| K50, the explorer | "another lead has begun" needs a rival, and a bad batch excuses only its own step. It still expects [the failure after a ruinous last save](a-signal-saved-ruined-weights.md) |
| K51, `cotune check` | evidence no longer excuses a harmful setting of a job with a budget. It looks for every skipped version, and compares the weights of every restart. It [asks for evidence of a withdrawal](the-check-believes-any-withdrawal.md), and holds a version to a lowered ceiling |
| K52, limits | herding is back at 0.1, and a cut shard has one try. The sparse sum must now be exact at 32 and 16 bits, keep every zero, and at 8 bits be within 0.02 of its norm. Its first limit, 0.1 for each value, was wrong for a rung that bounds only the norm: 3 values of 45,248 pass it. The hindsight rival is back at 0.7 for both knobs, on a recording with no streaming; with streaming one knob alone comes within 4% of the best fixed setting, so there it must match that setting |
| K53, long runs | the audit has [run on several machines](../last-check-of-0.5.md). Ten runs of `./cotune-test` in a row have not been made |

The explorer now also accepts a signalled worker's stash if the job goes on from it. For a while it also did so after any lead's error; that excuse is gone, with [its bug](four-schedules-in-a-thousand-breached.md).
The bugs behind the two excuses that stay, in K49 and K50, each have a line in the README's known issues, and a test that is expected to fail.
With that, seeds 300000 to 300399, chosen beforehand, showed no breach. One of them met the ruinous last save. [A longer campaign](four-schedules-in-a-thousand-breached.md) had four.

A model that wrote none of these reviewed them, and found two still too lenient. One was that excuse. The other, `benchmarks/savings.py`, holds advice to its forecast range again.

The audit has since run three times on one machine, with seeds chosen beforehand. Seed 4101 found [a bug](a-rank-that-was-ahead-kept-a-stale-copy.md), and an error in its own judge. After those fixes, 4103 and 4102 had no breach.

A run of all tests on two cores, with two processes, had six failures, and was stopped before it gave their causes. Two idle clusters took most of those cores, so `./cotune-test` now starts one process for every two. That whole run has not been repeated.

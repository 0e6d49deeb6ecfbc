# The checks excused bugs

Ids: K49, K50, K51, K52, K53. State: partly fixed.

A model found these by reading the checks' history. The audit, the explorer and `cotune check` had each been given an excuse after a failing run, and four tests a looser limit.

| | now |
| --- | --- |
| K49, the audit | no excuse for a second launch, a trial, one bad batch, a healed cut, spent samples or one pod's weights. It still excuses [a last step that one pod applied alone](one-pod-can-apply-a-last-step-alone.md) |
| K50, the explorer | "another lead has begun" needs a rival, and a bad batch excuses only its own step. It still expects [the failure after a ruinous last save](a-signal-saved-ruined-weights.md) |
| K51, `cotune check` | evidence no longer excuses a harmful setting of a job with a budget. It looks for every skipped version, and compares the weights of every restart. It is lenient while a version runs under a lowered ceiling |
| K52, limits | herding is back at 0.1, and a cut shard has one try. The sparse sum still fails at 0.1, by an error of 0.12 at 8 bits, so it and the hindsight rival are as loose as they were |
| K53, long runs | the audit on several machines, and ten runs of `./cotune-test` in a row, have not been made |

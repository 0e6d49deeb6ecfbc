# Wide jobs, and bursts of launches

All figures are live, on three cores that the whole cluster and other work shared. Each is one run.

## A lost worker among 1,024

**Problem.** It cost the lead 3.5 s of processor time. The least is three messages for each worker, or about 0.3 s. `benchmarks/wide.py` measures it.

| change | the lead's seconds, under the profiler |
| --- | --- |
| at first | 32.2 |
| whether a rank is missing is worked out once a tick, not for each ping (12 s); no review while many answers are still to come (6 s); the benchmark's timers slowed to match its crowded cores (the rest) | 6.2 |
| the newest state is found once, not for each rank (1.6 s); connections outlive a generation (1.4 s); no sources are looked up for a rank that has the state (0.2 s) | 0.82, with no profiler |

That last figure is of a loss after which nobody had to fetch the state. If a pod is left a step behind, each of its workers opens a connection for each shard, and the benchmark did not finish that here.

A round's cost was nearly all the lead's 46 children in the vote tree, so a large pod's groups now form a tree of their own.

## 400 launches at once

**Problem.** They took 38 s. The guess was handshakes, but those were 1% of the leader's time. The jobs that had begun took 20% for pricing their steps and 28% for planning. Each turn of the
loop was then so long that a write took 260 ms, and a launch needs many turns.

| change | seconds until all have begun | the leader's processor seconds |
| --- | --- | --- |
| at first | 37.8 | 25.4 |
| in a burst, no pricing, one plan in five, and writes of up to 200 kB | 25.0, with an unwanted election | not comparable |
| and 32 surveys of the store at once, not 8 | 10.9 | 7.5 |
| writes of up to 80 kB, as staging a larger one may be what cost the leader its seat | 14.0, 15.1, 16.6 | 9.2 to 12.0 |

The price is that running jobs are tuned less often, and their steps are not priced, while a burst lasts or reports queue up. A fleet of over 75 jobs also reports less often, and one of over 40 is priced less often. Those two were not measured alone.

After a failover the new leader replays up to 30 s of every job's steps. That is spread evenly over the tuner and the accounts, and is not yet quicker: the next configuration came 4.1, 8.3 and 11.7 s after a kill.

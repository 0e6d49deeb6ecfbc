# Wide jobs, and bursts of launches

Figures are live, on three cores that the whole cluster and other work shared, unless they are marked as quiet. Each is one run.

## A lost worker among 1,024

**Problem.** It cost the lead 3.5 s of processor time. The least is three messages for each worker, or about 0.3 s. `benchmarks/wide.py` measures it.

| change | the lead's seconds, under the profiler |
| --- | --- |
| at first | 32.2 |
| whether a rank is missing is worked out once a tick, not for each ping (12 s); no review while many answers are still to come (6 s); the benchmark's timers slowed to match its crowded cores (the rest) | 6.2 |
| the newest state is found once, not for each rank (1.6 s); connections outlive a generation (1.4 s); no sources are looked up for a rank that has the state (0.2 s) | 0.82, with no profiler |

That last figure is of a loss after which nobody had to fetch the state.
Then 16 reviews of all answers became one, and sources are no longer worked out for a pod that has the state. By the profile, those were a fifth and a twentieth of a loss.
On a quiet machine, 15 losses took 0.43 to 0.76 s, but for the one after which a pod fetched the state, which took 0.94 s.

That case had not finished on three cores, as each of the pod's 512 workers opens a connection for each of 47 shards. Using one connection for many shards was weighed, and
not built. It would help only the toy, whose shards are a few bytes and are fetched in turn. A real shard has 100 MB, beside which a handshake is little, and all are fetched at once.

A lost lead costs its heir 5 to 6 s, and the first gathering costs the lead 4 to 5. Each shakes hands with all workers, and as a gateway with its whole pod. Only
a roll call that goes through each machine's first worker would cure that. It is not built.

## A round among 1,024

A round costs the lead about 2.3 ms, and 0.4 ms for each child in its tree, which is four messages. The profile is flat: nothing takes over 7%.

| the lead's children | ms |
| --- | --- |
| 46: its group, and every other group | 23 |
| 22, at 256 workers | 12.6 |
| 6: three in its group, and three groups | 5.5 to 5.8, quiet |
| 4: one in its group, and three groups | 4.6, 5.2 and 5.3, beside other runs on the same machine |

The last row cost nothing: a summer's own group is off the longest path, so hanging it from one member leaves the tree as deep as it was. We had hoped for 4.9 ms.
What is left is about 22 turns of the event loop for 34 messages, each after a wait in which the caches have gone cold. The worst rounds, of 14 to 42 ms, were not profiled at this size. At 512 workers, the worst held a tick that went through every rank's pulse.

Two and two would just meet the aim of 5 ms, and were not taken. A level costs a hop, which we put at 0.25 ms, and each child 0.1 ms, so a binary tree would make the round
itself about a third longer. It would also round to bfloat16 more often. A machine's workers read each other's memory in one level, so a lead with seven beside it has ten children. That was not timed, and is unchanged.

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

A launch then made the same outlook twice, and its survey queued behind the filing of jobs that had begun. With those mended, and the changes of
[a-failover-at-400-jobs.md](a-failover-at-400-jobs.md), a quiet machine begins 400 in 5.6 to 7.2 s and 1,000 in 11.6 to 12.9 s. The earlier code was not timed there. The leader's one core is full all
that time, at 12 ms a launch. About 3 of those are the handshake.

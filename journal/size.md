# The size of the source

**Problem.** `src` should have no more than the 90,494 lines of 0.5.1, and `torch` with the connectors no more than 26,000. With mirroring, rest, drift and the new commands, they had 95,112 and 28,289.

**Wrong guesses.** The contracts were expected to remove 2,500 lines, and drift about 500. Each added some. Searches for duplicates, unused names and defaults that nobody passes found about 20 lines.

A model then read most of `torch`, `worker`, `cluster` and `storage` for whole mechanisms that could go. It counted these, and built none but the first. Costs are from the journal's earlier timings.

| deletion that breaks no program | lines | cost |
| --- | --- | --- |
| the bold form and its lookahead | 304 | A dense model that neither streams nor mirrors sends 2.0 bits for 1.0. At one seed, streaming or the cautious form was level or better on four models. Mirroring has not been compared, so it stays |
| `resize_batches`, which would become quotas | 378 | at accumulation 1, all wait for a slow worker |
| the shared event loop | 150 | steps up to 6% slower in pods of three |
| reading generators' memory, swapping pages, and huge pages | 176 | 0.3 ms, about 1.7 ms, and 3 to 8% of a small step |
| the tuner's planned checks | 65 | one made-up trap takes 3,372 s for 887 |

| move out of `src`, which makes the project no smaller | lines |
| --- | --- |
| the benchmarks' models | 2,284 |
| the codecs' numpy fallbacks, after which a C compiler is required | 1,026 |
| three rivals, and the scenario generator | 822 |

Another 1,446 lines are features that users would miss: runs on several machines, the native optimizer step, the store's S3 port, and the migration from Garage.

So real deletions leave about 92,600 lines at best, and all of these together leave 27,100 in `torch` and the connectors. If code is moved, the moved and the deleted lines must be reported apart.

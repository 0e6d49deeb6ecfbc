# Checks that have changed since 0.5.0

Models that wrote none of the fixes read the changed tests and judges. Most are stricter, or as strict.

## Weakened, and put back

| check | how it passes again |
| --- | --- |
| A pod that died with the lead costs under 2 s, not 62 | [A death is told from a firewall](bugs/steps-were-given-up-without-proof.md) |
| Each sound control of the explorer has 150 s; one had 170 | That schedule now ends at 135 s. Other fixes shifted it, and none was aimed at it |
| No moment's absence, and no kill, excuses a stash in the explorer | [Signalled workers wait for all of their grace](bugs/a-lead-gives-up-on-absent-holders-early.md) |
| The audit's `averages_follow` is exact at every step | The record has the weights from before a last settling |
| A random schedule has a worker ask twice to be saved; 52 with extra workers have floors of 130 and 52 | A seed was added. The floors are counted on 52 more schedules, of six workers, as the job now drops fewer |
| The explorer's calm after a fault is 1 s, not 3 | [Waits were lengthened](bugs/waits-were-shorter-than-promised.md) |
| A replacement's wait for a silent rank 0 is bounded | It always was, by 120 s and then the job's patience. The story now requires that the job fail, name rank 0, and take no step from other weights. In 0.5.0 it began from those |
| `both_sides_go_on` is caught with three workers | By a story in which the side that trains loses the controller. The seeded search keeps its six |

## Still different

| check | change | why |
| --- | --- | --- |
| A session patches nothing in PyTorch | It patches `ProcessGroup`, and nothing else | [Its collectives crossed in the clear](bugs/a-sessions-collectives-crossed-in-the-clear.md) |
| A second copy fences the first | The cut lasts 15.5 s. The old 10 s remain as a case that checks less | The first is now still waited for after 10 s |
| Schedules with extra workers | 52 seeds, for 40 | More are judged, but its counts of regroupings are easier to meet |
| A stash is joined with another pod's memory | Its four cases with an evaluation are expected to fail | Their excuse is gone. They still require that no step is lost |
| Some excuses of the judges | They are wider than their promises | [The explorer's](the-explorers-excuses.md#what-stays) and [the audit's](bugs/the-audit-excused-any-pause.md) are listed |

Some outside scripts no longer run as written. Two time out, as their jobs now sum at 16 bits, and a third does not get through its set-up. One puts a shard under a name that is now refused, one races with a repair, one expects `status` to exit 0 while the ledger waits, and one expects a job to end on a report that now lapses.

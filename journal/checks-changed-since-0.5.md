# Checks that have changed since 0.5.0

A model that wrote none of the fixes read the changed tests and judges. Most are stricter, or as strict. These are weaker, and were not put back:

| check | change | why |
| --- | --- | --- |
| A session patches nothing in PyTorch | It patches `ProcessGroup`, and nothing else | [Its collectives crossed in the clear](bugs/a-sessions-collectives-crossed-in-the-clear.md) |
| The explorer's wait for a pod that died with the lead | 62 s, for 2 | Another machine's refusal proves no death. The old limit is an expected failure |
| The explorer's sound control | One schedule has 170 s, for 150 | It ends at 165 s, after two undone trials |
| The explorer's calm after a fault | 3 s, for 1 | [The explorer's excuses](the-explorers-excuses.md) has this, and one for a stash that cites no promise |
| The explorer's bounded wait | Its ranks changed roles | The old story began from another rank's first weights. Nothing now bounds a wait for rank 0 |
| `both_sides_go_on` | It still has six workers | With three, none of 1,000 seeds catches the broken build |

Nobody else has read the checks that were put back after that review, the two rules of the audit that were [narrowed after they failed](bugs/the-audit-excused-any-pause.md), or the change to `test_store_location.py`.

Some outside scripts no longer run as written. Two time out, as their jobs now sum at 16 bits, and a third does not get through its set-up. One puts a shard under a name that is now refused, one races with a repair, one expects `status` to exit 0 while the ledger waits, and one expects a job to end on a report that now lapses.

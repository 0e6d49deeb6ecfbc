# Checks that have changed since 0.5.0

Models that wrote none of the fixes read the changed tests and judges. Most are stricter, or as strict. The rows on the narrowed excuses and on `split_often` are by the model that changed those, and no other has checked them.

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
| A stash is joined with another pod's memory, and patient schedules: the toy's evaluation had come to yield to any save | Both kinds now run. The four stories of the old kind are expected to fail, as before, and require that no step is lost |

## Still different

| check | change | why |
| --- | --- | --- |
| A session patches nothing in PyTorch | It patches `ProcessGroup`, and nothing else | [Its collectives crossed in the clear](bugs/a-sessions-collectives-crossed-in-the-clear.md) |
| A second copy fences the first | The cut lasts 15.5 s. The old 10 s remain as a case that checks less | The first is now still waited for after 10 s |
| Schedules with extra workers | 52 seeds, for 40 | More are judged, but its counts of regroupings are easier to meet |
| Four excuses of the explorer | They are narrowed. Two still rest on a reading of the docs | [The explorer's](the-explorers-excuses.md#what-stays) and [the audit's](bugs/the-audit-excused-any-pause.md) are listed |
| The schedule `split_often` | It passed, and is now expected to fail. It still requires that no step is lost | The narrowed judge refuses its stash |
| `test_a_killed_job_is_as_old_as_its_exit` | It expects the opposite, as `test_a_killed_job_is_kept_until_it_is_cancelled_and_is_new_then` | Such a job may only be cut off, or have left a stash |
| Three tests of `test_streaming_harm.py`: a long tail of classes, a noisy layer, and a stiff model | They were expected failures, and pass because their jobs no longer stream | A job sums until [rehearsals](rehearsals.md) pass. They do not show that streaming has stopped harming those models |
| Classes that a pod sees in a fifth of its steps | It was to end streaming. It now requires that no rehearsal passes | The same |
| `bits_of_each_step` in `test_default.py` | Its job has `min_bits=0.35`, for `tolerance=0.02` | A tolerance no longer streams at once |
| The audit's `averages_follow` | A step that is first saved after a return to sums needs no average, and a job of two steps may begin one at its last weights | The latest weights are shown once a job sums, and a first step has no average. Its slack at the last step is gone |
| The capped cluster of `test_power_cut.py` | Its control interval is longer | Three intervals of silence let a second launch start |
| `test_one_that_the_job_cannot_pace_is_refused` | It uses another scheduler | One that is only registered now keeps its course, which a new test requires |
| `skip_first_batches` with a count is refused | That assertion is gone from `test_accelerate_variables.py` | Not traced |
| `test_it_ends_only_itself` | The first replacement comes after step 3, not step 1 | Not traced. It has six more cases |

Some outside scripts no longer run as written. Two time out, as their jobs now sum at 16 bits, and a third does not get through its set-up. One puts a shard under a name that is now refused, one races with a repair, one expects `status` to exit 0 while the ledger waits, and one expects a job to end on a report that now lapses.

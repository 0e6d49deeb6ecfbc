# Checks that have changed since 0.5.0

Models that wrote none of the fixes read the changed tests and judges. Most are stricter, or as strict. One of them reviewed the changes from fc91f859 to 3ed5c480, docs included, by reading alone. No judge gained an excuse there that the promises lack.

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
| Four excuses of the explorer | They are narrowed. Two still rest on a reading of the docs. The one for a bad batch now goes by any loss that was not finite, whatever its cause, as P13 does | [The explorer's](the-explorers-excuses.md#what-stays) and [the audit's](bugs/the-audit-excused-any-pause.md) are listed |
| The schedule `split_often` | It passed, and is now expected to fail. It still requires that no step is lost | The narrowed judge refuses its stash |
| `test_a_save_ends_in_time_though_several_faults_meet` | Eight seeds are expected to fail, for two. Each must now have left a stash | [A campaign found six more](the-explorers-excuses.md#from-seed-7300000) |
| Pinned patient seeds | Unless the test says, a seed now draws whether a save can interrupt its evaluations, so it may not replay its old run | Campaigns need both kinds |
| `test_another_order_is_refused_though_the_job_goes_back_to_its_start` | It requires the error of the surviving rank, and no longer of the replacement. That the replacement ends is a new expected failure | Its job never went back, so it passed without its fix. Now that it does, [the replacement waits](bugs/more-unlike-replacements-were-taken-in.md) |
| The shared `script` of `test_borrowed_scripts.py` | It turns off the new, longer wait after `step_done()` | Its scripts are to be interrupted. One new case has that wait |
| `test_a_write_that_cannot_be_taken_back_is_not_made_twice` | Its model is treated as large | A small model's write is now taken back, which two cases require |
| `test_a_divergence_goes_back_to_the_workers_copy_with_no_checkpoint` | It patches the guards of `min_bits` off, with the same assertions. It does not cover the guarded job that an owner gets | A failed rehearsal would add a generation |
| `test_an_object_with_no_whole_copy_fails_a_read_and_shows_until_it_is_deleted` | The nodes are killed before its three files are damaged, and then started. The assertions are the same, but it no longer damages every copy under running nodes | [It raced with a repair](#a-repair-between-two-flips) |
| `test_a_killed_job_is_as_old_as_its_exit` | It expects the opposite, as `test_a_killed_job_is_kept_until_it_is_cancelled_and_is_new_then` | Such a job may only be cut off, or have left a stash |
| Three tests of `test_streaming_harm.py`: a long tail of classes, a noisy layer, and a stiff model | They were expected failures, and pass because their jobs no longer stream | A job sums until [rehearsals](rehearsals.md) pass. They do not show that streaming has stopped harming those models |
| Classes that a pod sees in a fifth of its steps | It was to end streaming. It now requires that no rehearsal passes | The same |
| `bits_of_each_step` in `test_default.py` | Its job has `min_bits=0.35`, for `tolerance=0.02`, and patches the guards off | Neither streams at once any more |
| The audit's `averages_follow` | A step that is first saved after a return to sums needs no average, and a job of two steps may begin one at its last weights | The latest weights are shown once a job sums, and a first step has no average. Its slack at the last step is gone |
| The capped cluster of `test_power_cut.py` | Its control interval is longer | Three intervals of silence let a second launch start |
| `test_one_that_the_job_cannot_pace_is_refused` | It uses another scheduler | One that is only registered now keeps its course, which a new test requires |
| `skip_first_batches` with a count is refused | That assertion is gone from `test_accelerate_variables.py` | Not traced |
| `test_it_ends_only_itself` | The first replacement comes after step 3, not step 1 | Not traced. It has six more cases |

Some outside scripts no longer run as written. Two time out, as their jobs now sum at 16 bits, and a third does not get through its set-up. One puts a shard under a name that is now refused, one races with a repair, one expects `status` to exit 0 while the ledger waits, and one expects a job to end on a report that now lapses.

## A repair between two flips

That test of the store once failed with `DID NOT RAISE NoCopy`. The source allows a repair while it damages its files. Both holders may send the third copy, and `Transfers.put` rereads a file that it already holds, sets it aside if it is damaged, and takes the sender's.
The scrub can also set one aside, to be replaced. The failed run was not reproduced, so this cause is inferred.

The read cannot have returned damaged bytes: the client's `get` compares the digest of all that it received with the shard's, and raises if they differ.

## Docs that now promise less

These changed between fc91f859 and 3ed5c480.

| promise | 0.5.0 | now |
| --- | --- | --- |
| O16 | Nodes upgrade or go back one at a time | [Replicas must be upgraded first](bugs/an-upgrade-under-an-old-leader-deleted-a-checkpoint.md), and go back last. No test covers that |
| O25 | A job reads `stopped` once its lead has exited with its last step saved | After a reset, the lead counts as silent if a firewall drops the leader's call |
| C49 | A worker holds two or three copies of the gradient | Trained weights of under 16 MiB are copied too |
| U3, O18 | A job may open by streaming on a slow link, and an old `min_bits` goes on working | With a budget, `min_bits` [waits for rehearsals](bugs/a-floor-on-bits-turned-the-guards-off.md), and sums on over eight pods |

W7 holds, as the longer wait for a busy script is still at least half of the grace.

The README's new known issues also admit breaches. Those promises stand.

| promise | known issue |
| --- | --- |
| W6, W10 | A signal saves nothing in some evaluations that round the weights, or that use a sharded average |
| P15 | A signal leaves only a stash beside a script that cannot be interrupted, or after several cuts or kills with no slow store |
| W15 | A save lacks what a script notes after `step_done()`, so ranks' `state` may differ |
| W5 | A Lightning job with `limit_train_batches` cannot be resized in mid-epoch |
| W11, O25 | Sleepers wait though they are a quorum, and `status` does not say why |
| O25 | A live job reads `failed` behind a firewall that ends its connection and refuses calls |

It also admits that jobs with `tolerance=0.02` have ended 2.1% and 4.4% high.

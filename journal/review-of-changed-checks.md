# The checks that changed for 0.5, reviewed

**Problem.** A test may be replaced only by one as strict, and a fault test may not have its limits, timing, workload or seed changed to pass.
Between `410ebde1` and `df64477f` about 190 tests were deleted or renamed, and more were edited. A model that wrote none of those changes reviewed them.

**Method.** The two commits' tests were compared function by function, as syntax trees. Each edit was read. A deleted test was matched to its successor by name, and both were
read where the names left a doubt. Loosened limits were measured, and some checks were tried on a broken copy of the product.

## Too lax, and now restored

| check | what had gone | now |
| --- | --- | --- |
| the explorer's pinned seeds | Three new kinds of fault gave all ten another schedule. Seed 901234 then passed, which its lenient expected failure hid. **With its own faults it still breaches** | They draw from the old list, and fire the same faults as at 0.4.0. That failure is strict |
| `test_zeros`, through patterns and aborts | Nothing below 8 bits was held to "the rest arrives". With feedback switched off, all 48 cases passed | 30 fail then. The old 3% holds down to 2.7 bits. The bold form's books balance to 0.0002, not 0.00001, as residuals have 16 bits. The cautious form's cannot, as it gives up rounding errors when a gradient shrinks, so its total error is bounded |
| `test_zeros`, a large table | Errors of 10% passed at 2 bits and below, and 8.5 bits a value at any rung | The old 2% holds above 0.5 bits, and 5% below (4.7% measured). Only the 8-bit rung gets more bytes, by 3% |
| `test_ladder` | The 8-bit rung's size, the order of sizes, and feedback among loud rows | All are back. That rung sends 7.1 bits, and rounding may add 0.3% to a residual |
| `test_record` | Any error under 0.135, and any rate under 16 bits | The old line passes as it was. The rate is 2 to 3 bits |
| `test_low_rungs` | One moved weight was enough at 0.25 bits | A third must move (40% do). A norm that equals the limit is right |
| two of the explorer's tests of settling | They looked only at workers that returned, or at a list that might be empty | They look at all but the killed one, and at the end too |
| the store | Nothing tested that a bad copy is found with no read, or a store node's clock | `test_upkeep.py`. With scrubbing switched off, it fails |

The pinned seeds are weak guards even so, since any change to a worker moves a fault to another moment. Two of their fixes were taken out in turn. No pinned seed noticed, and the
[tests written for those bugs](bugs/four-schedules-in-a-thousand-breached.md) both did. Seed 600499 no longer needs the excuse that it was pinned for.

## Weaker because the product is

| check | verdict |
| --- | --- |
| a fixed mask is sent once | No longer true below 16 bits. A matrix of a million values, 90% pruned, sends 0.67 bits a value at any rung from 0.25 down, where it sent the rung's. The docs say so, and a new test holds it to one bit |
| `test_sums`: a saving of 2 inside a pod, not 3.9 to 14 | A pod now moves bf16. The test is exact for that design, which costs 2 to 7 times the bytes there |
| `test_search`: the oracle | The same 2%, as a strict expected failure with [its own file](bugs/the-oracle-loses-to-the-tuner.md) |
| `test_stories`: 24 faults for 12 | The workload was changed to pass, but the first 12 faults are the same, so the bound on piling up is as strict. In 24 faults 17 launches begin, not 24, and 11 uploads, not 12. It now asks for 11, not 6 |

## Sound

| change | verdict |
| --- | --- |
| `curves.json` | It is new since 0.4.0. Its 32-bit losses never moved. The coded ones moved with the coder, by at most 0.7% at a time, and the streamed ones by 0.06% |
| the audit | Stricter on dropped distances and on a rank's `state`. Its two new reasons for going back are the contract's. A new rung has the limits of the next one down, and a safe rung needs a tolerance |
| tests that expected the impossible | Each now asserts the exact outcome: the step that the job goes back to, the cause in the ledger, or the refusal's words. Weights and objects must still equal an unbroken run's |
| tests of fitted clamps, replayed calls, shadow sums and the test for unlike pods | They went with those guesses. Each kind of script has a test of its contract |
| Garage's rows, layout, buckets and repairs; the rotated and low-rank rungs | They went with their code. Acknowledgement on two disks, wiped, old, full and frozen nodes, bad copies, access, aborts and equal bits on all builds have successors |
| `Session`, Accelerate and FSDP2 | No assertion was weakened after it was first written. The outside check's launcher now ends all workers once one exits, which the manual requires |

## The promises

`docs/promises.md` assumed that most store nodes keep their disks, and now that they lose them one at a time. On three nodes, the only size that 0.4.0 had, that promises no less.
On five or more, the old words would have covered two disks lost at once, and the new do not. An acknowledgement has always meant two disks, so nothing that was ever offered has narrowed. Promises 2 and 5 are wider than they were.

## The later changes

Another model, which had written none of them, read the changed and removed assertions in 23 test files between `df64477f` and `72b5225c`.

| check | verdict |
| --- | --- |
| `test_sharded`: one worker is ended | Weaker in one way: any end of a survivor passed, a crash too. It must now be that signal, or the error of a collective. The saved step is held more tightly than before |
| `test_session`: a signal inside a step | A barrier was added so that both ranks reach their signal, which left no case of a signal to one. That case is back beside it |
| `test_default` | Weaker: a job that never left 4 bits would pass. It must now run at the safe rung. Asking that of its last step was wrong: on a busy machine, one job opened there and ended at 4 bits |
| `test_zeros` | Its limit followed the coder's own bound, so a bound of 0.7 in place of 0.5 passed. Each rung now has its own limit, and that build fails. The rest is stricter |
| `test_streaming`: the opening | Weaker: it asked only for the cautious form. It asks for 2.7 bits again, with 2, 3, 8 and 24 pods |
| `test_workloads` | Weaker: a mean of three seeds would hide one at three times the limit. Each is now also held to 0.10; the gaps are 0.084, 0.043 and 0.037 |
| `test_coder`, `test_record`, `test_no_harm`, `test_terms` | As strict, or stricter. The cancelling range moved down with a finer grid, and kept its ratio |
| `test_holding`, `test_search`, `test_trainer_relaunches` | Expected failures became assertions. The last asserts a documented difference from stock, exactly, on both sides |
| `test_trl` | Stricter: four times the steps and a kill, at the same tolerance |
| `test_preemption`, `test_life`, `test_slow_uploads`, `test_tensor_memory`, `test_sharded_updates`, `test_stores_in_pods`, `test_peers`, `test_bit_rate` | No assertion was changed or removed |
| `test_access` | The file did not change |

## From `72b5225c` to `573084dc`

A third model, which had written none of them, read every changed or removed line of the tests and the explorer. The history's checks did not change.

| check | verdict |
| --- | --- |
| `test_replica`: floods | Its channels now speak first, as a job may have 256 that have not spoken. Nothing tested that limit. A new test does, and fails at 257. The flood test still fails without the limit on those that have spoken |
| `test_sharded_updates`: a kept gradient | Weaker: it was first copied after `optimizer.step()`, so a step that changed it passed. It is copied before too. The rest is stricter |
| `test_stories`: a cut-off launch | Sound. It hands over within 6 s of the relaunch, not of the cut's healing. Two launches that cannot reach each other overlap from 15 s to 40 s on both commits, as promise 3 allows |
| `test_leases`: the same relaunch | An expected failure became its opposite, as the workers now do the handing over. `test_ways_out` asserts that, and that no step is lost |
| `test_shared_machines`: no stamps | An access takes 0.3 s, not 1 ms, so that the broken build is caught sooner. The sound build faces the same. Torn reads are rare even so (none in 20 seeds), so this test guards the stamps, and the campaign beside it hardly does |
| both sets of averaged weights | Sound, but `cotune check` now accepts a restart from either set, so it cannot see the two swapped. `test_average` compares the values |
| `test_operating`, `test_upgrade`, `test_quotas`, `test_data_after_a_kill`, `test_full_links`, `test_schedules` | Stricter: 512 callers for 64, stores that are rolled back, a slow worker found a step sooner, more loaders, and two expected failures that now pass. Two aimed schedules count towards the states that must be met |

The explorer has four new excuses. The first three were switched off for 120 aimed schedules and for the seeds that had prompted them. The last was only read.

| excuse | verdict |
| --- | --- |
| an earlier generation's stash is not a pod's state | Sound: it is of a path that the job left. No schedule that was tried needed it |
| a signal during a hang may leave a stash | Seed 100 needs it. The behaviour is no newer than `72b5225c`, and is what `docs/workers.md` says. The stash must be whole, and a new test shows that its absence is still a breach |
| a job that ended before an undo reached it keeps its step | Seed 101 needs it. Sound: that checkpoint was acknowledged, so promise 4 forbids going behind it |
| a hung process does not hold its pod's step | The same as for a paused one, which is waited for only for a while |

Those schedules found an old bug in the explorer's toy. Pods that united from a checkpoint each kept their own number in their state, so their next shards differed and could not be loaded. It is fixed, and its seed is pinned.

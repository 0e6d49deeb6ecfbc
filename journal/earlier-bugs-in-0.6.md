# The earlier bugs, run again on 0.6

Models have written 298 scripts, each of which showed a bug in some earlier release. They are kept outside this repository, and train on a live cluster or call the command.
A script exits 0 if the product is right, 1 if its bug shows, and 2 if it never reached its trigger. All ran once, unedited, on e8ec4c6f, five to eight at a time on twelve busy cores.

272 exited 0. Of the other 26, one showed a new bug, which cost time and is fixed. None showed a wrong answer, or the loss of anything acknowledged. Each of the 26 exits 0 once its cause below is dealt with.

| folder | scripts | exit 0 | folder | scripts | exit 0 |
| --- | --- | --- | --- | --- | --- |
| admin | 13 | 11 | operator | 11 | 9 |
| cases | 36 | 32 | public | 3 | 0 |
| cluster | 7 | 7 | rates | 11 | 9 |
| connectors | 22 | 18 | record | 6 | 6 |
| crew | 13 | 11 | reports | 8 | 8 |
| disks | 6 | 4 | session | 20 | 20 |
| faults | 5 | 5 | store | 16 | 16 |
| fleet | 2 | 2 | stream | 12 | 12 |
| grants | 16 | 16 | stress | 3 | 3 |
| inputs | 16 | 14 | trainers | 18 | 18 |
| job | 18 | 18 | vault | 10 | 9 |
| loops | 9 | 9 | workers | 7 | 7 |
| numerics | 10 | 8 | | | |

## The new bug

`rates/four_pods_pass_the_cap` waits 90 s for a first step. On 0.5.1 that step took 54 s, and now it took 107 s. The job opened with twins, but could fork none, so its gradients crossed at 32 bits.
The first guesses were a lack of memory, and twins that timed out on busy cores. Both were wrong. The script holds a network namespace's descriptor, which looks like a file that is open for reading, but has no position. The copy failed as it gave each such file a position of its own.
Since e735a214, a descriptor that cannot be opened again at its place leads nowhere in the copy. The unedited script then ends in 27 s, where it took 126 s on 0.5.1.

**A job that can fork no twin for another reason still pays five steps at 32 bits,** as under a kernel with no seccomp. It counts those as misses, and only then goes on to packed sums.

No script of `rates` had had twins, so all ran again on e735a214, `family_reopens_diverged_setting` only as ported below. `stale_pin_stops_tuning` then exited 1: it takes any step at 32 bits for an untuned one, and the job was twinned. With `mirror=False` it exits 0.

## Contracts that changed

Each copy was ported by the step in the last column, and exits 0.

| script | unedited, it | the port |
| --- | --- | --- |
| `connectors`: `epoch_file_overwritten`, `last_save_state_never_written`, `larger_budget_drops_epoch_end` (2), `merged_lora_ruins_checkpoint` (1) | is refused at its relaunch, before it trains | `accelerator.resume()` |
| `crew/signal_during_handover` (1) † | **is not refused, and does 150 steps again.** All ranks sleep through the grace after a commit. The log says so, and it is [a known bug](../README.md) | `step_done()` |
| `crew/replacement_with_state` (1) † | goes back to its checkpoint, and says so, as a killed rank's `state` dies with it | `shared` |
| `cases/resized_stream` (1) † | is refused before it trains | `data_order="any"` |
| `cases/second_stage` (1) † | is refused before it trains | `stage`, and `keep=["optimizer"]` |
| `cases/accelerate_loop` (1) † | is refused before it trains | give `Job` the unprepared parts, so the case no longer tests `prepare` |
| `admin/old_jobs_never_save` (2) | needs 0.4.0. Given that, its replicas are refused by name | upgrade from 0.5.1 |

† It exits with the same code on 0.5.1. The others were not run there.

Six more exit 0 only because they accept a refusal, here for the lack of `resume()`: `reports/second_loader_resumes`, and in `connectors`, `catch_up_wipes_moments`, `early_stop_fires_in_catch_up`, `registered_counter_ends_run`, `short_epoch_resumes_other_order` and `unprepared_scheduler_starts_again`.
Ported, each ends with exactly the weights of an unbroken run.

## Scripts that could not judge

These copies changed a script's trigger or its judge, and no second model has read them. Each exits 0.

| script | why | the copy |
| --- | --- | --- |
| the three of `public` (2) | torchdata was not installed | is unedited, with torchdata 0.11.0 |
| `operator/upgrade_gives_wrong_steps`, `admin/upgrade_overflows_store` (2) | they need 0.2.0 and 0.4.0 | is unedited, with those |
| `vault/hung_store_fails_preemption` (1) | it pauses Garage, which went in 0.5.0 | pauses the whole node, by the script's own option |
| `disks/power_cut_on_new_store` (1) | it prints the size of a file of Garage's | does not |
| `disks/nothing_freed_while_a_store_is_down` (1) | it counts Garage's files, and fakes its clock | allows the disk 1.5 checkpoints more than are kept, as before. It held 0.1 more |
| `operator/one_jobs_object_deposes_every_leader` (1) | the store refuses both of its puts | names the odd shard by its hash, and puts no marker. With the marker it was refused again |
| `inputs/check_misses_wrong_weights_after_sigterm` (1) † | `check` names the breach, but the script reads the wrong launch's file last | takes the highest generation |
| `inputs/report_misses_short_pause` (1) † | its pattern misses a cell that has `rowspan` | allows that. The report blames 8.3 s of 8.6 |
| `cases/default_on_slow_link` (1) † | it asks for under 16 bits, and twinned steps have 32 | asks that under half of the steps send a gradient: 2 and 3 of 60 did |
| `rates/family_reopens_diverged_setting` (2) † | its job of 16 steps never streams | has 300 shorter steps, on e735a214 |
| `numerics`: `rate_of_zero_never_holds_still`, `session_clips_the_unscaled_gradient` (2) | they stream too late, as a job is exact while its weights change fast | pins streaming |

## What a pass does not show

- **No script of `stream` streamed,** as that now takes the owner's word. All twelve ran again on e735a214 with `tolerance=0.02`, and exit 0. Four then streamed most steps, and ended 0.2 to 1.4% under DDP's loss. The other eight stayed exact, so they do not test streaming.
- **Most scripts run on a fast link, and so have no twins.** So 36 of `cases`, `trainers` and `connectors` ran again on e735a214, with `pin=(32, 1, "twin")` in place of their usual pin. 33 exit 0. That pin is refused before any step in `hybrid_shard`, `stateful_loader_not_restored` and `sized_endless_stream`, which are sharded or split their own data. How many predictions were used was not counted, and a few runs keep a pin of their own.
- No script was run with `--control`. The folder `pages` has only scenarios, and the drivers of random load beside some scripts were not run.

## On the last code

All 298 ran once more on 326f6b29, 17 at a time, and all exited 0. The ported copies stood in for those above. No second model has read the copies whose trigger or judge changed.

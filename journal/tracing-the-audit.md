# Tracing the audit's last failures

[Four failures](bugs/the-audit-excused-any-pause.md#every-run) had been left untraced, and their records were gone. A seed fixes the faults, but not their timing against the steps, so a rerun proves nothing.
A model therefore built each suspected history on purpose. What follows matches each report, and cannot be proved to be what happened.

## A version was replaced after its first step had been aborted (seed 8402)

**The first guess was wrong:** that the lead applies a step alone and confirms its version, and that the others then do the step again under the next. That does happen. In 300 explored schedules, 8 of 3,415 replaced versions
were never applied by all ranks. But the judge counts the lead's own step, so it passes those. Nor is a promise broken: a commit needs every rank's vote, and in all 3,415 every rank had begun a step under the version.
To confirm one commit later would delay every change and every cut by a step, for no gain, and was not built.

**The judge was wrong.** This history, run live on 0.5.1 with the audit's own client, fails `no_version_skipped` and not `saved_settings_only`, as the report had it:

1. A streaming job is at 4 bits and accumulation 4. Version 3, at 2 bits and 1, is saved for a later step.
2. A worker is lost, and step 14 is aborted. Generation 2 takes version 3, and redoes step 14 at 2 bits with the batch of 4 that it had (X27). It is applied.
3. A signal comes. Generation 3 only saves, and names version 3 for step 15.
4. The relaunch begins with version 4.

The judge allowed the old batch only for the step of the version's last entry, which was 15. It now judges each generation's entry by its own step. It is also stricter in three ways: only a generation's first step
may keep its batch, the step must begin after its entry was saved, and it must come before the next version.

Two other histories would fail this check, and neither was seen. A lead may be killed after it has confirmed a lone step and before its script logs that. And a job with a `tolerance` runs a pending streamed version empty
if it may have yet to rehearse. The check has no excuse for either.

## A step was done again (seed 6202)

The rerun of 8402 showed such a step, and [its cause is fixed in part](bugs/one-pod-can-apply-a-last-step-alone.md#the-side-with-the-step-goes-on).

## Nine steps, and a pod whose cut had healed 12 s before

The explorer killed the lead of a job with pods (0, 0, 1, 2), and reset one pod's connections for 4 s, at 192 timings with and without an outage of the controllers. The build of that run, 0924c24d, went back in 16, by up to nine steps.
In two of them the outage put the new generation off until 12 s after the cut had healed. That build took a reset for a hang-up, [which was fixed later](bugs/a-lead-gives-up-on-absent-holders-early.md). 0.5.1 went back in none.

## Fourteen last exports found no leader

The audit stopped its nodes 180 s after the jobs' end. It first waits up to 90 s for every job to end well, and then exports every checkpoint, which took 75 and 98 s in two runs here. In that run `fragile` had failed, so it waited all 90 s.
The nodes now serve until the exports are done, or for ten minutes more. No export gets any longer.

Tests: `test_a_version_may_run_only_a_redone_step_and_then_be_carried_over`, `test_every_worker_has_begun_a_step_under_a_version_before_the_next_is_saved` and `test_resets_after_a_leads_death_cost_no_step_though_the_leader_is_then_away`.

## Every run since

All are live training for 300 s, on four cores of a busy machine.

| seed | build | rounds | result |
| --- | --- | --- | --- |
| 8402 | 0.5.1 | 2,701 | **failed:** one step was done again, as above |
| 6202 | 0.5.1 | 3,030 | passed |
| 8402 | 083ecff1 | 4,624 | **failed:** three checks, by one settling that had lost 0.127 of a step. [Fixed](settling.md#the-estimates-own-error) |
| 6202 | 083ecff1 | 5,198 | **failed:** two ranks missed their job's end. [Fixed](bugs/a-waiting-worker-missed-a-reset.md) |
| 6202 | 0744f318 | 5,834 | passed |
| 8402 | 77948182 | 4,943 | passed |
